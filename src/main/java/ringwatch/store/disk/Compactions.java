package ringwatch.store.disk;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import ringwatch.store.Compaction;

/**
 * Tells RocksDB when to compact one column family. Each compaction of random keys rewrites most of the family, so the files of a
 * large import are left to pile up, and merged once when no more come. Any thread may call.
 */
final class Compactions {
    /** A full-size node's ids or reference data make fewer. */
    static final int MOST_PILED_FILES = 96;

    private record Setting(int filesToMerge, boolean piles) {}

    private final RocksDB db;
    private final ColumnFamilyHandle family;
    private Setting setting = new Setting(RocksSettings.filesToMerge(Compaction.WHEN_DUE), false);
    private boolean mayPile = true;
    private int newFiles;
    private boolean hasPile;

    Compactions(RocksDB db, ColumnFamilyHandle family) {
        this.db = db;
        this.family = family;
    }

    /** For a family that the import itself has to read. */
    synchronized void neverPile() {
        mayPile = false;
    }

    /** Files that come quicker than checkpoints pile up until the next one says otherwise. */
    synchronized void onIngested() throws RocksDBException {
        if (++newFiles > 1 && mayPile) {
            hasPile = true;
            apply(new Setting(setting.filesToMerge, unmergedFiles() < MOST_PILED_FILES));
        }
    }

    synchronized void set(Compaction when) throws RocksDBException {
        long files = unmergedFiles();
        boolean piles = when == Compaction.AFTERWARDS && mayPile && newFiles > 0 && files < MOST_PILED_FILES;
        newFiles = 0;
        hasPile = piles || (hasPile && files >= RocksSettings.filesToMerge(Compaction.NOW));
        apply(new Setting(RocksSettings.filesToMerge(hasPile ? Compaction.NOW : when), piles));
    }

    synchronized boolean isDue() throws RocksDBException {
        return !setting.piles && db.getLongProperty(family, "rocksdb.compaction-pending") > 0;
    }

    private long unmergedFiles() throws RocksDBException {
        return Long.parseLong(db.getProperty(family, "rocksdb.num-files-at-level0"));
    }

    /** RocksDB writes a file of its options at each change. */
    private void apply(Setting next) throws RocksDBException {
        if (!next.equals(setting)) {
            db.setOptions(
                    family,
                    MutableColumnFamilyOptions.builder()
                            .setLevel0FileNumCompactionTrigger(next.filesToMerge)
                            .setDisableAutoCompactions(next.piles)
                            .build());
            setting = next;
        }
    }
}
