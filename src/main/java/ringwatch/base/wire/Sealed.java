package ringwatch.base.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A record's bytes behind a checksum and a format number, for whatever is stored or leaves the cluster. */
public final class Sealed<T> {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Codec<T> codec;
    private final int format;

    public Sealed(Class<T> type, int format) {
        this.codec = Codec.of(type);
        this.format = format;
    }

    public byte[] seal(T value) {
        var body = codec.encode(value);
        var bytes = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(0)
                .putInt(format)
                .put(body);
        return bytes.putInt(0, checksum(bytes.array())).array();
    }

    /** Empty if the bytes fail their checksum. Sound bytes in another format are an {@link IllegalArgumentException}. */
    public Optional<T> open(byte[] bytes) {
        var header = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || header.getInt() != checksum(bytes)) {
            return Optional.empty();
        }
        int found = header.getInt();
        if (found != format) {
            throw new IllegalArgumentException("This release reads format " + format + ", not format " + found);
        }
        return Optional.of(codec.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length)));
    }

    /** Whether the bytes claim to be in this format. */
    public boolean isOf(byte[] bytes) {
        return bytes.length >= HEADER_BYTES && ByteBuffer.wrap(bytes).getInt(Integer.BYTES) == format;
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
