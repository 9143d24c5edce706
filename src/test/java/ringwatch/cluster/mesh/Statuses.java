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

    private static NodeStatus with(Map<String, Object> given) {
        var values = Arrays.stream(NodeStatus.class.getRecordComponents())
                .map(component -> given.getOrDefault(component.getName(), nothing(component)))
                .toArray();
        try {
            return (NodeStatus) NodeStatus.class.getConstructors()[0].newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("A status has only its canonical constructor", e);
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
