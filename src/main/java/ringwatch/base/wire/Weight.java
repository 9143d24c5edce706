package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Output;
import java.io.OutputStream;

/** Estimates what a value takes of the heap, so that a bound holds however large its items are. */
public final class Weight {
    /** Short names and small numbers take up to twice this as objects, and long texts less. */
    private static final int HEAP_BYTES_PER_ENCODED = 3;

    private Weight() {}

    /** Of anything that has a {@link Codec}. It keeps no bytes, and does not look for the oldest format that holds the value. */
    public static long bytesOf(Object value) {
        var out = new Output(OutputStream.nullOutputStream(), 2 * Codec.FIRST_BUFFER_BYTES);
        DerivedCodecs.in(Formats.NEWEST).of(value.getClass()).write(out, value);
        return ofEncoded(out.total());
    }

    public static long ofEncoded(long bytes) {
        return HEAP_BYTES_PER_ENCODED * bytes;
    }
}
