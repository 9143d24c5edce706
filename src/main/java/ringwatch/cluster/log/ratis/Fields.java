package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reaches the parts of Ratis to which it offers no way in. */
final class Fields {
    private Fields() {}

    static void set(Object owner, String name, Object value) {
        try {
            field(owner, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw moved(name, e);
        }
    }

    static Object get(Object owner, String name) {
        return find(owner, name).orElseThrow();
    }

    static Optional<Object> find(Object owner, String name) {
        try {
            return Optional.ofNullable(field(owner, name).get(owner));
        } catch (ReflectiveOperationException e) {
            throw moved(name, e);
        }
    }

    static Object call(Object owner, String name, @Nullable Object... arguments) throws IOException {
        try {
            var method = Arrays.stream(owner.getClass().getDeclaredMethods())
                    .filter(each -> each.getName().equals(name) && each.getParameterCount() == arguments.length)
                    .findFirst()
                    .orElseThrow(NoSuchMethodException::new);
            method.setAccessible(true);
            return method.invoke(owner, arguments);
        } catch (InvocationTargetException e) {
            if (e.getTargetException() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw new IOException(e.getTargetException());
        } catch (ReflectiveOperationException e) {
            throw moved(name, e);
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static LinkageError moved(String name, ReflectiveOperationException cause) {
        return new LinkageError("This version of Ratis keeps its " + name + " elsewhere", cause);
    }
}
