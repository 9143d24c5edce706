package ringwatch.store.disk;

import java.nio.file.Path;
import org.rocksdb.RocksDB;
import ringwatch.base.wire.Codec;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.edges.Checksummed;

/**
 * Notes in a file of its own how far RocksDB has flushed. RocksDB takes a manifest that was cut short for a crash, and
 * opens at an earlier state without a word. This is how that loss is noticed.
 */
final class FlushMark {
    private static final String FILE = "flushed";
    private static final Codec<Long> SEQUENCE = Codec.of(Long.class);

    private final Disk disk;
    private long sequence;

    FlushMark(Disk disk) {
        this.disk = disk;
        sequence = disk.read(FILE)
                .map(bytes -> Checksummed.open(SEQUENCE, bytes, "the mark of the flushed facts"))
                .orElse(0L);
    }

    /** RocksDB's number of the last write that is known to be on disk. */
    synchronized long sequence() {
        return sequence;
    }

    synchronized void requireReachedBy(RocksDB db, Path folder) {
        if (db.getLatestSequenceNumber() < sequence) {
            throw new Damaged("The facts in " + folder + " lack writes that were flushed");
        }
    }

    synchronized void raise(long flushed) {
        if (flushed > sequence) {
            disk.replace(FILE, Checksummed.seal(SEQUENCE, flushed));
            sequence = flushed;
        }
    }
}
