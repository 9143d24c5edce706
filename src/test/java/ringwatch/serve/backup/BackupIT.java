package ringwatch.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.BackupKeys;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.Tokens;
import ringwatch.client.ClientSettings;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.cli.KeptKeys;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.SteadyLoad;
import tools.jackson.databind.JsonNode;

/** One backup, taken while rings keep arriving, and what can be made of it. */
class BackupIT {
    private static Path backup;
    private static String adminToken;
    private static String analystToken;
    private static String cursor;
    private static int decidedBefore;
    private static List<JsonNode> rows;
    private static List<JsonNode> alerts;
    private static List<JsonNode> cases;
    private static Horizon horizon;

    @TempDir
    Path scratch;

    @BeforeAll
    static void backUpUnderLoad(@TempDir Path scratch) throws Exception {
        backup = scratch.resolve("backup");
        try (var old = LocalCluster.up(scratch, 5, "--currency", "CHF")) {
            adminToken = old.folder().adminToken();
            analystToken = old.run("token create", "--role", "analyst", "--name", "ada")
                    .succeeded()
                    .out()
                    .strip();
            old.client()
                    .post("/v1/flags", "{\"subject\":\"M\",\"flag\":\"mule\"}")
                    .join()
                    .orThrow();
            submit(old, "O1", "OA", "OB");
            submit(old, "O2", "OB", "OC");
            try (var load = new SteadyLoad(old.client(), "old")) {
                old.await(
                        "some rings",
                        () -> load.answers().size() > 200 && !old.feed("alerts").isEmpty());
                cursor = old.client()
                        .page("decisions", null, 100)
                        .join()
                        .json()
                        .path("next")
                        .asString();
                decidedBefore = old.feed("decisions").size();
                old.run("backup", backup).succeeded();
            }
            var _ = Backup.take(old.client(), new FolderShelf(backup.resolveSibling("plain")), _ -> Vault.NO_KEY);
            submit(old, "beyond", "OX", "OY");
            assertThat(old.run("backup", backup).err()).contains("not an empty folder");
            assertThat(old.client().get("/v1/backup/nonsense").join().status()).isEqualTo(400);
            rows = old.feed("decisions");
            alerts = old.feed("alerts");
            cases = old.feed("cases");
        }
        horizon = Horizon.of(Backups.open(backup).snapshot().ledger());
        assertThat(horizon.rows()).isBetween((long) decidedBefore, rows.size() - 1L);
    }

    @Test
    void aLargerClusterHasAllAsItWasAndGoesOnFromThere() throws Exception {
        try (var cluster = LocalCluster.up(scratch, 6, "--restore", backup)) {
            assertIsAsItWas(cluster);
            var lost = rows.getLast().path("id").asString();
            assertThat(cluster.client().transfer(lost).join().status()).isEqualTo(404);
            cluster.run("token enable", "--all").succeeded();
            assertThat(answersTo(adminToken, cluster))
                    .as("it may have been rotated")
                    .containsOnly(401);
            cluster.run("token enable", idOf(adminToken)).succeeded();
            for (var token : List.of(adminToken, analystToken)) {
                var client = cluster.client(ClientSettings.of(cluster.folder()).withToken(token));
                assertThat(client.page("decisions", cursor, 1).join().json().at("/items/0"))
                        .isEqualTo(rows.get(100));
            }

            // The first trim is half a minute away, so nothing in the log itself says that there was a past.
            for (int node : List.of(0, 5)) {
                cluster.kill(node);
                FileUtils.deleteFully(cluster.folder().dataFolder(node));
            }
            cluster.run("up", "--restore", backup).succeeded();
            cluster.kill(1);
            cluster.kill(4);

            assertIsAsItWas(cluster);
            submit(cluster, "O3", "OC", "OA");
            submit(cluster, lost, "X", "M");
            cluster.await(
                    "alerts from the restored graph and flags",
                    () -> cluster.feed("alerts").stream()
                            .map(alert -> alert.path("id").asString())
                            .toList()
                            .containsAll(List.of("O3/ring", lost + "/mule")));
            cluster.restart();
            cluster.run("audit").succeeded();
        }
    }

