package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.files.Volume;

class DamagedLogsTest {
    private long freeBytes = Volume.RESERVE_BYTES + 1;

    @Test
    void evenTheLastOneGoesOnceItsVolumeIsNearlyFull(@TempDir Path root) throws IOException {
        var damaged = new DamagedLogs(root, () -> freeBytes);
        var old = damaged.takeFolder(Files.createDirectory(root.resolve("group")));
        var current = Files.createDirectory(root.resolve("group"));

        assertThat(damaged.dropIfNearlyFull()).isEmpty();
        freeBytes--;
        assertThat(damaged.dropIfNearlyFull()).containsExactly(old);
        assertThat(LogFolder.list(root)).containsExactly(current);
    }
}
