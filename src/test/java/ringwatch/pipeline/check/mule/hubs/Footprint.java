package ringwatch.pipeline.check.mule.hubs;

import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/** The bytes of all that an object reaches, with compressed pointers. It cannot look into the JDK's classes. */
final class Footprint {
    private static final Map<Class<?>, Integer> BYTES_UNLESS_FOUR = Map.of(long.class, 8, boolean.class, 1);
    private static final int HEADER_BYTES = 12;

    private Footprint() {}

    static long of(Object root) throws IllegalAccessException {
        var seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var reached = new ArrayDeque<>(List.of(root));
        long bytes = 0;
        while (!reached.isEmpty()) {
            var next = reached.remove();
            if (seen.add(next)) {
                long own = next.getClass().isArray() ? elements(next, reached) : fields(next, reached);
                bytes += Math.ceilDiv(HEADER_BYTES + own, 8) * 8;
            }
        }
        return bytes;
    }

    private static long elements(Object array, Queue<Object> reached) {
        if (array instanceof Object[] objects) {
            Stream.of(objects).filter(Objects::nonNull).forEach(reached::add);
        }
        return Integer.BYTES + Array.getLength(array) * bytesOf(array.getClass().componentType());
    }

    private static long fields(Object object, Queue<Object> reached) throws IllegalAccessException {
        long bytes = 0;
        for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
            for (var field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    bytes += bytesOf(field.getType());
                    if (!field.getType().isPrimitive() && field.get(object) != null) {
                        reached.add(field.get(object));
                    }
                }
            }
        }
        return bytes;
    }

    private static long bytesOf(Class<?> type) {
        return BYTES_UNLESS_FOUR.getOrDefault(type, 4);
    }
}
