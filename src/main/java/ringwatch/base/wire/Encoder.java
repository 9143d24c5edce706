package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Output;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes through a buffer that each thread keeps, so that the only garbage is the result. */
public final class Encoder {
    /** A buffer that has grown beyond this is not kept. */
    private static final int MOST_KEPT_BYTES = 256 << 10;

    private static final ThreadLocal<Encoder> OWN = ThreadLocal.withInitial(Encoder::new);

    /** Null while it is in use, since a writer may encode something else on its way. */
    private @Nullable Output idle;

    private Encoder() {}

    /** The bytes that {@code writer} makes of a value. It must not keep the buffer. */
    public static <T> byte[] encode(T value, BiConsumer<Output, T> writer) {
        var encoder = OWN.get();
        var out = encoder.idle == null ? new Output(Codec.FIRST_BUFFER_BYTES, -1) : encoder.idle;
        encoder.idle = null;
        out.reset();
        writer.accept(out, value);
        encoder.idle = out.getBuffer().length <= MOST_KEPT_BYTES ? out : null;
        return out.toBytes();
    }
}
