package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A record's bytes behind a checksum and a version of its kind of file, for whatever is stored or leaves the cluster. */
public final class Sealed<T> {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Codec<T> codec;
    private final int version;
    private final int oldestRead;

    public Sealed(Class<T> type, int version) {
        this(type, version, version);
    }

    /** A record that gains components needs no new version. One only makes the releases before it refuse the file by name. */
    public Sealed(Class<T> type, int version, int oldestRead) {
        this.oldestRead = oldestRead;
        this.codec = Codec.of(type);
        this.version = version;
    }

    public byte[] seal(T value) {
        return seal(value, Formats.NEWEST);
    }

    /** Leaves out the components of the formats after the given one. */
    public byte[] seal(T value, int format) {
        var bytes = Encoder.encode(value, (out, body) -> {
            out.writeLong(0);
            codec.upTo(format).write(out, body);
        });
        return ByteBuffer.wrap(bytes)
                .putInt(Integer.BYTES, version)
                .putInt(0, checksum(bytes))
                .array();
    }

    /** Empty if the bytes fail their checksum. Sound bytes of another version are an {@link IllegalArgumentException}. */
    public Optional<T> open(byte[] bytes) {
        var header = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || header.getInt() != checksum(bytes)) {
            return Optional.empty();
        }
        int found = header.getInt();
        if (found < oldestRead || found > version) {
            throw new IllegalArgumentException(
                    "This release reads version " + version + " of such a file, not version " + found);
        }
        return Optional.of(codec.read(new Input(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES)));
    }

    /** Whether the bytes claim to be of this version. */
    public boolean isOf(byte[] bytes) {
        return bytes.length >= HEADER_BYTES && ByteBuffer.wrap(bytes).getInt(Integer.BYTES) == version;
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
