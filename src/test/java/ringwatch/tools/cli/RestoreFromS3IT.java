package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.serve.shelf.BreakingRelay;
import ringwatch.serve.shelf.LocalS3;
import tools.jackson.databind.JsonNode;

class RestoreFromS3IT {
    private static final String BACKUP = "s3://" + LocalS3.BUCKET + "/hub/backup";
    private static final String ARCHIVE = "s3://" + LocalS3.BUCKET + "/hub/archive";

    @TempDir
    Path scratch;

    private BreakingRelay relay;

    @Test
    void otherHostsRestoreAllThatWasCopiedThroughAnOutageAndAKill() throws Exception {
        try (var store = new LocalS3(scratch.resolve("store"));
                var way = new BreakingRelay(store.port())) {
            relay = way;
            List<JsonNode> rows;
            List<JsonNode> alerts;
            Path key;
            try (var old = LocalCluster.up(scratch.resolve("old"), 5)) {
                key = old.folder().backupKeyFile();
                copyUnderLoad(old);
                old.awaitChecks();
                spawn(old, "archive", ARCHIVE, "--once").finish().succeeded();
                rows = old.feed("decisions");
                alerts = old.feed("alerts");
            }

            try (var cluster = new LocalCluster(scratch.resolve("new"), 5)) {
                var hosts = String.join(",", Blueprint.loopbackHosts(5));
                var init = spawn(
                        cluster,
                        "init",
                        "--hosts",
                        hosts,
                        "--base-port",
                        cluster.basePort(),
                        "--on-hosts",
                        "--restore",
                        BACKUP,
                        "--archive",
                        ARCHIVE,
                        "--key",
                        key);
                assertThat(init.finish().succeeded().out())
                        .contains(BACKUP + " --archive " + ARCHIVE + " --key " + key);
                relay.answersToLose.set(5);
                var restores = new ArrayList<LocalCluster.Running>();
                for (int node : IntStream.range(0, 5).toArray()) {
                    restores.add(spawn(cluster, "restore", "--id", node, BACKUP, "--archive", ARCHIVE, "--key", key));
                }
                for (var restore : restores) {
                    restore.finish().succeeded();
                }
                cluster.restart();

                assertThat(cluster.feed("decisions")).isEqualTo(rows);
                assertThat(cluster.feed("alerts")).isEqualTo(alerts).isNotEmpty();
            }
        }
    }

    private void copyUnderLoad(LocalCluster old) throws Exception {
        try (var load = new SteadyLoad(old.client(), "T")) {
            var archiver = spawn(old, "archive", ARCHIVE);
            old.await("the archiver to catch up", () -> archiver.out().toFile().length() > 0);
            old.await(
                    "some rings",
                    () -> load.answers().size() > 100 && !old.feed("alerts").isEmpty());
            assertThat(spawn(old, "archive", ARCHIVE).finish().err()).contains("Another archiver is writing");

            relay.isDown = true;
            var backups = List.of(spawn(old, "backup", BACKUP), spawn(old, "backup", BACKUP));
            old.await("its warning", () -> contentOf(archiver.err().toFile()).contains("cannot write the archive"));
            relay.isDown = false;
            old.await("it to go on", () -> contentOf(archiver.err().toFile()).contains("The archive goes on"));
            assertThat(List.of(backups.getFirst().finish(), backups.getLast().finish()))
                    .satisfiesExactlyInAnyOrder(
                            LocalCluster.Result::succeeded,
                            refused -> assertThat(refused.err()).contains("is not an empty folder"));
            archiver.process().destroyForcibly().waitFor();
        }
    }

    private LocalCluster.Running spawn(LocalCluster cluster, String command, Object... arguments) throws IOException {
        var line = new ArrayList<>(List.of("env"));
        LocalS3.environment(relay.port()).forEach((name, value) -> line.add(name + "=" + value));
        line.addAll(LocalCluster.java());
        line.addAll(List.of(command, "--dir", cluster.folder().dir().toString()));
        Arrays.stream(arguments).map(String::valueOf).forEach(line::add);
        return cluster.spawn(line);
    }
}
