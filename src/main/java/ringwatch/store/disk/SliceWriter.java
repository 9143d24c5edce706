package ringwatch.store.disk;

import com.esotericsoftware.kryo.io.Output;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Writes many keys to one column family, a slice at a time. It lays each slice out as RocksDB's {@code write_batch.cc}
 * describes, since handing over one key through JNI costs as much as inserting it. For one thread.
 */
final class SliceWriter implements KeyWriter {
    /** Others' writes wait for one slice at most. */
    private static final int SLICE_KEYS = 256;

    /** RocksDB copies a slice, and the C library would map and unmap memory for a much larger one. */
    private static final int SLICE_BYTES = 32 << 10;

    /** A sequence number, which RocksDB fills in, and the count of keys. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final int PUT = 0x5;
    private static final int MERGE = 0x6;

    private final Column column;
    private final int familyId;
    private final Output out = new Output(16 << 10, -1);
    private int keys;

    SliceWriter(Column column) {
        this.column = column;
        familyId = column.family().getID();
        out.setPosition(HEADER_BYTES);
    }

    @Override
    public void put(byte[] key, byte[] value) throws RocksDBException {
        add(PUT, key, value);
    }

    @Override
    public void merge(byte[] key, byte[] value) throws RocksDBException {
        add(MERGE, key, value);
    }

    @Override
    public void finish() throws RocksDBException {
        if (keys > 0) {
            int end = out.position();
            out.setPosition(Long.BYTES);
            out.writeInt(keys);
            out.setPosition(end);
            try (var slice = new WriteBatch(out.toBytes())) {
                column.write(slice);
            }
            out.setPosition(HEADER_BYTES);
            keys = 0;
        }
    }

    /** Kryo's integers are little-endian and its varints are LEB128, as RocksDB's are. */
    private void add(int kind, byte[] key, byte[] value) throws RocksDBException {
        out.writeByte(kind);
        out.writeVarInt(familyId, true);
        out.writeVarInt(key.length, true);
        out.writeBytes(key);
        out.writeVarInt(value.length, true);
        out.writeBytes(value);
        if (++keys == SLICE_KEYS || out.position() >= SLICE_BYTES) {
            finish();
        }
    }
}
