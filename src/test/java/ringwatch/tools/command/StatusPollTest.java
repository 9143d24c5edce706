package ringwatch.tools.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.ClusterFolder;
import ringwatch.tools.audit.FakeNodes;

class StatusPollTest {
    @Test
    void aNodeThatAnswersLateIsReadyIfAPeerSeesItMoveOnButNotIfItIsFrozen(@TempDir Path scratch) throws Exception {
        var index = new AtomicLong();
        try (var nodes = new FakeNodes(scratch, (request, node) -> {
            if (node == 0) {
                var _ = request.response().end("""
            {"ready":true,"peers":[{"id":1,"ready":true,"written_index":%d},{"id":2,"ready":true,"written_index":7}]}""".formatted(index.incrementAndGet()));
            }
        })) {
            var reports = new StatusPoll(new ClusterFolder(nodes.dir())).take(Duration.ofSeconds(3));

            assertThat(reports).extracting(NodeReport::ready).containsExactly(true, true, false, false, false);
        }
    }

    @Test
    void aNodeBehindALargeSilentSiteIsStillAsked(@TempDir Path scratch) throws Exception {
        try (var nodes = new FakeNodes(scratch, 20, (request, node) -> {
            if (node == 0 || node == 19) {
                var _ = request.response().end("{\"pid\":1}");
            }
        })) {
            var silent = new StatusPoll(new ClusterFolder(nodes.dir())).unanswering(Duration.ofSeconds(5));

            assertThat(silent).hasSize(18).doesNotContain(0, 19);
        }
    }

    /** On a busy machine every exchange takes longer than the patience, though no node is ever silent for that long. */
    @Test
    void nodesAreNotDownBecauseAllTheirAnswersComeSlowly(@TempDir Path scratch) throws Exception {
        try (var nodes = new FakeNodes(scratch, (request, _) -> {
            var response = request.response().setChunked(true);
            var vertx = Vertx.currentContext().owner();
            long trickle = vertx.setPeriodic(100, _ -> {
                var _ = response.write(" ");
            });
            vertx.setTimer(3_500, _ -> {
                vertx.cancelTimer(trickle);
                var _ = response.end("{\"ready\":true}");
            });
        })) {
            var reports = new StatusPoll(new ClusterFolder(nodes.dir())).take(Duration.ofSeconds(3));

            assertThat(reports).extracting(NodeReport::ready).containsOnly(true);
        }
    }
}
