package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.net.TestNames;

/** Each node runs with no privilege, read-only settings and a temporary folder that takes no file. Each name's first address is dead. */
class HardenedHostIT {
    private static final int NODES = 5;
    private static final String DEAD = "127.0.0.9";
    private static final String HARDEN = """
            mount --bind -o ro "$1" "$1"
            mount -t tmpfs -o ro,noexec tmpfs "$2"
            shift 2
            exec setpriv --inh-caps=-all --ambient-caps=-all --no-new-privs "$@"
            """;

    private final List<TestNames.Name> names =
            Stream.generate(TestNames.Name::new).limit(NODES).toList();
    private final String[] addresses = new String[NODES];

    @TempDir
    Path scratch;

    @Test
    void nodesFoundAClusterOnceAndFindOneThatHasMoved() throws Exception {
        try (var cluster = new LocalCluster(scratch, NODES)) {
            var hosts = String.join(",", names.stream().map(name -> name.host).toList());
            cluster.run("init", "--hosts", hosts, "--base-port", cluster.basePort())
                    .succeeded();
            place("127.0.0.1", IntStream.range(0, NODES).toArray());
            var nodes = new ArrayList<LocalCluster.Running>();
            for (int node = 0; node < NODES; node++) {
                nodes.add(start(
                        cluster, node, "--data", scratch.resolve("data-" + node).toString()));
            }
            for (int node = 0; node < NODES; node++) {
                awaitTheRefusalToBegin(cluster, nodes.get(node));
            }
            for (int node = 0; node < NODES; node++) {
                Files.createFile(scratch.resolve("data-" + node).resolve("found"));
            }
            for (int node = 0; node < NODES; node++) {
                cluster.awaitReady(node);
            }
            assertDecides(cluster, 0, "T1");

            var data = scratch.resolve("data-4").toString();
            assertThat(start(cluster, 4, "--data", data).finish().err()).contains("already running");
            assertThat(start(cluster, 4).finish().err()).contains("is read-only", "--data");

            cluster.provoke();
            nodes.get(4).process().destroyForcibly().waitFor();
            place("127.0.0.2", 4);
            nodes.set(4, start(cluster, 4, "--data", scratch.resolve("new-disk").toString()));

            cluster.awaitReady(4);
            assertDecides(cluster, 4, "T2");

            for (var node : nodes) {
                node.process().destroyForcibly().waitFor();
            }
            for (int node = 0; node < NODES; node++) {
                var volume = Files.createDirectory(scratch.resolve("empty-" + node));
                Files.createFile(volume.resolve("found"));
                nodes.set(node, start(cluster, node, "--data", volume.toString()));
            }
            for (var node : nodes) {
                awaitTheRefusalToBegin(cluster, node);
            }
        }
    }

    private static void awaitTheRefusalToBegin(LocalCluster cluster, LocalCluster.Running node)
            throws InterruptedException {
        cluster.await(
                "a node's word that the folders are empty",
                () -> (contentOf(node.out().toFile()) + contentOf(node.err().toFile()))
                        .contains("create the file `found`"));
    }

    private static void assertDecides(LocalCluster cluster, int node, String id) {
        var transfer = "{\"id\":\"" + id + "\",\"payer\":\"A\",\"payee\":\"B\",\"amount\":1}";
        var row = cluster.client(cluster.settingsOf(node))
                .post("/v1/transfers", transfer)
                .join()
                .orThrow()
                .json();
        assertThat(row.required("decision").asString()).isEqualTo("approve");
    }

    /** All loopback addresses are this machine's, so a node is not told its own dead one. */
    private void place(String address, int... moved) throws IOException {
        for (int node : moved) {
            addresses[node] = address;
            names.get(node).pointAt(InetAddress.ofLiteral(DEAD), InetAddress.ofLiteral(address));
        }
        for (int reader = 0; reader < NODES; reader++) {
            var lines = new ArrayList<String>();
            for (int node = 0; node < NODES; node++) {
                if (node != reader) {
                    lines.add(DEAD + " " + names.get(node).host);
                }
                lines.add(addresses[node] + " " + names.get(node).host);
            }
            Files.move(Files.write(scratch.resolve("draft"), lines), hostsOf(reader), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private Path hostsOf(int node) {
        return scratch.resolve("hosts-" + node);
    }

    private LocalCluster.Running start(LocalCluster cluster, int node, String... options) throws IOException {
        var temporary = Files.createDirectories(scratch.resolve("tmp"));
        var java = NodeJvm.command(cluster.folder(), node);
        java.addAll(
                java.indexOf("-cp"),
                List.of(
                        "-Xmx512m",
                        "-XX:-AlwaysPreTouch",
                        "-XX:ActiveProcessorCount=2",
                        "-Djava.library.path=" + Path.of("target/lib/native").toAbsolutePath(),
                        "-Djava.io.tmpdir=" + temporary,
                        "-Djdk.net.hosts.file=" + hostsOf(node)));
        var line =
                new ArrayList<>(List.of("unshare", "--map-user=65534", "--map-group=65534", "--keep-caps", "--mount"));
        line.addAll(List.of("sh", "-ec", HARDEN, "-", cluster.folder().dir().toString(), temporary.toString()));
        line.addAll(java);
        line.addAll(List.of(options));
        return cluster.spawn(line);
    }
}
