package ringwatch.base.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that stands for a kind of message or question between nodes, so that renaming or moving the type changes no
 * byte. A node does not start if two kinds share one. The hundreds follow the area: 0 the mesh, 1 the log, 2 ordering and
 * writing, 3 ingest, 4 trails, 5 mules, 6 inputs, 7 casework, 8 tools and 9 tests.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface WireId {
    int value();
}
