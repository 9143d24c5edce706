package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Blueprint;

class ReplacedFolderIT {
    @ParameterizedTest
    @ValueSource(strings = {"", "log/ID", "log/ID/current"})
    void aNodeWhoseFolderIsPutBackWhileItRunsEndsAndSaysWhy(String part, @TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            cluster.folder().create(Blueprint.loopback(5, cluster.basePort()));
            var node = cluster.start(0);
            cluster.await(
                    "its log to run",
                    () -> String.valueOf(cluster.status().getFirst().problem()).contains("waits to hear"));
            var data = cluster.folder()
                    .dataFolder(0)
                    .resolve(part.replace("ID", cluster.folder().config().id().toString()));
            var copy = scratch.resolve("copy");

            cluster.freeze(0);
            assertThat(new ProcessBuilder("cp", "-a", data.toString(), copy.toString())
                            .start()
                            .waitFor())
                    .isZero();
            Files.move(data, scratch.resolve("gone"));
            Files.move(copy, data);
            cluster.thaw(0);

            assertThat(node.process().waitFor(1, TimeUnit.MINUTES)).isTrue();
            var end = node.finish();
            assertThat(end.status()).isOne();
            assertThat(end.out() + end.err()).contains("was moved, deleted or overwritten while this node ran");
        }
    }
}
