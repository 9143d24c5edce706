package ringwatch.graph.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FolderDiskTest {
    private static final Path MAPPINGS = Path.of("/proc/self/maps");

    @Test
    @Timeout(60)
    void aLargeFileThatWasDeletedIsUnmappedThoughNothingElseMakesGarbage(@TempDir Path folder) throws Exception {
        var path = folder.resolve("large").toString();
        try (var sparse = new RandomAccessFile(path, "rw")) {
            sparse.setLength(1L << 30);
        }
        var disk = new FolderDisk(folder);
        assertThat(disk.map("large").isMapped()).isTrue();

        disk.delete("large");

        while (Files.readString(MAPPINGS).contains(path)) {
            Thread.sleep(500);
        }
        assertThat(disk.list()).isEmpty();
    }
}
