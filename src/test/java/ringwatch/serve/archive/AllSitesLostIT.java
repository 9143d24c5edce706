package ringwatch.serve.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;
import static ringwatch.tools.cli.LocalCluster.metric;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.BackupKeys;
import ringwatch.base.config.Blueprint;
import ringwatch.base.model.Signature;
import ringwatch.client.ClientSettings;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.backup.Backup;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Vaults;
import ringwatch.tools.cli.KeptKeys;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.SteadyLoad;
import tools.jackson.databind.JsonNode;

class AllSitesLostIT {
    private static final Duration MAY_BE_LOST = Duration.ofSeconds(5);

    @TempDir
    Path scratch;

    private Path backup;
    private Path archive;
    private String token;
    private String cursor;
    private List<JsonNode> alerts;
    private List<JsonNode> changes;
    private List<JsonNode> mustBeKept;
    private List<JsonNode> acknowledged;

    @Test
    void everyProcessIsKilledUnderLoadAndEachHostOfALargerClusterRestoresItsShare() throws Exception {
        backup = scratch.resolve("backup");
        archive = scratch.resolve("archive");
        loseEverythingUnderLoad();

        try (var cluster = new LocalCluster(scratch.resolve("new"), 6)) {
            var hosts = String.join(",", Blueprint.loopbackHosts(6));
            cluster.run(
                            "init",
                            "--hosts",
                            hosts,
                            "--base-port",
                            cluster.basePort(),
                            "--restore",
                            backup,
                            "--archive",
                            archive,
                            "--on-hosts")
                    .succeeded();
            assertThat(cluster.folder().dataFolder(0)).doesNotExist();
            assertThat(cluster.run("restore", "--id", 0, backup).err()).contains("Give it with --archive");
            var interrupted = cluster.spawn("restore", "--id", 0, backup, "--archive", archive);
            cluster.await(
                    "the restore to begin",
                    () -> Files.exists(cluster.folder().dataFolder(0).resolve("graph/facts/CURRENT")));
            interrupted.process().destroyForcibly().waitFor();
            var restores = new ArrayList<LocalCluster.Running>();
            for (int node = 0; node < 6; node++) {
                restores.add(cluster.spawn("restore", "--id", node, backup, "--archive", archive));
            }
            for (var restore : restores) {
                restore.finish().succeeded();
            }
            cluster.restart();

            assertHasAllButTheLastMoment(cluster);
            cluster.run("audit").succeeded();
            assertThat(cluster.run("archive", archive, "--once").err()).contains("the archive of another cluster");
            assertThat(cluster.run("archive", scratch.resolve("next"), "--once")
                            .succeeded()
                            .err())
                    .contains("Take one now");
            cluster.run("archive", "--forget").succeeded();
            var node = cluster.clientOf(0);
            cluster.await("the archive to be forgotten", () -> metric(node, "ringwatch_archives") == 0);
        }
    }

    /** With a token that can do nothing else. */
    private Path offSiteFolderOf(LocalCluster old) throws Exception {
        var folder = Files.createDirectory(scratch.resolve("off-site"));
        for (var name : List.of("cluster.json", "backup.key")) {
            Files.copy(old.folder().dir().resolve(name), folder.resolve(name));
        }
        var own = old.run("token create", "--role", "archiver", "--name", "off-site")
                .succeeded()
                .out();
        Files.writeString(folder.resolve("archiver.token"), own);
        var client = old.client(ClientSettings.of(old.folder()).withToken(own.strip()));
        assertThat(List.of("/v1/backup", "/v1/resolutions", "/v1/transfers/T1", "/v1/decisions", "/v1/tokens"))
                .map(path -> client.get(path).join().status())
                .containsOnly(403);
        var id = old.folder().config().id().toString();
        for (var note : List.of(
                new Archives.Note.Dropped("any"), new Archives.Note.Keyed("mine", true), new Archives.Note.Waived(1))) {
            assertThatThrownBy(() -> Backup.tell(client, id, note, _ -> true))
                    .hasMessageContaining("the role archiver may only");
        }
        return folder;
    }

