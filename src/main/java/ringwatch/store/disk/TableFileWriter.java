package ringwatch.store.disk;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes at least one key as a finished file of RocksDB, which spares each its way through the memtable and the flush. */
final class TableFileWriter implements KeyWriter {
    private static final int DIRECT_BYTES = 1 << 10;

    private final Database database;
    private final Family family;
    private final Path draft;
    private final SstFileWriter file;

    // The binding copies an array to memory that it allocates for each call.
    private final ByteBuffer directKey = ByteBuffer.allocateDirect(DIRECT_BYTES);
    private final ByteBuffer directValue = ByteBuffer.allocateDirect(DIRECT_BYTES);

    /** It closes the writer in the end. */
    TableFileWriter(Database database, Family family, Path draft, SstFileWriter file) throws RocksDBException {
        this.database = database;
        this.family = family;
        this.draft = draft;
        this.file = file;
        try {
            file.open(draft.toString());
        } catch (RocksDBException e) {
            file.close();
            throw e;
        }
    }

    @Override
    public void put(byte[] key, byte[] value) throws RocksDBException {
        if (Math.max(key.length, value.length) > DIRECT_BYTES) {
            file.put(key, value);
        } else {
            file.put(
                    directKey.clear().put(key).flip(),
                    directValue.clear().put(value).flip());
        }
    }

    @Override
    public void merge(byte[] key, byte[] value) throws RocksDBException {
        file.merge(key, value);
    }

    @Override
    public void finish() throws RocksDBException {
        file.finish();
        database.ingest(family, draft);
    }

    @Override
    public void close() {
        file.close();
    }
}
