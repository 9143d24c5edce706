package ringwatch.store;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import ringwatch.store.sequences.Sequences;
import ringwatch.store.sequences.SplitFactStore;

/** The real logic of the files over fakes, with sizes so small that a few hundred facts fill many blocks and files. */
public final class MemoryFactFolder extends SplitFactStore {
    public static final Sizes TINY = new Sizes(200, 1_000, 4_000);

    public final MemoryFacts keyed;
    public final MemorySegments files;

    public MemoryFactFolder() {
        this(new MemoryFacts(), new MemorySegments());
    }

    public MemoryFactFolder(MemoryFacts keyed, MemorySegments files) {
        super(keyed, files, TINY, Runnable::run);
        this.keyed = keyed;
        this.files = files;
    }

    @Override
    public void write(List<Fact> batch) {
        for (var fact : batch) {
            var before = Sequences.TABLES.contains(fact.table()) ? get(fact.shard(), fact.table(), fact.key()) : null;
            if (before != null && !Arrays.equals(before, fact.value())) {
                throw new AssertionError(
                        "A key of " + fact.table() + " got a second value: " + Arrays.toString(fact.key()));
            }
        }
        super.write(batch);
    }

    /** This one must not be used any more. */
    public MemoryFactFolder afterCrash(RandomGenerator random) {
        keyed.crash(random);
        return new MemoryFactFolder(keyed, tornFiles());
    }

    /** A backup of the folder, as a crash now might leave it. */
    public MemoryFactFolder copy() {
        return new MemoryFactFolder(keyed.copy(), tornFiles());
    }

    private MemorySegments tornFiles() {
        return files.afterCrash(new SplittableRandom(files.bytes()));
    }
}