    private void replaceTheKey(LocalCluster old, Path offSite, LocalCluster.Running archiver) throws Exception {
        assertThat(old.run("backup", "--new-key").succeeded().out()).doesNotContain("lacks");
        Files.copy(offSite.resolve("backup.key"), old.folder().backupKeyFile(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(old.run("backup", "--new-key").succeeded().out()).contains("overwrite no other copy");
        var second = old.spawnAlone("archive", "--dir", offSite, scratch.resolve("second"));
        assertThat(second.finish().err()).contains("lacks the cluster's key");
        old.await("its warning", () -> contentOf(archiver.err().toFile()).contains("goes on under its old key"));

        Files.copy(old.folder().backupKeyFile(), KeptKeys.of(backup), StandardCopyOption.REPLACE_EXISTING);
        Files.move(
                Files.copy(KeptKeys.of(backup), offSite.resolve("draft")),
                offSite.resolve("backup.key"),
                StandardCopyOption.ATOMIC_MOVE);
        var label = new FolderShelf(archive);
        var first = BackupKeys.read(KeptKeys.of(backup)).keys().getFirst();
        old.await(
                "the new key", () -> catchThrowable(() -> ArchiveReader.isEncrypted(label, Vaults.of(first))) != null);
    }

    private void loseEverythingUnderLoad() throws Exception {
        try (var old = LocalCluster.up(scratch.resolve("old"), 5)) {
            var sender = old.client(ClientSettings.of(old.folder()));
            var load = new SteadyLoad(sender, "T");
            awaitMore(old, load);
            old.run("backup", backup).succeeded();
            old.run("archive", archive, "--once").succeeded();
            var archiver = old.spawn("archive", archive);
            old.await("the archiver to catch up", () -> archiver.out().toFile().length() > 0);
            assertThat(old.run("archive", archive).err()).contains("Another archiver is writing");
            var first = old.clientOf(0);
            old.await("node 0 to know of the archive", () -> metric(first, "ringwatch_archive_continues_backup") == 1);

            archiver.process().destroyForcibly().waitFor();
            token = old.run("token create", "--role", "analyst", "--name", "ada")
                    .succeeded()
                    .out()
                    .strip();
            var offSite = offSiteFolderOf(old);
            var successor = old.spawnAlone("archive", "--dir", offSite, archive);
            old.await(
                    "its successor to catch up", () -> successor.out().toFile().length() > 0);
            replaceTheKey(old, offSite, successor);
            int leader = old.leader();
            old.kill(leader);
            awaitMore(old, load);

            mustBeKept = load.answers();
            alerts = old.feed("alerts");
            changes = old.feed("changes");
            cursor = old.client()
                    .page("decisions", null, Math.min(mustBeKept.size(), 10_000))
                    .join()
                    .json()
                    .path("next")
                    .asString();
            var all = IntStream.range(0, 5)
                    .filter(node -> node != leader)
                    .mapToObj(node -> ProcessHandle.of(old.pid(node)).orElseThrow())
                    .toList();
            Thread.sleep(MAY_BE_LOST);
            successor.process().destroyForcibly();
            all.forEach(ProcessHandle::destroyForcibly);
            successor.process().waitFor();
            old.await("the end of all nodes", () -> old.status().stream().allMatch(node -> node.pid() == null));
            sender.close();
            var _ = catchThrowable(load::close);
            acknowledged = load.answers();
        }
    }

    private void assertHasAllButTheLastMoment(LocalCluster cluster) throws InterruptedException {
        var end = cluster.folder().config().lineage().forks().getLast();
        var saved = acknowledged.stream()
                .filter(answer -> answer.path("position").asLong() <= end.positions())
                .toList();
        var rows = new LinkedHashMap<JsonNode, JsonNode>();
        cluster.await("the checks that were owed", () -> {
            cluster.feed("decisions").forEach(row -> rows.put(row.path("id"), row));
            return saved.stream().allMatch(answer -> rows.containsKey(answer.path("id")));
        });
        var replayed = rows.values().stream().limit(end.rows()).collect(Collectors.toSet());
        assertThat(mustBeKept).isNotEmpty().allMatch(replayed::contains);
        for (var answer : acknowledged) {
            var row = rows.get(answer.path("id"));
            if (answer.path("position").asLong() > end.positions()) {
                assertThat(row).isNull();
            } else if (replayed.contains(row)) {
                assertThat(row).isEqualTo(answer);
            } else {
                assertThat(row.path("reasons")).isEqualTo(answer.path("reasons"));
            }
        }
        assertThat(cluster.feed("alerts").subList(0, alerts.size()))
                .isNotEmpty()
                .isEqualTo(alerts);
        // A kill may cost a timeout, which the cluster releases by itself at any later time.
        var keptChanges = cluster.feed("changes");
        assertThat(keptChanges.subList(0, changes.size())).isEqualTo(changes);
        assertThat(butLateReleases(keptChanges)).hasSize(3).isEqualTo(butLateReleases(changes));
        assertThat(cluster.client().page("decisions", cursor, 1).join().json().at("/items/0"))
                .isEqualTo(List.copyOf(rows.values()).get(Math.min(mustBeKept.size(), 10_000)));
        var analyst = cluster.client(ClientSettings.of(cluster.folder()).withToken(token));
        assertThat(analyst.get("/v1/me").join().status()).isEqualTo(401);
    }

    private static List<JsonNode> butLateReleases(List<JsonNode> changes) {
        return changes.stream()
                .filter(change -> !change.required("who").asString().equals(Signature.LATE_CHECK))
                .toList();
    }

    private static void awaitMore(LocalCluster cluster, SteadyLoad load) throws InterruptedException {
        int before = load.answers().size();
        cluster.await("more rings", () -> load.answers().size() > before + 200);
    }
}
