package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.store.FileBytes;

class FolderDiskTest {
    @Test
    @Timeout(60)
    void whenItsLimitFallsItFreesTheCopiesThatAreOutOfUseThoughTheirFilesStay(@TempDir Path folder) throws Exception {
        var disk = new FolderDisk(folder);
        disk.replace("run", new byte[1 << 20]);
        assertThat(disk.load("run")).isInstanceOf(FileBytes.InMemory.class);

        disk.limitMemory(1 << 19);

        assertThat(disk.load("run")).isInstanceOf(OnDisk.class);
        while (disk.heldBytes() > 0) {
            Thread.sleep(100);
        }
    }

    @Test
    @Timeout(60)
    void aLargeFileThatWasDeletedLeavesMemoryThoughNothingElseMakesGarbage(@TempDir Path folder) throws Exception {
        try (var sparse = new RandomAccessFile(folder.resolve("large").toString(), "rw")) {
            sparse.setLength(1L << 28);
        }
        var disk = new FolderDisk(folder);
        var loaded = new FileBytes[] {disk.load("large")};
        assertThat(disk.heldBytes()).isEqualTo(loaded[0].size());

        loaded[0] = null;
        disk.delete("large");
        while (disk.heldBytes() > 0) {
            Thread.sleep(500);
        }
        assertThat(disk.list()).isEmpty();
    }
}
