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
import org.jspecify.annotations.Nullable;

/**
 * A record as its components, one after another. Writing and reading are each one composed method handle, which the
 * JIT compiles like hand-written code. It trusts a record's fields not to change, and so compiles nested codecs in place.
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
                var field = new Field(codecs.of(components[i].getAnnotatedType()), Declared.isOptional(components[i]));
                var held = types[i] == long.class ? long.class : Object.class;
                var getter =
                        access.unreflect(components[i].getAccessor()).asType(MethodType.methodType(held, Object.class));
                var put = step(field, "write", held, MethodType.methodType(void.class, Output.class, held));
                var get = step(field, "read", held, MethodType.methodType(held, Input.class));
                write = MethodHandles.foldArguments(write, MethodHandles.filterArguments(put, 1, getter));
                read = MethodHandles.foldArguments(read, i, get.asType(MethodType.methodType(types[i], Input.class)));
            }
            return new RecordCodec(write, read.asType(MethodType.methodType(Object.class, Input.class)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("No codec can be derived for " + type, e);
        }
    }

    /** Most components are longs, which would be boxed wherever the JIT gives up inlining. */
    private static MethodHandle step(Field field, String name, Class<?> held, MethodType type)
            throws ReflectiveOperationException {
        return held == long.class ? LOOKUP.findStatic(VarLongs.class, name, type) : LOOKUP.bind(field, name, type);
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

    record Field(Codec<Object> codec, boolean optional) {
        void write(Output out, @Nullable Object value) {
            if (optional) {
                out.writeBoolean(value != null);
            }
            if (!optional || value != null) {
                codec.write(out, Objects.requireNonNull(value));
            }
        }

        @Nullable
        Object read(Input in) {
            return !optional || in.readBoolean() ? Objects.requireNonNull(codec.read(in)) : null;
        }
    }
}
