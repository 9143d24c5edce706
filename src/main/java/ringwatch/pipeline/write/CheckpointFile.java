package ringwatch.pipeline.write;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;

/**
 * Stores a checkpoint, and ties it to the facts. It names its runs by their fingerprints, and the facts' label names it
 * likewise. So facts that are older, newer, empty or another node's are noticed before they answer anything.
 */
public record CheckpointFile(Disk disk) {
    /** The same bytes as in {@link Checkpoint#FORMAT}, under a number which says that the facts have a label. */
    private static final int LABELLED_FORMAT = 6;

    private static final Sealed<Checkpoint> LABELLED = new Sealed<>(Checkpoint.class, LABELLED_FORMAT);
    private static final Sealed<Checkpoint> UNLABELLED = new Sealed<>(Checkpoint.class, Checkpoint.FORMAT);
    private static final Codec<Label> LABEL = Codec.of(Label.class);
    private static final String MISSING = "There are facts, but their checkpoint is missing";

    /** The fingerprints of the files that a start may find: two while one replaces the other. No file has one too. */
    private record Label(long[] files) {}

    /** Whether there is a checkpoint, and its facts may have this label. */
    public boolean goesWith(Optional<byte[]> label) {
        var file = disk.read(Checkpoint.FILE);
        return file.isPresent() && (label.isPresent() ? names(label.get(), file) : !LABELLED.isOf(file.get()));
    }

    /** Throws {@link Damaged} if there is a checkpoint that does not go with this label, or a label that needs one. */
    public void verify(Optional<byte[]> label) {
        if (disk.read(Checkpoint.FILE).isEmpty()) {
            if (label.isPresent() && !needsNone(label.get())) {
                throw new Damaged(MISSING);
            }
        } else if (!goesWith(label)) {
            throw new Damaged("The facts are not the ones that the checkpoint was written with");
        }
    }

    /** Whether facts with this label are those of a node before its first checkpoint. */
    public static boolean needsNone(byte[] label) {
        return names(label, Optional.empty());
    }

    public Optional<Checkpoint> read() {
        return disk.read(Checkpoint.FILE)
                .map(bytes -> (UNLABELLED.isOf(bytes) ? UNLABELLED : LABELLED)
                        .open(bytes)
                        .orElseThrow(() -> new Damaged("The checkpoint fails its checksum")));
    }

    /** As {@link #verify}. New facts get their first label. */
    void claim(FactStore facts, int shards) {
        var label = facts.readLabel();
        verify(label);
        if (label.isEmpty() && disk.read(Checkpoint.FILE).isEmpty()) {
            if (!IntStream.range(0, shards).allMatch(facts::isEmpty)) {
                throw new Damaged(MISSING);
            }
            label(facts, fingerprint(Optional.empty()));
            facts.flush();
        }
    }

    /** A crash at any line leaves facts that go with the file. */
    void write(Checkpoint checkpoint, FactStore facts) {
        long last = fingerprint(disk.read(Checkpoint.FILE));
        var bytes = LABELLED.seal(checkpoint, FormatHistory.toStore(checkpoint.ledger()));
        long next = fingerprint(Optional.of(bytes));
        label(facts, last, next);
        facts.flush();
        disk.replace(Checkpoint.FILE, bytes);
        // What is erased from now on may be needed by a replay from the last one.
        label(facts, next);
        if (last == fingerprint(Optional.empty())) {
            // Or the loss of this file would look like a first start, which deletes all runs.
            facts.flush();
        }
    }

    private static void label(FactStore facts, long... files) {
        facts.label(LABEL.encode(new Label(files)));
    }

    private static boolean names(byte[] label, Optional<byte[]> file) {
        long wanted = fingerprint(file);
        return Arrays.stream(LABEL.decode(label).files).anyMatch(named -> named == wanted);
    }

    private static long fingerprint(Optional<byte[]> file) {
        return Hashing.komihash5_0().hashBytesToLong(file.orElse(new byte[0]));
    }
}
