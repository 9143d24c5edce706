package ringwatch.base.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the oldest format that holds a value. It looks only at the parts whose types have grown. */
interface Need {
    int formatOf(Object value);

    /** Null if no format has added to the type, or to any in it. */
    static @Nullable Need of(Type type) {
        if (type instanceof ParameterizedType list) {
            var ofItem = of(list.getActualTypeArguments()[0]);
            return ofItem == null ? null : value -> highest((List<?>) value, ofItem);
        }
        var plain = (Class<?>) type;
        if (plain.isRecord()) {
            return Declared.components(plain, Formats.NEWEST).stream()
                    .map(Need::ofComponent)
                    .filter(Objects::nonNull)
                    .reduce((a, b) -> value -> Math.max(a.formatOf(value), b.formatOf(value)))
                    .orElse(null);
        } else if (plain.isEnum()) {
            return ofConstants(plain);
        }
        return plain.isSealed() ? ofKinds(plain) : null;
    }

    private static int highest(List<?> items, Need ofItem) {
        int format = Formats.LAST_UNTAGGED;
        for (var each = items.iterator(); format < Formats.NEWEST && each.hasNext(); ) {
            format = Math.max(format, ofItem.formatOf(each.next()));
        }
        return format;
    }

    /** It takes the whole record. */
    private static @Nullable Need ofComponent(RecordComponent component) {
        int since = Declared.since(component);
        var present = atLeast(since, of(component.getGenericType()));
        if (present == null) {
            return null;
        }
        var blank = since > Formats.LAST_UNTAGGED ? Declared.blank(component) : null;
        var getter = Declared.getter(component);
        return record -> {
            try {
                var value = (Object) getter.invokeExact(record);
                return Objects.deepEquals(blank, value) ? Formats.LAST_UNTAGGED : present.formatOf(value);
            } catch (Throwable e) {
                throw RecordCodec.unchecked(e);
            }
        };
    }

    @SuppressWarnings("EnumOrdinal") // The order of stored constants is fixed.
    private static @Nullable Need ofConstants(Class<?> type) {
        int[] since = Declared.constants(type, Formats.NEWEST).stream()
                .mapToInt(Declared::since)
                .toArray();
        return since[since.length - 1] == Formats.LAST_UNTAGGED ? null : value -> since[((Enum<?>) value).ordinal()];
    }

    private static @Nullable Need ofKinds(Class<?> sealed) {
        var grown = new IdentityHashMap<Class<?>, Need>();
        for (var kind : Declared.kinds(sealed, Formats.NEWEST)) {
            var need = atLeast(Declared.since(kind), of(kind));
            if (need != null) {
                grown.put(kind, need);
            }
        }
        Need ofOthers = _ -> Formats.LAST_UNTAGGED;
        return grown.isEmpty()
                ? null
                : value -> grown.getOrDefault(value.getClass(), ofOthers).formatOf(value);
    }

    private static @Nullable Need atLeast(int since, @Nullable Need within) {
        if (since == Formats.LAST_UNTAGGED) {
            return within;
        }
        return within == null ? _ -> since : value -> Math.max(since, within.formatOf(value));
    }
}
