package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.tools.command.NodeReport;

/** A bad sector gives no wrong bytes: the read fails. {@code bad_sectors.c} stages that below Java and RocksDB. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BadSectorsIT {
    private static final int NODE = 2;
    private static final int STICKY = 01644;
    private static final int READS_AT_ONCE = 64;

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Path library;
    private static int sent;

    @BeforeAll
    static void start() throws Exception {
        library = scratch.resolve("bad_sectors.so");
        var source = Path.of(BadSectorsIT.class.getResource("bad_sectors.c").toURI());
        var compiler = new ProcessBuilder(
                        "gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl")
                .redirectErrorStream(true)
                .start();
        var said = compiler.inputReader().readAllAsString();
        assertThat(compiler.waitFor()).as(said).isZero();
        cluster = LocalCluster.up(scratch, 5);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** These come first, or each of their audits would read the other story's many transfers again. */
    @Order(0)
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            graph/facts/*.sst                       | copies are set aside
            graph/edges/*.run                       | copies are set aside
            graph/edges/checkpoint                  | copies are set aside
            log/*/current/log_*                     | The log is damaged
            log/{*.seen,*.stopped,*/*/raft-meta*}   | keeping the log
            """)
    void aNodeThatMeetsOneAtItsStartHealsWithoutHalting(String files, String cure) throws Exception {
        var node = startWithBadSectors(files, 0, "");

        assertHealed(node, cure);
    }

    /** Opening reads RocksDB's default family, and only the ends of all other files. A replay or a look-up reads on. */
    @ParameterizedTest
    @CsvSource({"graph/facts/*.sst, ids-v2", "graph/facts/*.facts, ''"})
    void aNodeThatMeetsOneInAReadHealsWithoutHalting(String files, String family) throws Exception {
        sendTransfers(10_000);
        sendTransfers(10_000);
        var node = startWithBadSectors(files, 4_000, family);

        var client = cluster.clientOf(NODE);
        var _ = IntStream.range(0, sent)
                .mapToObj(i ->
                        client.get("/v1/transfers/T" + i).handle((reply, _) -> reply != null && reply.status() == 200))
                .gather(Gatherers.windowFixed(READS_AT_ONCE))
                .allMatch(reads -> reads.stream().allMatch(CompletableFuture::join));

        cluster.awaitReady(NODE);
        assertHealed(node, "copies are set aside");
    }

    private static LocalCluster.Running startWithBadSectors(String files, long leastBytes, String text)
            throws Exception {
        cluster.restart();
        sendTransfers(100);
        stopNode();
        spoil(files, leastBytes, text);
        var line = NodeJvm.command(cluster.folder(), NODE);
        line.addAll(0, List.of("env", "LD_PRELOAD=" + library));
        var node = cluster.start(NODE, line);
        cluster.await(
                "it to be ready or halt",
                () -> !node.process().isAlive() || cluster.status().get(NODE).ready());
        return node;
    }

    private static void assertHealed(LocalCluster.Running node, String cure) throws Exception {
        assertThat(saidBy(node)).contains(cure).doesNotContain("Stopping at once");
        sendTransfers(100);
        cluster.run("audit").succeeded();
        cluster.await(
                "three copies of both edges of each transfer",
                () -> cluster.status().stream().mapToLong(NodeReport::edges).sum() == 6L * sent);
    }

    private static String saidBy(LocalCluster.Running node) throws IOException {
        return Files.readString(node.out()) + Files.readString(node.err());
    }

    private static void sendTransfers(int count) {
        var lines = IntStream.range(sent, sent + count)
                .mapToObj(i -> SteadyLoad.transfer("T" + i, "A" + i, "B" + i))
                .toList();
        cluster.client().submitLines(lines).join().orThrow();
        sent += count;
    }

    /** In order, so that it takes a checkpoint. */
    private static void stopNode() throws InterruptedException {
        ProcessHandle.of(cluster.pid(NODE)).orElseThrow().destroy();
        cluster.await("its end", () -> cluster.status().get(NODE).pid() == null);
    }

    private static void spoil(String glob, long leastBytes, String text) throws IOException {
        var data = Path.of(cluster.status().get(NODE).data());
        var matcher = data.getFileSystem().getPathMatcher("glob:" + glob);
        List<Path> files;
        try (var all = Files.walk(data)) {
            files = all.filter(file -> matcher.matches(data.relativize(file))
                            && file.toFile().length() >= leastBytes)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        for (var file : List.copyOf(files)) {
            if (!Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                files.remove(file);
            }
        }
        assertThat(files).isNotEmpty();
        for (var file : files) {
            Files.setAttribute(file, "unix:mode", STICKY);
        }
    }
}
