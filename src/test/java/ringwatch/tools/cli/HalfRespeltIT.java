package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.wire.Sealed;

class HalfRespeltIT {
    enum Stage {
        SEARCHING,
        LISTED
    }

    record IndexOfFormat3(String cluster, Stage stage, List<String> listings) {}

    @Test
    void theFolderStaysOpenToTheReleaseThatMustFinish(@TempDir Path folder) throws Exception {
        var archive = Path.of("src/test/resources/stored/842b30a7.tar.gz").toAbsolutePath();
        StoredCluster.tar(folder, "--no-same-owner", "-xzf", archive.toString());
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            var data = cluster.folder().dataFolder(0);
            var index = new IndexOfFormat3(cluster.folder().config().id().toString(), Stage.LISTED, List.of());
            Files.write(data.resolve("graph/edges/old-names"), new Sealed<>(IndexOfFormat3.class, 3).seal(index));

            var refused = cluster.start(0).finish();

            assertThat(refused.out() + refused.err()).contains("has not finished respelling");
            assertThat(data.resolve("lock")).isRegularFile();
        }
    }
}
