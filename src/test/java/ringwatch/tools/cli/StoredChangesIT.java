package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredChangesIT {
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "fd837d6", "842b30a7"})
    void aChangeWithNoPositionUndoesNothingThatAnEarlierReleaseSaved(String release, @TempDir Path folder)
            throws Exception {
        var archive = Path.of("src/test/resources/stored", release + ".tar.gz").toAbsolutePath();
        StoredCluster.tar(folder, "--no-same-owner", "-xzf", archive.toString());
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            cluster.restart();

            assertThat(post(cluster, "flags", "{'subject':'FREED','flag':'mule'}"))
                    .isEqualTo(428);
            assertThat(post(cluster, "accounts", "{'account':'MULE'}")).isEqualTo(428);
            assertThat(post(cluster, "high-risk", "{'country':'KP','remove':true}"))
                    .isEqualTo(428);
            assertThat(post(cluster, "identifiers", "{'customer':'m','kind':'device','value':'d-1','remove':true}"))
                    .isEqualTo(428);
            assertThat(post(cluster, "rules", "{'ring_window':null}")).isEqualTo(428);
            assertThat(post(cluster, "retention", "{'records':null}")).isEqualTo(428);

            assertThat(post(cluster, "accounts", "{'account':'KIN','customer':'k'}"))
                    .isEqualTo(200);
            assertThat(post(cluster, "flags", "{'subject':'MULE','flag':'mule'}"))
                    .isEqualTo(200);
            assertThat(post(cluster, "rules", "{'policy':'graded'}")).isEqualTo(200);
        }
    }

    /** Ringwatch's own client would add a position. */
    private static int post(LocalCluster cluster, String route, String singleQuotedJson) throws Exception {
        var request = HttpRequest.newBuilder(cluster.folder().urls().getFirst().resolve("/v1/" + route))
                .header("Authorization", "Bearer " + cluster.folder().adminToken())
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(singleQuotedJson.replace('\'', '"')));
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
