package ringwatch.store.edges;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import ringwatch.base.wire.Codec;
import ringwatch.store.Damaged;

/** A record between the format's version and a checksum of both. */
public final class Checksummed {
    private static final int VERSION = 1;

    private Checksummed() {}

    public static <T> byte[] seal(Codec<T> codec, T value) {
        var content = codec.encode(value);
        var sealed = ByteBuffer.allocate(content.length + 2 * Integer.BYTES)
                .putInt(VERSION)
                .put(content);
        return sealed.putInt(checksum(ByteBuffer.wrap(sealed.array(), 0, sealed.position())))
                .array();
    }

    /** Throws {@link Damaged}, naming {@code what}, unless the bytes are as they were sealed. */
    public static <T> T open(Codec<T> codec, byte[] sealed, String what) {
        int end = sealed.length - Integer.BYTES;
        var fields = ByteBuffer.wrap(sealed);
        if (end < Integer.BYTES || fields.getInt(end) != checksum(ByteBuffer.wrap(sealed, 0, end))) {
            throw new Damaged("Wrong checksum in " + what);
        }
        // Sound bytes of another version are no damage: they must not be thrown away.
        if (fields.getInt(0) != VERSION) {
            throw new IllegalStateException(
                    "Found format " + fields.getInt(0) + " in " + what + ", but this build reads only " + VERSION);
        }
        return codec.decode(Arrays.copyOfRange(sealed, Integer.BYTES, end));
    }

    static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
