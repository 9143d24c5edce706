package ringwatch.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.store.FileBytes;

class ReadQueueTest {
    private record Stretch(int offset, int length) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] content = new byte[2_000_003];
    private FileBytes file;
    private int requests;

    @BeforeEach
    void write(@TempDir Path folder) {
        random.nextBytes(content);
        var disk = new FolderDisk(folder);
        disk.replace("file", content);
        file = disk.open("file");
    }

    @Test
    void neighboursShareOneRequest() {
        readTogether(List.of(
                new Stretch(5_000, 1_000),
                new Stretch(5_500, 4_000),
                new Stretch(17_000, 1_000),
                new Stretch(900_000, 1_000),
                new Stretch(4_096, 1)));

        assertThat(requests).isEqualTo(2);
    }

    @Test
    void eachReadGetsItsOwnBytesThoughTheyOverlapAndOverfillTheBuffer() {
        for (int batch = 0; batch < 40; batch++) {
            int most = 1 << random.nextInt(8, 20);
            readTogether(Stream.iterate(near(random.nextInt(), most), last -> near(last.offset + last.length, most))
                    .limit(100)
                    .toList());
        }
    }

    private Stretch near(int offset, int most) {
        int start = Math.floorMod(offset + random.nextInt(-most / 4, most), content.length);
        return new Stretch(start, Math.min(content.length - start, 1 + random.nextInt(most)));
    }

    private void readTogether(List<Stretch> stretches) {
        var begun = stretches.stream()
                .map(one -> file.begin(one.offset, one.length, () -> requests++))
                .toList()
                .iterator();
        for (var one : stretches) {
            var expected = Arrays.copyOfRange(content, one.offset, one.offset + one.length);
            assertThat(Arrays.mismatch(begun.next().get().toArray(JAVA_BYTE), expected))
                    .as("%s", one)
                    .isNegative();
        }
    }
}
