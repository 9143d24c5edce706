package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.ClusterFolder;
import ringwatch.tools.audit.FakeNodes;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.StatusPoll;

class LossDeclarationTest {
    @Test
    void aNodeThatHasOnlyJustDiedIsDeclaredOnceTheOthersMissIt(@TempDir Path scratch) throws Exception {
        var refusals = new AtomicInteger(2);
        try (var nodes = new FakeNodes(scratch, (request, node) -> {
            boolean isHeard = request.path().endsWith("/lost") && refusals.getAndDecrement() > 0;
            var _ = node == 4
                    ? request.connection().close()
                    : request.response().setStatusCode(isHeard ? 409 : 200).end("{\"pid\":1}");
        })) {
            var folder = new ClusterFolder(nodes.dir());
            var reports = new StatusPoll(folder).takeFromEach(Duration.ofSeconds(30));
            var said = new StringWriter();

            new LossDeclaration(folder, reports, List.of(4)).make(new PrintWriter(said));

            assertThat(said.toString()).contains("Nodes [0, 1, 2, 3] no longer wait for node 4");
        }
    }

    @Test
    void aSilentNodeFailsTheCommandUntilItIsDeclaredLostToo(@TempDir Path scratch) throws Exception {
        var declared = new ConcurrentSkipListSet<String>();
        try (var nodes = new FakeNodes(scratch, (request, node) -> {
            if (node > 2) {
                var _ = request.connection().close();
                return;
            } else if (request.path().endsWith("/lost")) {
                declared.add(request.path().replaceAll("/v1/nodes/|/lost", ""));
            }
            var _ = request.response().end("{\"pid\":1,\"all_lost\":" + declared + "}");
        })) {
            var folder = new ClusterFolder(nodes.dir());
            var reports = new StatusPoll(folder).takeFromEach(Duration.ofSeconds(30));
            var said = new StringWriter();

            assertThatThrownBy(() -> new LossDeclaration(folder, reports, List.of(3)).make(new PrintWriter(said)))
                    .isInstanceOf(Failure.class)
                    .hasMessageStartingWith("Node 4 was not told: no answer");
            new LossDeclaration(folder, reports, List.of(4)).make(new PrintWriter(said));

            assertThat(said.toString().lines())
                    .containsExactly(
                            "Nodes [0, 1, 2] no longer wait for node 3", "Nodes [0, 1, 2] no longer wait for node 4");
        }
    }
}
