package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.tools.cli.LocalCluster.metric;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.HubAuthority;
import ringwatch.base.config.Trust;

class CertificatesIT {
    private static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);

    @Test
    void runningNodesTakeRenewedCertificatesAndThenAHubsOwn(@TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 6)) {
            var hosts = String.join(",", Blueprint.loopbackHosts(5));
            cluster.run("init", "--hosts", hosts, "--base-port", cluster.basePort())
                    .succeeded();
            cluster.restart();
            var folder = cluster.folder();
            var authority = folder.authority().orElseThrow();
            var pids = FIVE.stream().map(cluster::pid).toList();
            var hub = new HubAuthority();
            Files.writeString(authority, Files.readString(authority) + hub.root());

            var load = new SteadyLoad(cluster.client(), "T");
            try (load) {
                cluster.run("certificates renew").succeeded();
                awaitShown(cluster);

                Files.writeString(folder.credentials(0).orElseThrow().certificate(), "half copied");
                var first = cluster.clientOf(0);
                cluster.await("a warning", () -> metric(first, "ringwatch_certificate_files_refused") == 1);
                assertThat(cluster.run("certificates check").out()).contains("node-0.pem holds no certificate");

                for (int node : FIVE) {
                    hub.issue(folder.credentials(node).orElseThrow(), node);
                }
                awaitShown(cluster);
                Files.writeString(authority, hub.root());
                cluster.run("certificates check").succeeded();
                assertThat(metric(first, "ringwatch_certificate_end_timestamp_seconds"))
                        .isEqualTo((double) folder.credentials(0)
                                .orElseThrow()
                                .identity()
                                .end()
                                .getEpochSecond());

                var both = Blueprint.LOOPBACK + "," + Blueprint.LOOPBACK;
                hub.issue(folder.credentials(5).orElseThrow(), 5);
                assertThat(cluster.run("nodes add", "--hosts", both).err()).contains("CN=node-6");
                assertThat(folder.members()).hasSize(5);
                cluster.run("nodes add", "--hosts", Blueprint.LOOPBACK).succeeded();
                cluster.start(5);
                cluster.awaitReady(5);
            }

            assertThat(FIVE.stream().map(cluster::pid)).containsExactlyElementsOf(pids);
            assertThat(cluster.feed("decisions")).containsExactlyInAnyOrderElementsOf(load.answers());
        }
    }

    private static void awaitShown(LocalCluster cluster) throws Exception {
        var folder = cluster.folder();
        for (int node : FIVE) {
            var filed = folder.credentials(node).orElseThrow().identity().chain()[0];
            cluster.await("node " + node + " to show its new certificate", () -> filed.equals(shownBy(folder, node)));
        }
    }

    private static Certificate shownBy(ClusterFolder folder, int node) {
        var member = folder.member(node);
        try {
            var context = SSLContext.getInstance("TLS");
            context.init(
                    null,
                    new TrustManager[] {
                        Trust.in(folder.authority().orElseThrow()).manager()
                    },
                    null);
            try (var socket = (SSLSocket) context.getSocketFactory().createSocket(member.host(), member.port())) {
                return socket.getSession().getPeerCertificates()[0];
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
