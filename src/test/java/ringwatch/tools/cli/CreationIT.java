package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.client.ClientSettings;
import ringwatch.tools.command.NodeReport;

class CreationIT {
    @TempDir
    Path scratch;

    @Test
    void aClusterFromInitSpeaksTlsThatOnlyItsAuthorityVouchesFor() throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            var hosts = "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.3,localhost";
            cluster.run("init", "--hosts", hosts, "--base-port", cluster.basePort(), "--currency", "KWD")
                    .succeeded();
            for (int node = 0; node < 5; node++) {
                cluster.start(node);
            }
            cluster.await("all nodes", () -> cluster.status().stream().allMatch(NodeReport::ready));

            var file = Files.writeString(scratch.resolve("live.csv"), "id,payer,payee,amount\nT1,A,B,1.234\n");
            cluster.run("submit", file).succeeded();

            for (int node = 0; node < 5; node++) {
                var reply = cluster.clientOf(node).transfer("T1").join().orThrow();
                assertThat(reply.node()).hasScheme("https");
                assertThat(reply.json().path("amount").asString()).isEqualTo("1.234");
            }
            var distrustful = cluster.client(
                    new ClientSettings(cluster.folder().urls(), "none", Optional.empty()).withRetryFor(Duration.ZERO));
            assertThatThrownBy(distrustful.get("/healthz")::join).hasMessageContaining("SSL");
        }
    }

    @Test
    void upSaysWhichPortIsTaken() throws Exception {
        try (var cluster = new LocalCluster(scratch, 5);
                var taken = new ServerSocket(cluster.basePort() + 20, 1, InetAddress.getLoopbackAddress())) {
            var beforeCreation = cluster.run("up", "--base-port", cluster.basePort());
            assertThat(beforeCreation.status()).isOne();
            assertThat(beforeCreation.err()).contains("Node 2", "port " + taken.getLocalPort());
            assertThat(cluster.folder().exists()).isFalse();

            cluster.folder().create(Blueprint.loopback(5, cluster.basePort()));
            var afterwards = cluster.run("up");
            assertThat(afterwards.status()).isOne();
            assertThat(afterwards.err()).contains("Node 2 ended", "already in use");
        }
    }
}
