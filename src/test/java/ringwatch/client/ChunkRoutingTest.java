package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChunkRoutingTest {
    private static final int CHUNKS = 40;

    @Test
    void aNodeThatAsksForARestGetsNoFurtherChunk() {
        try (var lagging = new FakeNode(ChunkRoutingTest::askForARest);
                var sound = new FakeNode(call -> call.answer(200, "{}"));
                var client = FakeNode.clientOf(lagging, sound)) {
            load(client);
            assertThat(lagging.seen).hasSize(1);
        }
    }

    @Test
    void chunksStillGoIfEveryNodeHasAsked() {
        try (var lagging = new FakeNode(ChunkRoutingTest::askForARest);
                var client = new RingwatchClient(FakeNode.settings(lagging))) {
            load(client);
            assertThat(lagging.seen).hasSize(CHUNKS);
        }
    }

    private static void askForARest(FakeNode.Seen call) {
        call.request().response().putHeader("retry-after", "600");
        call.answer(200, "{}");
    }

    private static void load(RingwatchClient client) {
        for (int chunk = 0; chunk < CHUNKS; chunk++) {
            var reply = client.call(Call.put("/v1/imports/d/" + chunk, "application/octet-stream", new byte[1]));
            assertThat(reply.join().status()).isEqualTo(200);
        }
    }
}
