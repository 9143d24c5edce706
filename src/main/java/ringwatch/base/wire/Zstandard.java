package ringwatch.base.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Compresses bytes into a frame that does not state their length. Any thread may call. */
public final class Zstandard {
    /** They take long to make, and have native memory that only closing frees. There are as many as were ever in use at once. */
    private static final Deque<ZstdCompressCtx> PACKERS = new ConcurrentLinkedDeque<>();

    private static final Deque<ZstdDecompressCtx> UNPACKERS = new ConcurrentLinkedDeque<>();

    private Zstandard() {}

    /** The first use loads a native library, which no transfer should wait for. */
    public static void load() {
        var _ = decompress(compress(new byte[1], 1, 0), 0, 1);
    }

    /** The frame stands behind so many bytes, which are left for the caller. */
    public static byte[] compress(byte[] plain, int level, int headerBytes) {
        var bytes = new byte[headerBytes + Math.toIntExact(Zstd.compressBound(plain.length))];
        var packer = Objects.requireNonNullElseGet(PACKERS.poll(), () -> new ZstdCompressCtx().setContentSize(false));
        packer.setLevel(level);
        int length = packer.compressByteArray(bytes, headerBytes, bytes.length - headerBytes, plain, 0, plain.length);
        PACKERS.push(packer);
        return Arrays.copyOf(bytes, headerBytes + length);
    }

    public static byte[] decompress(byte[] bytes, int headerBytes, int plainBytes) {
        var plain = new byte[plainBytes];
        var unpacker = Objects.requireNonNullElseGet(UNPACKERS.poll(), ZstdDecompressCtx::new);
        unpacker.decompressByteArray(plain, 0, plain.length, bytes, headerBytes, bytes.length - headerBytes);
        UNPACKERS.push(unpacker);
        return plain;
    }
}
