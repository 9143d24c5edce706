package ringwatch.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.Fetch;
import ringwatch.store.MemoryDisk;

/** What holds for the real disk holds for the simulator's. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class DiskContractTest {
    @Parameter
    boolean real;

    private Disk disk;

    @BeforeEach
    void open(@TempDir Path folder) {
        disk = real ? new FolderDisk(folder.resolve("new")) : new MemoryDisk();
    }

    @Test
    void aLoadedFileStaysReadableAfterItIsDeleted() {
        write("a", "one ", "two").finish();
        var loaded = disk.load("a");

        disk.delete("a");

        assertThat(loaded.read(0, (int) loaded.size()).toArray(ValueLayout.JAVA_BYTE))
                .asString(UTF_8)
                .isEqualTo("one two");
        assertThat(disk.list()).isEmpty();
        assertThatThrownBy(() -> disk.load("a")).isInstanceOf(Damaged.class);
    }

    @Test
    void manyReadsOfAnySizeCanBeBegunTogetherEvenAfterTheFileIsDeleted() {
        var random = new SplittableRandom(1);
        var bytes = new byte[1_000_003];
        random.nextBytes(bytes);
        disk.replace("a", bytes);
        var file = disk.open("a");
        disk.delete("a");
        var fetches = new ArrayList<Fetch>();

        for (int i = 0; i < 500; i++) {
            int length = 1 + random.nextInt(i % 100 == 99 ? bytes.length : 5_000);
            int offset = i % 7 == 0 ? bytes.length - length : random.nextInt(bytes.length - length + 1);
            fetches.add(() -> {
                var begun = file.begin(offset, length, () -> {});
                return () -> assertThat(begun.get().toArray(ValueLayout.JAVA_BYTE))
                        .isEqualTo(Arrays.copyOfRange(bytes, offset, offset + length));
            });
        }

        Fetch.all(fetches);
        assertThatThrownBy(() -> file.begin(bytes.length - 1, 2, () -> {}).get())
                .isInstanceOf(Damaged.class);
    }

    @Test
    void aFileIsWrittenOnlyOnce() {
        write("a").finish();

        assertThatThrownBy(() -> disk.create("a")).isInstanceOf(RuntimeException.class);
        assertThat(disk.load("a").size()).isZero();
    }

    @Test
    void unfinishedFilesAreListedInOrderAndCanBeDeleted() {
        write("c", "torn");
        write("a", "whole").finish();
        disk.replace("b", new byte[1]);
        assertThat(disk.list()).containsExactly("a", "b", "c");

        disk.delete("c");
        disk.delete("never there");

        assertThat(disk.list()).containsExactly("a", "b");
        assertThat(disk.freeBytes()).isPositive();
    }

    @Test
    void replacingLeavesOnlyTheLastContent() {
        assertThat(disk.read("checkpoint")).isEmpty();

        disk.replace("checkpoint", new byte[] {1, 2, 3});
        disk.replace("checkpoint", new byte[] {4});

        assertThat(disk.read("checkpoint").orElseThrow()).containsExactly(4);
    }

    private Disk.NewFile write(String name, String... parts) {
        var file = disk.create(name);
        for (var part : parts) {
            file.append(MemorySegment.ofArray(part.getBytes(UTF_8)));
        }
        return file;
    }
}
