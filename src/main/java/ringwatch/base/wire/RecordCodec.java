package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A record as its components, one after another. Writing and reading are each one composed method handle, which the
 * JIT compiles like hand-written code. Nested codecs are part of it.
 *
 * @param writer takes (Output, Object)
 * @param reader takes (Input) and gives Object
 */
record RecordCodec(MethodHandle writer, MethodHandle reader) implements Codec<Object> {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

    /** The components that are not among the {@code stored} read as blank. */
    static RecordCodec of(Class<?> type, List<RecordComponent> stored, DerivedCodecs codecs) {
        var names = stored.stream().map(RecordComponent::getName).toList();
        RecordComponent[] components = Objects.requireNonNull(type.getRecordComponents());
        try {
            var access = MethodHandles.privateLookupIn(type, LOOKUP);
            var types = Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            var write = MethodHandles.empty(MethodType.methodType(void.class, Output.class, Object.class));
            var read = access.findConstructor(type, MethodType.methodType(void.class, types));
            read = MethodHandles.dropArguments(read, types.length, Input.class);
            // Each fold runs before those made earlier, so the last component is folded first.
            for (int i = components.length - 1; i >= 0; i--) {
                if (!names.contains(components[i].getName())) {
                    read = MethodHandles.foldArguments(
                            read, i, MethodHandles.constant(types[i], Declared.blank(components[i])));
                    continue;
                }
                var field = Field.of(codecs.of(components[i].getAnnotatedType()), components[i]);
                var held = field.reader.type().returnType();
                var getter =
                        access.unreflect(components[i].getAccessor()).asType(MethodType.methodType(held, Object.class));
                write = MethodHandles.foldArguments(write, MethodHandles.filterArguments(field.writer, 1, getter));
                read = MethodHandles.foldArguments(
                        read, i, field.reader.asType(MethodType.methodType(types[i], Input.class)));
            }
            return new RecordCodec(write, read.asType(MethodType.methodType(Object.class, Input.class)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("No codec can be derived for " + type, e);
        }
    }

    @Override
    public void write(Output out, Object value) {
        try {
            writer.invokeExact(out, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    @Override
    public Object read(Input in) {
        try {
            return (Object) reader.invokeExact(in);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException runtime ? runtime : new IllegalStateException(thrown);
    }

    /**
     * One component's part of the two handles. It has no method of its own: the JIT would compile that once for all types, and then
     * look up the codec at each call.
     */
    record Field(MethodHandle writer, MethodHandle reader) {
        private static final MethodType WRITES = MethodType.methodType(void.class, Output.class, Object.class);
        private static final MethodType READS = MethodType.methodType(Object.class, Input.class);

        static Field of(Codec<Object> codec, RecordComponent component) throws ReflectiveOperationException {
            if (component.getType() == long.class) {
                return new Field(
                        LOOKUP.findStatic(VarLongs.class, "write", WRITES.changeParameterType(1, long.class)),
                        LOOKUP.findStatic(VarLongs.class, "read", READS.changeReturnType(long.class)));
            }
            var present = bare(codec);
            var notNull = LOOKUP.findStatic(Objects.class, "requireNonNull", MethodType.genericMethodType(1));
            var field = new Field(
                    MethodHandles.filterArguments(present.writer, 1, notNull),
                    MethodHandles.filterReturnValue(present.reader, notNull));
            return Declared.isOptional(component) ? field.optional() : field;
        }

        private static Field bare(Codec<Object> codec) throws ReflectiveOperationException {
            if (codec instanceof RecordCodec(var writer, var reader)) {
                return new Field(writer, reader);
            }
            var pair = (DerivedCodecs.Pair<Object>) codec;
            var accept = LOOKUP.findVirtual(BiConsumer.class, "accept", WRITES.erase());
            var apply = LOOKUP.findVirtual(Function.class, "apply", READS.erase());
            return new Field(
                    accept.bindTo(pair.writer()).asType(WRITES),
                    apply.bindTo(pair.reader()).asType(READS));
        }

        /** A flag goes first, and nothing follows it for null. */
        private Field optional() throws ReflectiveOperationException {
            var flag = LOOKUP.findStatic(Field.class, "writeFlag", WRITES.changeReturnType(boolean.class));
            var isSet = LOOKUP.findVirtual(Input.class, "readBoolean", MethodType.methodType(boolean.class));
            return new Field(
                    MethodHandles.guardWithTest(flag, writer, MethodHandles.empty(WRITES)),
                    MethodHandles.guardWithTest(isSet, reader, MethodHandles.empty(READS)));
        }

        static boolean writeFlag(Output out, @Nullable Object value) {
            out.writeBoolean(value != null);
            return value != null;
        }
    }
}
