package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Release 0.1.0 was killed under load, with two elections and their timeouts in the tail of its log. */
class KilledClusterIT {
    private static final Path ARCHIVE = Path.of("src/test/resources/stored/0.1.0-killed.tar.gz");

    @TempDir
    Path folder;

    @Test
    void itsLogReplaysToTheRowsAndAlertsThatItShowed() throws Exception {
        StoredCluster.tar(
                folder, "--no-same-owner", "-xzf", ARCHIVE.toAbsolutePath().toString());
        var shown = JsonMapper.shared().readTree(folder.resolve("answers.json"));
        assertThat(items(shown, "decisions"))
                .anyMatch(row -> row.required("reasons").toString().contains("timeout"));
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            cluster.restart();
            cluster.run("audit").succeeded();

            for (var feed : List.of("decisions", "alerts")) {
                var then = items(shown, feed);
                var now = cluster.feed(feed);
                for (int i = 0; i < then.size(); i++) {
                    StoredClusterStory.assertHasAllOf(then.get(i), now.get(i), feed + " " + i);
                }
            }
            for (var row : items(shown, "acknowledged")) {
                var path = "/v1/transfers/" + row.required("id").asString();
                StoredClusterStory.assertHasAllOf(row, StoredCluster.get(cluster, path), path);
            }
        }
    }

    private static List<JsonNode> items(JsonNode shown, String name) {
        return shown.required(name).valueStream().toList();
    }
}
