package ringwatch.base.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Since;
import ringwatch.base.model.Unstored;

/** What a type's declaration says about its bytes in a format. */
final class Declared {
    private Declared() {}

    static int since(AnnotatedElement element) {
        var since = element.getAnnotation(Since.class);
        return since == null ? Formats.LAST_UNTAGGED : since.value();
    }

    static List<RecordComponent> components(Class<?> record, int format) {
        var stored = Arrays.stream(Objects.requireNonNull(record.getRecordComponents()))
                .filter(component -> !component.isAnnotationPresent(Unstored.class));
        return through(format, stored);
    }

    static List<Class<?>> kinds(Class<?> sealed, int format) {
        return through(format, leaves(sealed).distinct());
    }

    static List<Field> constants(Class<?> type, int format) {
        return through(format, Arrays.stream(type.getDeclaredFields()).filter(Field::isEnumConstant));
    }

    static boolean isOptional(RecordComponent component) {
        return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    /** What it reads as in a format that lacks it. */
    static @Nullable Object blank(RecordComponent component) {
        var type = component.getType();
        if (isOptional(component)) {
            return null;
        } else if (type.isPrimitive()) {
            return Array.get(Array.newInstance(type, 1), 0);
        } else if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), 0);
        } else if (type.isEnum()) {
            return Objects.requireNonNull(type.getEnumConstants())[0];
        } else if (type == String.class) {
            return "";
        } else if (type == List.class) {
            return List.of();
        }
        throw new IllegalArgumentException(component + " is missing from some bytes, so it must be @Nullable");
    }

    /** Takes an Object and gives one. */
    static MethodHandle getter(RecordComponent component) {
        try {
            return MethodHandles.privateLookupIn(component.getDeclaringRecord(), MethodHandles.lookup())
                    .unreflect(component.getAccessor())
                    .asType(MethodType.genericMethodType(1));
        } catch (IllegalAccessException e) {
            throw new IllegalArgumentException("No codec can read " + component, e);
        }
    }

    private static Stream<Class<?>> leaves(Class<?> type) {
        return type.isInterface()
                ? Arrays.stream(Objects.requireNonNull(type.getPermittedSubclasses()))
                        .flatMap(Declared::leaves)
                : Stream.of(type);
    }

    private static <E extends AnnotatedElement> List<E> through(int format, Stream<E> declared) {
        var all = declared.toList();
        int last = Formats.LAST_UNTAGGED;
        for (var element : all) {
            if (since(element) < last || since(element) > Formats.NEWEST) {
                throw new IllegalArgumentException(
                        element + " needs a @Since from " + last + " to " + Formats.NEWEST + " where it stands");
            }
            last = since(element);
        }
        return all.stream().filter(element -> since(element) <= format).toList();
    }
}
