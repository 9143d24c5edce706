package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Holds replies to the OpenAPI file: their status, their type, and their fields with none to spare. */
final class Description {
    static final JsonNode FILE = Caller.JSON.readTree(ApiServer.class.getResourceAsStream("openapi.json"));

    private static final SchemaRegistry REGISTRY =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

    private Description() {}

    static void check(String method, String path, Caller.Got got) {
        if (method.equals("HEAD")) {
            assertThat(got.body()).isEmpty();
            return;
        }
        var operation = FILE.get("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .map(entry -> entry.getValue().path(method.toLowerCase(Locale.ROOT)))
                .findFirst();
        if (operation.isEmpty() || operation.get().isMissingNode()) {
            assertThat(got.status()).isIn(404, 405);
            return;
        }
        var response = operation.get().at("/responses/" + got.status());
        if (response.has("$ref")) {
            response = FILE.at(response.get("$ref").asString().substring(1));
        }
        var type = got.header("content-type").split(";", 2)[0];
        var schema = response.path("content").path(type).path("schema");
        assertThat(schema.isObject())
                .as("%s %s may answer %s as %s", method, path, got, type)
                .isTrue();
        if (type.endsWith("json")) {
            var compiled = SCHEMAS.computeIfAbsent(schema, Description::compile);
            got.lines(type)
                    .forEach(json ->
                            assertThat(compiled.validate(json)).as("%s", json).isEmpty());
        }
    }

    private static Schema compile(JsonNode schema) {
        var whole = (ObjectNode) schema.deepCopy();
        whole.putObject("$defs").setAll((ObjectNode) FILE.at("/components/schemas"));
        var text = whole.toString()
                .replace("#/components/schemas/", "#/$defs/")
                .replace("\"properties\":{", "\"additionalProperties\":false,\"properties\":{");
        return REGISTRY.getSchema(text);
    }
}
