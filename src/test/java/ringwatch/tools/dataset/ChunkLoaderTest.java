package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.client.FakeNode;
import ringwatch.client.RingwatchClient;

class ChunkLoaderTest {
    private static final int CHUNKS = 40;

    private final Random random = new Random(1);
    private final List<Integer> saved = new CopyOnWriteArrayList<>();
    private final Map<Name, Event> accounts = new ConcurrentHashMap<>();
    private final Set<Integer> failing = ConcurrentHashMap.newKeySet();
    private final FakeNode node = new FakeNode(this::serve);

    @Test
    void laterRowsWinThoughChunksOvertakeEachOtherAndARunIsCutShort() {
        var events = accountRowsWithSomeRepeats();
        var chunks = events.stream()
                .<Event>map(event -> event)
                .gather(Gatherers.windowFixed(ChunkLoader.CHUNK_EVENTS))
                .toList();
        try (node;
                var client = new RingwatchClient(FakeNode.settings(node))) {
            failing.add(CHUNKS / 2);
            assertThatThrownBy(() -> new ChunkLoader(client, "d").load(chunks.size(), chunks::get, _ -> {}))
                    .hasMessageContaining("500");
            failing.clear();

            var heard = new ArrayList<ChunkLoader.Loaded>();
            new ChunkLoader(client, "d").load(chunks.size(), chunks::get, heard::add);

            var inOrder = new HashMap<Name, Event>();
            events.forEach(event -> inOrder.put(event.account(), event));
            assertThat(accounts.equals(inOrder))
                    .as("the last row of each account stands")
                    .isTrue();
            assertThat(saved)
                    .hasSize(CHUNKS)
                    .isNotEqualTo(saved.stream().sorted().toList());
            assertThat(heard).hasSize(CHUNKS);
            assertThat(heard.getFirst().earlier()).isTrue();
            assertThat(heard.get(CHUNKS / 2).earlier()).isFalse();
        }
    }

    /** Every third chunk has a row for an account of the chunk before. */
    private static List<Event.Account> accountRowsWithSomeRepeats() {
        int size = ChunkLoader.CHUNK_EVENTS;
        return IntStream.range(0, CHUNKS * size)
                .mapToObj(row -> new Event.Account(
                        Name.of("A" + (row % (3 * size) == 0 ? row - 1 : row)), Name.of("c" + row), null, null))
                .toList();
    }

    private void serve(FakeNode.Seen call) {
        var path = call.request().path().split("/", -1);
        if (path.length == 4) {
            call.answer(200, "{\"chunks\":" + saved + "}");
            return;
        }
        int chunk = Integer.parseInt(path[4]);
        if (failing.contains(chunk)) {
            call.answer(500, "broken");
            return;
        }
        node.vertx.setTimer(1 + random.nextInt(40), _ -> {
            if (!saved.contains(chunk)) {
                saved.add(chunk);
                ImportChunk.decodeChecked(call.body().getBytes())
                        .events()
                        .forEach(event -> accounts.put(((Event.Account) event).account(), event));
            }
            call.answer(200, "{\"conflicts\":[],\"overtaken\":[]}");
        });
    }
}
