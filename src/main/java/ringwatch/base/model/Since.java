package ringwatch.base.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format that brought a component of a stored or sent record. Such components come last. In bytes of an earlier
 * format they read as null if they are {@code @Nullable}, and otherwise as 0, false, an enum's first constant, or an
 * empty text, array or list.
 */
@java.lang.annotation.Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    int value();
}
