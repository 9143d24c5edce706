package ringwatch.tools.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.KnownBug;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.net.TestNames;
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

    /** It sits out the JVM's own cache, which keeps an address for 30 s. */
    @Test
    @Timeout(180)
    @KnownBug("Once the name server is lost, a command that polls the nodes' status takes them for silent")
    void nodesAreStillAskedOnceTheNameServerIsLost(@TempDir Path scratch, @TempDir Path named) throws Exception {
        try (var name = new TestNames.Name();
                var nodes = new FakeNodes(scratch, (request, _) -> {
                    var _ = request.response().putHeader("Connection", "close").end("{\"ready\":true}");
                })) {
            name.pointAt(InetAddress.ofLiteral(Blueprint.LOOPBACK));
            var folder = new ClusterFolder(named);
            folder.create(new Blueprint(
                    Collections.nCopies(5, name.host),
                    new ClusterFolder(nodes.dir()).member(0).port(),
                    false,
                    false,
                    Blueprint.DEFAULT_CURRENCY,
                    ZoneOffset.UTC,
                    Blueprint.DEFAULT_REBUILD_AFTER));
            var poll = new StatusPoll(folder);
            var patience = Duration.ofMinutes(1);
            if (!poll.take(patience).stream().allMatch(NodeReport::ready)) {
                throw new IllegalStateException("The nodes do not answer under their name");
            }

            name.fail();
            int asked = name.questions.get();
            while (name.questions.get() == asked) {
                Thread.sleep(1000);
                var _ = poll.take(patience);
            }

            assertThat(poll.take(patience)).extracting(NodeReport::ready).containsOnly(true);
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
