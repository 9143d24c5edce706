package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

    private final Volume volume = () -> SIZE_BYTES - usedBytes();
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path folder;

    /** They wait in a write buffer, a memtable and a block. A node with a large heap holds several times the reserve there. */
    @ParameterizedTest
    @EnumSource(names = {"REFERENCE", "ACTIONS", "ROWS"})
    void factsThatAreStillInMemoryHaveTakenTheirRoom(Table table) {
        try (var facts = FactFolder.open(folder, 2L << 30)) {
            var watched = RealMachine.lessWhatIsOwed(volume, volume, facts);
            write(facts, table, LongStream.range(0, 150_000));
            long seenBefore = watched.freeBytes();

            facts.flush();

            assertThat(usedBytes()).isGreaterThan(150_000_000);
            assertThat(seenBefore).isLessThan(volume.freeBytes() + Volume.RESERVE_BYTES / 3);
        }
    }

    /** The first file needs no merge, and nor would files of rising keys. Unless it is flushed, its size depends on another thread. */
    @Test
    void filesThatAreYetToBeMergedHaveTakenTheRoomForThat() {
        try (var facts = FactFolder.open(folder, 1L << 30)) {
            var watched = RealMachine.lessWhatIsOwed(volume, volume, facts);
            write(facts, Table.REFERENCE, random.longs(80_000));
            facts.flush();
            write(facts, Table.REFERENCE, random.longs(170_000));

            facts.flush();

            assertThat(watched.freeBytes()).isLessThan(volume.freeBytes() - 100_000_000);
        }
    }

    private void write(FactFolder facts, Table table, LongStream keys) {
        keys.forEach(key -> {
            var value = new byte[1000];
            random.nextBytes(value);
            facts.write(List.of(new Fact(3, table, FactKey.of(key), value)));
        });
    }

    private long usedBytes() {
        return List.of(folder.toFile().listFiles()).stream()
                .mapToLong(File::length)
                .sum();
    }
}
