package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;

/** Writes and reads one type. Safe to share between threads. */
public interface Codec<T> {
    int FIRST_BUFFER_BYTES = 128;

    void write(Output out, T value);

    T read(Input in);

    /**
     * The codec of a record, enum or sealed interface. Components may be those too, or {@code long}, {@code int},
     * {@code boolean}, their boxes, {@code String}, {@code byte[]}, {@code int[]}, {@code long[]} or a {@code List}, and
     * may be {@code @Nullable}. Components go in their declared order and kinds by their declared number, with no names.
     * Those marked {@link ringwatch.base.model.Since} are only in the bytes of that format and later ones.
     */
    static <T> Codec<T> of(Class<T> type) {
        return TaggedCodec.of(type);
    }

    /** One that writes no later format than this. It leaves out later components, and throws at a later kind or constant. */
    default Codec<T> upTo(int format) {
        return this;
    }

    default byte[] encode(T value) {
        return Encoder.encode(value, this::write);
    }

    default T decode(byte[] bytes) {
        return read(new Input(bytes));
    }
}
