package ringwatch.cluster.mesh;

import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

public final class Statuses {
    private Statuses() {}

    /** Of a node with no problem, and nothing else to say. */
    public static NodeStatus ready(int id) {
        return with(Map.of("id", id));
    }

    public static NodeStatus holding(int id, long writtenIndex, int... wholeShards) {
        return with(Map.of("id", id, "writtenIndex", writtenIndex, "wholeShards", wholeShards));
    }

    public static NodeStatus reading(int id, int newestFormat) {
        return with(Map.of("id", id, "version", "v" + newestFormat, "newestFormat", newestFormat));
    }

    private static NodeStatus with(Map<String, Object> given) {
        var values = Arrays.stream(NodeStatus.class.getRecordComponents())
                .map(component -> given.getOrDefault(component.getName(), nothing(component)))
                .toArray();
        try {
            var types = Arrays.stream(NodeStatus.class.getRecordComponents()).map(RecordComponent::getType);
            return NodeStatus.class
                    .getConstructor(types.toArray(Class<?>[]::new))
                    .newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("A status has a canonical constructor", e);
        }
    }

    private static Object nothing(RecordComponent component) {
        var type = component.getType();
        if (type.isPrimitive()) {
            return Array.get(Array.newInstance(type, 1), 0);
        } else if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), 0);
        }
        return type == String.class ? "" : List.of();
    }
}
