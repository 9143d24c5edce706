package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.tools.cli.StoredCluster.get;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Each entry that {@link StoredKill} left must be applied by the rules of its own format, from the log and from the archive. */
@ParameterizedClass
@ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
class KilledWithArchiveIT {
    @Parameter
    String release;

    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws Exception {
        var stored = Path.of("src/test/resources/stored", release + "-killed.tar.gz");
        StoredCluster.tar(
                folder, "--no-same-owner", "-xzf", stored.toAbsolutePath().toString());
    }

    @Test
    void itsLogReplaysAndItsArchiveGoesOnThroughTheUpgrade() throws Exception {
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            cluster.restart();

            assertAnswersAsThen(cluster);
            boolean wasPlain = Files.notExists(KeptKeys.of(folder.resolve("backup")));
            if (wasPlain) {
                assertTheUpgradeMakesOneKey(cluster);
            }

            StoredCluster.submit(cluster, folder, "LATER,CY,MULE,5,\n");
            var said = cluster.run("archive", folder.resolve("archive"), "--once")
                    .succeeded()
                    .err();
            assertThat(said.contains("is encrypted under the cluster's key from here on"))
                    .as(said)
                    .isEqualTo(wasPlain);
        }
        try (var restored = restore()) {
            assertThat(get(restored, "/v1/transfers/LATER").required("decision").asString())
                    .isEqualTo("hold");
            restored.run("audit").succeeded();
        }
    }

    @Test
    void itsArchiveContinuesItsBackup() throws Exception {
        try (var cluster = restore()) {
            assertAnswersAsThen(cluster);
        }
    }

    private void assertTheUpgradeMakesOneKey(LocalCluster cluster) throws Exception {
        assertThat(cluster.run("backup", folder.resolve("before")).succeeded().err())
                .contains("not encrypted");
        var elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
        for (var name : List.of("cluster.json", "admin.token")) {
            Files.copy(cluster.folder().dir().resolve(name), elsewhere.resolve(name));
        }
        confirmTheSubmitters(cluster);
        assertThat(cluster.run("upgrade", "--finish").succeeded().out()).contains("backup.key", "Keep a copy");
        Files.copy(cluster.folder().backupKeyFile(), KeptKeys.of(folder.resolve("backup")));

        cluster.spawnAlone("upgrade", "--finish", "--dir", elsewhere).finish().succeeded();
        assertThat(elsewhere.resolve("backup.key")).as("a second key").doesNotExist();
        var keyless = cluster.spawnAlone("archive", "--dir", elsewhere, folder.resolve("archive"), "--once");
        assertThat(keyless.finish().succeeded().err()).contains("goes on unencrypted", "backup.key is missing");
    }

    private void confirmTheSubmitters(LocalCluster cluster) throws Exception {
        assertThat(cluster.run("upgrade", "--finish").err()).contains("two names set it");
        try (var admin = new RingwatchClient(ClientSettings.of(cluster.folder()).overwriting())) {
            var made = admin.post("/v1/tokens", "{\"role\":\"admin\",\"name\":\"second\"}")
                    .join()
                    .orThrow()
                    .json();
            var asked = admin.post("/v1/rules", "{\"submitters\":[]}")
                    .join()
                    .orThrow()
                    .json();
            var token = Files.writeString(
                    folder.resolve("second.token"), made.required("token").asString());
            cluster.run(
                            "approvals approve",
                            "--token-file",
                            token,
                            asked.required("id").asString())
                    .succeeded();
        }
    }

    private LocalCluster restore() throws Exception {
        return LocalCluster.up(
                folder.resolve("restored"),
                5,
                "--restore",
                folder.resolve("backup"),
                "--archive",
                folder.resolve("archive"));
    }

    private void assertAnswersAsThen(LocalCluster cluster) throws Exception {
        var answers = (ObjectNode) JsonMapper.shared().readTree(folder.resolve("answers.json"));
        var waiting = idsIn(answers.remove("/v1/approvals"));
        // Release 0.4.0 showed an empty list while this rule was not set.
        if (answers.at("/~1v1~1rules/duplicate_codes").toString().equals("[]")) {
            answers.withObjectProperty("/v1/rules").putNull("duplicate_codes");
        }
        answers.forEachEntry((path, then) -> StoredClusterStory.assertHasAllOf(then, get(cluster, path), path));
        // Format 4 did not say which token of the cluster's folder had asked, so the upgrade ends its request.
        assertThat(idsIn(get(cluster, "/v1/approvals"))).isEqualTo(release.equals("0.2.0") ? List.of() : waiting);
        cluster.run("audit").succeeded();
    }

    private static List<String> idsIn(JsonNode page) {
        return page.required("items")
                .valueStream()
                .map(item -> item.required("id").asString())
                .toList();
    }
}
