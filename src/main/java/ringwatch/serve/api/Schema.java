package ringwatch.serve.api;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Invariant;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The fields and parameters that a call knows. They are those that {@code openapi.json} lists for it, so a call cannot take one that is not
 * described, and a route that is not described cannot be added.
 */
final class Schema {
    static final String METADATA = "metadata";
    static final int UNKNOWN = -1;

    private static final Map<String, Schema> BY_CALL = readDescription();

    static final Schema TRANSFER = of("POST", "/v1/transfers");
    static final Schema OUTCOME = of("POST", "/v1/outcomes");

    private final List<String> fields;
    private final Map<String, Integer> slots = new HashMap<>();
    private final boolean takesBody;
    private final QueryNames query;

    private Schema(List<String> fields, boolean takesBody, QueryNames query) {
        this.query = query;
        this.fields = fields;
        this.takesBody = takesBody;
        fields.forEach(field -> slots.put(field.intern(), slots.size()));
    }

    static Schema of(String method, String template) {
        var call = method.toLowerCase(Locale.ROOT) + " " + template;
        Invariant.check(BY_CALL.containsKey(call), "openapi.json describes " + call);
        return Objects.requireNonNull(BY_CALL.get(call));
    }

    /** Without {@link #METADATA}. */
    List<String> fields() {
        return fields;
    }

    /** The field's place among {@link #fields}, or {@link #UNKNOWN}. */
    int slotOf(String name) {
        var slot = slots.get(name);
        return slot == null ? UNKNOWN : slot;
    }

    boolean has(String name) {
        return slots.containsKey(name);
    }

    /** Of any type. */
    boolean takesBody() {
        return takesBody;
    }

    QueryNames query() {
        return query;
    }

    BadInput refusalOf(List<String> unknown, String advice) {
        var names = String.join(", ", unknown);
        var expected = fields.isEmpty() ? "none" : String.join(", ", fields);
        return new BadInput(names + (unknown.size() > 1 ? ": unknown fields" : ": unknown field") + ", expected "
                + expected + ". Your own data can go into " + METADATA + advice);
    }

    private static Map<String, Schema> readDescription() {
        try (var file = Schema.class.getResourceAsStream("openapi.json")) {
            var root = JsonMapper.shared().readTree(file);
            var schemas = new HashMap<String, Schema>();
            for (var path : root.required("paths").properties()) {
                for (var call : path.getValue().properties()) {
                    var body = resolved(root, call.getValue().path("requestBody"));
                    var fields = fieldsOf(root, body.at("/content/application~1json/schema"))
                            .filter(field -> !field.equals(METADATA))
                            .distinct();
                    var parameters =
                            call.getValue().path("parameters").valueStream().map(it -> resolved(root, it));
                    var schema = new Schema(fields.toList(), body.isObject(), QueryNames.of(parameters.toList()));
                    schemas.put(call.getKey() + " " + path.getKey(), schema);
                }
            }
            return Map.copyOf(schemas);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<String> fieldsOf(JsonNode root, JsonNode given) {
        var schema = resolved(root, given);
        return Stream.concat(
                schema.path("allOf").valueStream().flatMap(part -> fieldsOf(root, part)),
                schema.path("properties")
                        .propertyStream()
                        .filter(field -> !field.getValue().has("readOnly"))
                        .map(Map.Entry::getKey));
    }

    private static JsonNode resolved(JsonNode root, JsonNode node) {
        return node.has("$ref") ? root.requiredAt(node.get("$ref").asString().substring(1)) : node;
    }
}
