package ringwatch.base.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format that brought a record's component, a kind of a sealed interface, or an enum's constant. Each comes after all
 * of earlier formats. In bytes of an earlier format a component is blank: null if it is {@code @Nullable}, and otherwise
 * 0, false, an enum's first constant, or an empty text, array or list.
 */
@java.lang.annotation.Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
    int value();
}
