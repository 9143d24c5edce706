package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.model.Member;
import ringwatch.tools.command.NodeReport;

class ResizingIT {
    @Test
    void addingANodeStartsNoOther(@TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 6)) {
            cluster.run("up", "--base-port", cluster.basePort()).succeeded();
            cluster.kill(4);
            cluster.run("nodes lost", 4).succeeded();

            cluster.run("nodes add").succeeded();

            assertThat(cluster.status())
                    .filteredOn(node -> node.pid() == null)
                    .map(NodeReport::id)
                    .containsExactly(4);
        }
    }

    /** No other node runs, so only the file can tell it. The test's socket stands for the newcomer. */
    @Test
    void aRunningNodeThatHearsNobodyCallsThoseThatItsFolderGains(@TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 6)) {
            var folder = cluster.folder();
            folder.create(Blueprint.loopback(5, cluster.basePort()));
            cluster.start(0);
            cluster.await("node 0 to answer", () -> cluster.status().getFirst().version() != null);
            var newcomer = new Member(5, Blueprint.LOOPBACK, cluster.basePort() + 5 * Blueprint.PORTS_PER_NODE, true);
            try (var port = new ServerSocket(newcomer.meshPort(), 1, InetAddress.getLoopbackAddress())) {
                port.setSoTimeout(60_000);

                folder.setMembers(Stream.concat(folder.members().stream(), Stream.of(newcomer))
                        .toList());

                assertThatNoException().isThrownBy(() -> port.accept().close());
            }
        }
    }

    @Test
    void aLocalClusterGrowsAndLosesItsLeaderUnderLoadAndStartsAgainAsItIs(@TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 6)) {
            cluster.run("up", "--base-port", cluster.basePort()).succeeded();
            assertThat(cluster.run("nodes remove", 0).err()).contains("Five nodes must stay");
            assertThat(cluster.run("nodes remove", 9).err()).contains("There is no node 9");
            var load = new SteadyLoad(cluster.client(), "T");
            int leader = cluster.leader();
            List<Member> allSix;
            try (load) {
                cluster.run("nodes add").succeeded();
                allSix = cluster.folder().members();
                cluster.await("even shares", () -> cluster.status().stream().allMatch(node -> node.shards() == 30));
                assertThat(cluster.run("nodes remove", 4, 5).err()).contains("Five nodes must stay");
                assertThat(cluster.status()).hasSize(6).noneMatch(NodeReport::leaving);
                long pid = cluster.pid(leader);

                cluster.run("nodes remove", leader).succeeded();

                assertThat(ProcessHandle.of(pid)
                                .flatMap(process -> process.info().command()))
                        .isEmpty();
            }
            cluster.run("down").succeeded();
            assertThat(cluster.run("node", "--id", leader).err()).contains("There is no node " + leader);
            // As if the removal had been interrupted, or asked for from another folder.
            cluster.folder().setMembers(allSix);
            cluster.restart();

            assertThat(cluster.status()).hasSize(5).allMatch(node -> node.id() != leader && node.log() != null);
            assertThat(cluster.feed("decisions")).hasSameSizeAs(load.answers());
            cluster.run("audit").succeeded();
        }
    }

    @Test
    void aClusterFromInitReplacesAMachineThatIsLost(@TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 6)) {
            cluster.run(
                            "init",
                            "--hosts",
                            String.join(",", Blueprint.loopbackHosts(5)),
                            "--base-port",
                            cluster.basePort())
                    .succeeded();
            cluster.restart();
            cluster.client().submit(SteadyLoad.transfer("T", "A", "B")).join().orThrow();
            cluster.kill(2);

            cluster.run("nodes add", "--hosts", Blueprint.LOOPBACK).succeeded();
            cluster.start(5);
            cluster.run("nodes remove", 2).succeeded();
            cluster.kill(0);
            cluster.kill(1);

            var newcomer = cluster.clientOf(5);
            cluster.await(
                    "a row from the newcomer",
                    () -> newcomer.page("decisions", null, 1).join().text().contains("\"T\""));
        }
    }
}
