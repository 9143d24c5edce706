package ringwatch.base.wire;

/** Estimates what a value takes of the heap, so that a bound holds however large its items are. */
public final class Weight {
    /** Short names and small numbers take up to twice this as objects, and long texts less. */
    private static final int HEAP_BYTES_PER_ENCODED = 3;

    private Weight() {}

    /** Of anything that has a {@link Codec}. */
    @SuppressWarnings("unchecked") // It is the value's own class.
    public static long bytesOf(Object value) {
        return (long) HEAP_BYTES_PER_ENCODED
                * Codec.of((Class<Object>) value.getClass()).encode(value).length;
    }
}