    @Test
    void itsTokensWorkOnlyOnceTheNewAdminHasEnabledThem() throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5, "--restore", backup)) {
            assertThat(answersTo(adminToken, cluster)).containsOnly(401);
            assertThat(cluster.run("token list").out()).contains(idOf(analystToken) + "  analyst  ada  (disabled)");
            assertThat(cluster.run("token enable").err()).contains("--all");
            assertThat(cluster.run("token enable", idOf(analystToken), "misspelt")
                            .err())
                    .contains("misspelt");
            assertThat(answersTo(analystToken, cluster)).containsOnly(401);

            cluster.run("token enable", idOf(analystToken)).succeeded();
            assertThat(answersTo(analystToken, cluster)).containsOnly(200);
            assertThat(answersTo(adminToken, cluster)).containsOnly(401);

            cluster.run("token revoke", idOf(adminToken)).succeeded();
            cluster.run("token enable", "--all").succeeded();
            cluster.run("down").succeeded();
            cluster.restart();
            assertThat(answersTo(analystToken, cluster)).containsOnly(200);
            assertThat(answersTo(adminToken, cluster)).containsOnly(401);
        }
    }

    @Test
    void initLaysOutEachNodesData() throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            var hosts = String.join(",", Blueprint.loopbackHosts(5));
            cluster.run("init", "--hosts", hosts, "--base-port", cluster.basePort(), "--restore", backup)
                    .succeeded();
            cluster.restart();

            assertIsAsItWas(cluster);
        }
    }

    /** One process writes for all nodes, whose edges together may be many times its machine's memory. */
    @Test
    void aRestoreKeepsNoEdgesInItsOwnMemory() throws Exception {
        long before = privateCopyKib();

        new Origin(Backups.open(backup), null)
                .restoreInto(
                        new ClusterFolder(scratch.resolve("new")),
                        Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT),
                        Replay.TO_THE_END,
                        false);

        assertThat(privateCopyKib()).isLessThanOrEqualTo(before);
    }

    @Test
    void aWrongKeyOrADamagedOrUnfinishedBackupLeavesNothingBehind() throws Exception {
        var copy = Files.createDirectory(scratch.resolve("copy"));
        for (var file : backup.toFile().listFiles()) {
            Files.copy(file.toPath(), copy.resolve(file.getName()));
        }
        try (var cluster = new LocalCluster(scratch, 5)) {
            Object[] options = {"--base-port", cluster.basePort(), "--restore", copy};
            assertThat(cluster.run("up", options).err()).contains("is encrypted under the key", "Give --key");
            var other = new ClusterFolder(scratch.resolve("other"));
            other.create(Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT));
            assertThat(cluster.run("up", "--restore", copy, "--key", other.backupKeyFile())
                            .err())
                    .contains("which is not in");
            Files.copy(KeptKeys.of(backup), KeptKeys.of(copy));
            var first = BackupKeys.read(KeptKeys.of(backup)).keys().getFirst();
            var later = new BackupKeys.Key(first.cluster(), "later");
            var replaced = Files.writeString(
                    scratch.resolve("replaced.key"),
                    Files.readString(KeptKeys.of(backup)) + later.id() + " " + later.cluster() + " " + later.secret());
            assertThat(cluster.run("up", "--restore", copy, "--key", replaced).err())
                    .contains("which has been replaced", "--trust-older");
            assertThat(cluster.run("up", "--restore", backup.resolveSibling("plain"), "--key", KeptKeys.of(backup))
                            .err())
                    .contains("is not encrypted", "--trust-older");
            assertThat(cluster.run("up", "--restore", copy, "--currency", "EUR").err())
                    .contains("--currency CHF");
            flipABit(copy.resolve("shard-7.enc"));
            assertThat(cluster.run("up", options).err()).contains("shard-7.enc fails its checksum");
            flipABit(copy.resolve("manifest"));
            assertThat(cluster.run("up", options).err()).contains("manifest fails its checksum");
            Files.delete(copy.resolve("manifest"));
            assertThat(cluster.run("up", options).err()).contains("never finished");

            assertThat(cluster.folder().dir()).doesNotExist();
        }
    }

    private static String idOf(String token) {
        return Tokens.hash(token).substring(0, 16);
    }

    private static List<Integer> answersTo(String token, LocalCluster cluster) {
        var settings = ClientSettings.of(cluster.folder()).withToken(token);
        return settings.nodes().stream()
                .map(node -> cluster.client(settings.withNodes(List.of(node)))
                        .get("/v1/me")
                        .join()
                        .status())
                .toList();
    }

    private static void assertIsAsItWas(LocalCluster cluster) {
        assertThat(cluster.feed("decisions").subList(0, (int) horizon.rows()))
                .isEqualTo(rows.subList(0, (int) horizon.rows()));
        // Each of the load's rings has a case to itself.
        int count = (int) horizon.alerts();
        assertThat(count).isPositive();
        assertThat(cluster.feed("alerts").subList(0, count)).isEqualTo(alerts.subList(0, count));
        assertThat(cluster.feed("cases").subList(0, count)).isEqualTo(cases.subList(0, count));
    }

    /** Copies of files are the mappings that ask for huge pages, and, unlike the JVM's own, reserve their memory. */
    private static long privateCopyKib() throws IOException {
        long total = 0;
        long size = 0;
        for (var line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
            if (line.startsWith("Size:")) {
                size = Long.parseLong(line.replaceAll("[^0-9]", ""));
            } else if (line.startsWith("VmFlags:") && line.contains(" hg") && !line.contains(" nr")) {
                total += size;
            }
        }
        return total;
    }

    private static void submit(LocalCluster cluster, String id, String payer, String payee) {
        cluster.client().submit(SteadyLoad.transfer(id, payer, payee)).join().orThrow();
    }

    private static void flipABit(Path file) throws IOException {
        var bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
