package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.FakeNodes;

class UpgradeCommandTest {
    private static final int NO_ANSWER = 0;

    @ParameterizedTest
    @CsvSource({"409,false", "503,true", "504,true", NO_ANSWER + ",true"})
    void aFinishThatWasNotRefusedSaysThatTheFormatMayYetRise(int status, boolean mayRise, @TempDir Path scratch)
            throws Exception {
        try (var nodes = new FakeNodes(scratch, (request, _) -> {
                    var _ = status == NO_ANSWER
                            ? request.connection().close()
                            : request.response().setStatusCode(status).end("{}");
                });
                var client = new RingwatchClient(ClientSettings.of(new ClusterFolder(nodes.dir()))
                        .withRetryFor(Duration.ofSeconds(mayRise ? 1 : 60)))) {
            var failure = catchThrowable(() -> UpgradeCommand.finish(client).orThrow());

            assertThat(String.valueOf(failure.getMessage()).contains("may yet rise"))
                    .isEqualTo(mayRise);
        }
    }
}
