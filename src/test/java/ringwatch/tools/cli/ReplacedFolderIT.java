package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;

class ReplacedFolderIT {
    @Test
    void aNodeWhoseFolderIsPutBackWhileItRunsEndsAndSaysWhy(@TempDir Path scratch) throws Exception {
        try (var cluster = new LocalCluster(scratch, 5)) {
            cluster.folder().create(Blueprint.loopback(5, cluster.basePort()));
            var node = cluster.start(0);
            cluster.await("node 0 to answer", () -> cluster.status().getFirst().version() != null);
            var data = cluster.folder().dataFolder(0);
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
