package ringwatch.base.input;

import org.jspecify.annotations.Nullable;

/** One row of input, in any format. */
@FunctionalInterface
public interface Fields {
    /** The text under a column's name. Null and the empty text both mean that there is none. */
    @Nullable
    String get(String name);

    /** The same row, but for one field. */
    default Fields with(String field, @Nullable String text) {
        return name -> name.equals(field) ? text : get(name);
    }

    /** The row's other columns or fields that change its meaning. */
    default Qualifiers qualifiers() {
        return Qualifiers.NONE;
    }

    /** Also those that only their values show, in a row of this sort. */
    default Qualifiers qualifiers(States states) {
        return qualifiers();
    }

    /** A qualifier's value as text, whatever its type. */
    default @Nullable String anyValue(String name) {
        return get(name);
    }
}
