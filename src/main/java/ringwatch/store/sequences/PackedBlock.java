package ringwatch.store.sequences;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import ringwatch.base.wire.Zstandard;
import ringwatch.store.Table;

/**
 * A block as a file has it: a CRC-32C, its length when unpacked, and a Zstandard frame. The checksum also covers what the index
 * says of the block, so a sound block in the wrong place is damage too.
 */
record PackedBlock(Table table, long lowest, long highest, byte[] bytes) {
    private static final int LEVEL = 3;

    /** Transfers are mostly random bytes. This level spares them the entropy coder, which halves the work for 4 percent more room. */
    private static final int TRANSFERS_LEVEL = -1;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    static PackedBlock of(Block block) {
        var plain = block.encode();
        var bytes = Zstandard.compress(plain, block.table == Table.TRANSFERS ? TRANSFERS_LEVEL : LEVEL, HEADER_BYTES);
        ByteBuffer.wrap(bytes).putInt(Integer.BYTES, plain.length);
        return new PackedBlock(block.table, block.lowest(), block.highest(), bytes);
    }

    /** Puts it into a file's bytes, with the checksum for its offset there. */
    void writeTo(ByteBuffer out, int offset) {
        out.putInt(checksumAt(offset)).put(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    }

    boolean isSoundAt(int offset) {
        return ByteBuffer.wrap(bytes).getInt() == checksumAt(offset);
    }

    Block unpack() {
        int plainBytes = ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
        return Block.decode(table, Zstandard.decompress(bytes, HEADER_BYTES, plainBytes));
    }

    private int checksumAt(int offset) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES + 1)
                .putLong(lowest)
                .putLong(highest)
                .putInt(offset)
                .put(Sequences.numberOf(table))
                .array());
        crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
