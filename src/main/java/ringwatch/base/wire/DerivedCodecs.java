package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import ringwatch.base.model.Shared;

/** Works out a type's layout in one format from its declaration, once. */
final class DerivedCodecs {
    private static final Codec<Long> LONG = codec(VarLongs::write, VarLongs::read);
    private static final Codec<Integer> INT = codec((out, n) -> out.writeVarInt(n, true), in -> in.readVarInt(true));
    private static final Codec<Boolean> BOOLEAN = codec(Output::writeBoolean, Input::readBoolean);
    private static final Map<Class<?>, Codec<?>> PLAIN = Map.of(
            long.class, LONG,
            Long.class, LONG,
            int.class, INT,
            Integer.class, INT,
            boolean.class, BOOLEAN,
            Boolean.class, BOOLEAN,
            String.class, DerivedCodecs.<String>codec(Output::writeString, Input::readString),
            byte[].class,
                    DerivedCodecs.<byte[]>codec(
                            (out, a) -> sized(out, a.length).writeBytes(a), in -> in.readBytes(size(in))),
            int[].class,
                    DerivedCodecs.<int[]>codec(
                            (out, a) -> sized(out, a.length).writeInts(a, 0, a.length), in -> in.readInts(size(in))),
            long[].class,
                    DerivedCodecs.<long[]>codec(
                            (out, a) -> sized(out, a.length).writeLongs(a, 0, a.length), in -> in.readLongs(size(in))));

    private static final List<DerivedCodecs> OF_FORMATS = IntStream.rangeClosed(Formats.LAST_UNTAGGED, Formats.NEWEST)
            .mapToObj(DerivedCodecs::new)
            .toList();

    private final int format;
    private final ClassValue<Codec<?>> known = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            return derive(type);
        }
    };

    private DerivedCodecs(int format) {
        this.format = format;
    }

    static DerivedCodecs in(int format) {
        return OF_FORMATS.get(format - Formats.LAST_UNTAGGED);
    }

    @SuppressWarnings("unchecked") // Each codec is filed under the type that it was derived from.
    <T> Codec<T> of(Class<?> type) {
        return (Codec<T>) known.get(type);
    }

    Codec<Object> of(AnnotatedType type) {
        if (type instanceof AnnotatedParameterizedType list) {
            return listOf(of(list.getAnnotatedActualTypeArguments()[0]));
        }
        return of((Class<?>) type.getType());
    }

    private Codec<?> derive(Class<?> type) {
        var plain = PLAIN.get(type);
        if (plain != null) {
            return plain;
        } else if (type.isRecord()) {
            var record = RecordCodec.of(type, Declared.components(type, format), this);
            return type.isAnnotationPresent(Shared.class) ? sharing(record) : record;
        } else if (type.isEnum()) {
            return constantOf(type);
        } else if (type.isSealed()) {
            return oneOf(Declared.kinds(type, format));
        }
        throw new IllegalArgumentException("No codec can be derived for " + type);
    }

    private static Codec<Object> sharing(Codec<Object> record) {
        var last = new AtomicReference<>(new Object());
        return codec(record::write, in -> {
            var read = record.read(in);
            return last.updateAndGet(known -> read.equals(known) ? known : read);
        });
    }

    private Codec<Object> constantOf(Class<?> type) {
        Object[] constants = Arrays.copyOf(
                Objects.requireNonNull(type.getEnumConstants()),
                Declared.constants(type, format).size());
        return codec(
                (out, value) -> {
                    int number = ((Enum<?>) value).ordinal();
                    requireHeld(number < constants.length, value);
                    out.writeByte(number);
                },
                in -> constants[in.readByte()]);
    }

    private void requireHeld(boolean isHeld, Object what) {
        if (!isHeld) {
            throw new IllegalStateException("Format " + format + " has no " + what);
        }
    }

    private Codec<Object> oneOf(List<Class<?>> kinds) {
        List<Codec<Object>> codecs = kinds.stream().map(this::<Object>of).toList();
        return codec(
                (out, value) -> {
                    int kind = kinds.indexOf(value.getClass());
                    requireHeld(kind >= 0, value.getClass());
                    out.writeByte(kind);
                    codecs.get(kind).write(out, value);
                },
                in -> codecs.get(in.readByte()).read(in));
    }

    private static Codec<Object> listOf(Codec<Object> items) {
        return codec(
                (out, value) -> {
                    // All lists pass here, so each call on one has to look up its class.
                    var list = ((List<?>) value).toArray();
                    sized(out, list.length);
                    for (var item : list) {
                        items.write(out, item);
                    }
                },
                in -> {
                    var list = new Object[size(in)];
                    for (int i = 0; i < list.length; i++) {
                        list[i] = items.read(in);
                    }
                    return List.of(list);
                });
    }

    private static Output sized(Output out, int size) {
        out.writeVarInt(size, true);
        return out;
    }

    /** Every item takes a byte or more, so damaged bytes cannot ask for more memory than their own size suggests. */
    private static int size(Input in) {
        int size = in.readVarInt(true);
        Objects.checkFromIndexSize(in.position(), size, in.limit());
        return size;
    }

    private static <T> Codec<T> codec(BiConsumer<Output, T> writer, Function<Input, T> reader) {
        return new Pair<>(writer, reader);
    }

    /** Every derived codec but a record's is one, and a record's calls the two directly. */
    record Pair<T>(BiConsumer<Output, T> writer, Function<Input, T> reader) implements Codec<T> {
        @Override
        public void write(Output out, T value) {
            writer.accept(out, value);
        }

        @Override
        public T read(Input in) {
            return reader.apply(in);
        }
    }
}
