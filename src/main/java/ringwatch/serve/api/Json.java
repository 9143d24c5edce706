package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Streaming JSON, with no tree and no reflection in between. */
final class Json {
    static final int MAX_DEPTH = 64;

    private static final int USUAL_BYTES = 256;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .rootValueSeparator((String) null)
            .build();

    /** Writes what stands between the braces of an object. */
    @FunctionalInterface
    interface Members {
        void write(JsonGenerator json);
    }

    private Json() {}

    static JsonParser parser(byte[] bytes, int from, int to) {
        return FACTORY.createParser(ObjectReadContext.empty(), bytes, from, to - from);
    }

    static byte[] bytes(Consumer<JsonGenerator> writer) {
        var out = new ByteArrayOutputStream(USUAL_BYTES);
        try (var json = FACTORY.createGenerator(ObjectWriteContext.empty(), out)) {
            writer.accept(json);
        }
        return out.toByteArray();
    }

    static void line(JsonGenerator json, Members members) {
        object(json, members);
        json.writeRaw('\n');
    }

    static <T> void objects(JsonGenerator json, String name, Iterable<T> items, Function<T, Members> view) {
        json.writeArrayPropertyStart(name);
        items.forEach(item -> object(json, view.apply(item)));
        json.writeEndArray();
    }

    static <T> void strings(JsonGenerator json, String name, Iterable<T> items, Function<T, String> text) {
        json.writeArrayPropertyStart(name);
        items.forEach(item -> json.writeString(text.apply(item)));
        json.writeEndArray();
    }

    static void numbers(JsonGenerator json, String name, int[] numbers) {
        json.writeName(name).writeArray(numbers, 0, numbers.length);
    }

    static void object(JsonGenerator json, String name, Members members) {
        object(json.writeName(name), members);
    }

    private static void object(JsonGenerator json, Members members) {
        json.writeStartObject();
        members.write(json);
        json.writeEndObject();
    }

    /** The array or object at whose start the parser stands, as compact text. */
    static String copy(JsonParser parser) {
        return new String(bytes(json -> json.copyCurrentStructureExact(parser)), UTF_8);
    }
}
