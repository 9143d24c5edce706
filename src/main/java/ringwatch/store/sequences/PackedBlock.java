package ringwatch.store.sequences;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.CRC32C;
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

    /** They take long to make, and have native memory that only closing frees. There are as many as were ever in use at once. */
    private static final Deque<ZstdCompressCtx> PACKERS = new ConcurrentLinkedDeque<>();

    private static final Deque<ZstdDecompressCtx> UNPACKERS = new ConcurrentLinkedDeque<>();

    static PackedBlock of(Block block) {
        var plain = block.encode();
        var bytes = new byte[2 * plain.length + 128];
        var packer = Objects.requireNonNullElseGet(PACKERS.poll(), () -> new ZstdCompressCtx().setContentSize(false));
        packer.setLevel(block.table == Table.TRANSFERS ? TRANSFERS_LEVEL : LEVEL);
        int length = packer.compressByteArray(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES, plain, 0, plain.length);
        PACKERS.push(packer);
        ByteBuffer.wrap(bytes).putInt(Integer.BYTES, plain.length);
        return new PackedBlock(
                block.table, block.lowest(), block.highest(), Arrays.copyOf(bytes, HEADER_BYTES + length));
    }

    /** Puts it into a file's bytes, with the checksum for its offset there. */
    void writeTo(ByteBuffer out, int offset) {
        out.putInt(checksumAt(offset)).put(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    }

    boolean isSoundAt(int offset) {
        return ByteBuffer.wrap(bytes).getInt() == checksumAt(offset);
    }

    Block unpack() {
        var plain = new byte[ByteBuffer.wrap(bytes).getInt(Integer.BYTES)];
        var unpacker = Objects.requireNonNullElseGet(UNPACKERS.poll(), ZstdDecompressCtx::new);
        unpacker.decompressByteArray(plain, 0, plain.length, bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        UNPACKERS.push(unpacker);
        return Block.decode(table, plain);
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
