package ringwatch.tools.command;

import static org.assertj.core.api.Assertions.assertThat;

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
}
