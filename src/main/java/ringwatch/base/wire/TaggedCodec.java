package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a value of any format, and writes each in the oldest format that holds it. So its bytes follow from the value alone:
 * all copies agree whichever release wrote them, and a component costs nothing while it is blank.
 *
 * @param layouts of each format, from {@link Formats#LAST_UNTAGGED} on
 * @param untagged the first of them, which nearly all values have. Here the JIT finds it without a look-up
 * @param need null if the type has never grown
 * @param limit the newest format that it writes
 */
record TaggedCodec<T>(
        String what,
        List<Codec<T>> layouts,
        Codec<T> untagged,
        @Nullable Need need,
        int limit) implements Codec<T> {
    private static final ClassValue<Codec<?>> KNOWN = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            return derive(type);
        }
    };

    @SuppressWarnings("unchecked") // Each codec is filed under the type that it was derived from.
    static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) KNOWN.get(type);
    }

    private static <T> Codec<T> derive(Class<T> type) {
        var layouts = IntStream.rangeClosed(Formats.LAST_UNTAGGED, Formats.NEWEST)
                .mapToObj(format -> DerivedCodecs.in(format).<T>of(type))
                .toList();
        return new TaggedCodec<>(
                "A record of the kind " + type.getSimpleName(),
                layouts,
                layouts.getFirst(),
                Need.of(type),
                Formats.NEWEST);
    }

    @Override
    public Codec<T> upTo(int format) {
        return format == limit ? this : new TaggedCodec<>(what, layouts, untagged, need, format);
    }

    @Override
    public void write(Output out, T value) {
        int format = need == null ? Formats.LAST_UNTAGGED : Math.min(need.formatOf(value), limit);
        if (format == Formats.LAST_UNTAGGED) {
            untagged.write(out, value);
        } else {
            FormatTag.write(out, format);
            layout(format).write(out, value);
        }
    }

    @Override
    public T read(Input in) {
        int format = FormatTag.pass(in);
        return format == Formats.LAST_UNTAGGED
                ? untagged.read(in)
                : layout(Formats.requireKnown(format, what)).read(in);
    }

    private Codec<T> layout(int format) {
        return layouts.get(format - Formats.LAST_UNTAGGED);
    }
}
