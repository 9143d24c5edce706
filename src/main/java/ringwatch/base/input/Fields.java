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
}
