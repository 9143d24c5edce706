package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.files.Volume;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;
import ringwatch.store.disk.FactFolder;

class FactsVolumeTest {
    private static final long SIZE_BYTES = 1L << 30;

    @TempDir
    Path folder;

    /** A node with a large heap holds up to 1 GiB of them, which is four times the reserve. */
    @ParameterizedTest
    @EnumSource(names = {"REFERENCE", "ROWS"})
    void factsThatAreStillInMemoryHaveTakenTheirRoom(Table table) {
        Volume volume = () -> SIZE_BYTES - usedBytes();
        var random = new SplittableRandom(1);
        try (var facts = FactFolder.open(folder, 1L << 30)) {
            var watched = RealMachine.lessWhatIsOwed(volume, volume, facts);
            for (int number = 0; number < 250_000; number++) {
                var value = new byte[1000];
                random.nextBytes(value);
                facts.write(List.of(
                        new Fact(3, table, FactKey.of(table == Table.ROWS ? number : random.nextLong()), value)));
            }
            long seenBefore = watched.freeBytes();

            facts.flush();

            assertThat(usedBytes()).isGreaterThan(250_000_000);
            assertThat(seenBefore).isLessThan(volume.freeBytes() + Volume.RESERVE_BYTES / 3);
            // The files of rows are never merged.
            if (table == Table.REFERENCE) {
                assertThat(watched.freeBytes()).as("with room to merge").isLessThan(volume.freeBytes() - 80_000_000);
            }
        }
    }

    private long usedBytes() {
        return List.of(folder.toFile().listFiles()).stream()
                .mapToLong(File::length)
                .sum();
    }
}
