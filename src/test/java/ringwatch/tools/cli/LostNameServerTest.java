package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.OwnJvm;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.net.TestNames;
import ringwatch.tools.audit.FakeNodes;
import ringwatch.tools.command.NodeReport;
import ringwatch.tools.command.StatusPoll;

class LostNameServerTest {
    /** A JVM settles how long it keeps addresses at its first look-up. */
    @Test
    void aCommandGoesOnWithTheLastAddressUntilItLearnsAnother(@TempDir Path scratch) throws Exception {
        OwnJvm.run(List.of(), LostNameServerTest.class, scratch.toString());
    }

    public static void main(String[] args) throws Exception {
        var _ = Main.commandLine();
        try (var name = new TestNames.Name();
                var nodes = new FakeNodes(Files.createDirectory(Path.of(args[0], "nodes")), (request, _) -> {
                    var _ = request.response().putHeader("Connection", "close").end("{\"ready\":true}");
                })) {
            name.pointAt(InetAddress.ofLiteral(Blueprint.LOOPBACK));
            int port = new ClusterFolder(nodes.dir()).member(0).port();
            var folder = new ClusterFolder(Files.createDirectory(Path.of(args[0], "named")));
            folder.create(new Blueprint(
                    Collections.nCopies(5, name.host),
                    port,
                    false,
                    false,
                    Blueprint.DEFAULT_CURRENCY,
                    ZoneOffset.UTC,
                    Blueprint.DEFAULT_REBUILD_AFTER));
            var poll = new StatusPoll(folder);
            var patience = Duration.ofMinutes(1);
            assertThat(poll.take(patience)).extracting(NodeReport::ready).containsOnly(true);

            name.fail();
            int asked = name.questions.get();
            while (name.questions.get() == asked) {
                Thread.sleep(1100);
                assertThat(poll.take(patience)).extracting(NodeReport::ready).containsOnly(true);
            }
            // As the drivers of databases and brokers connect.
            new Socket(name.host, port).close();

            var moved = InetAddress.ofLiteral("127.0.0.2");
            name.pointAt(moved);
            Thread.sleep(1100);
            assertThat(InetAddress.getAllByName(name.host)).containsExactly(moved);
        }
    }
}
