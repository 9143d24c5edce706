package ringwatch.serve.api;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Qualifiers;
import ringwatch.base.input.States;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;

/** The fields of one JSON object. What is wrong with a field matters only if it is asked for, so unknown ones never do. */
final class JsonRow implements Fields {
    static final int MAX_BYTES = 1 << 20;

    private static final int MAX_STRINGS = 100;

    static final String AN_ARRAY = "an array";

    /** Of a nested field's path, so that long names cannot multiply a row's size. */
    private static final int MAX_PARENT_CHARS = 64;

    /** Beyond this no exponent gives a valid amount, and writing its zeros out could take gigabytes. */
    private static final int MAX_SCALE = 1000;

    /** It {@code isHollow} if it is an array or object with nothing in it. Only a short array of strings has {@code strings}. */
    private record Value(
            JsonToken token,
            String text,
            boolean isHollow,
            @Nullable List<String> strings) {
        boolean isLeaf() {
            return !isHollow && token != JsonToken.VALUE_NULL && token != JsonToken.START_OBJECT;
        }

        String plainText() {
            return token.isNumeric() ? withoutExponent(text) : text;
        }
    }

    private static final Value REPEATED = new Value(JsonToken.NOT_AVAILABLE, "", false, null);

    private final Map<String, Value> values = new HashMap<>();

    /** The fields of its objects, under paths such as {@code fee.currency}. */
    private Map<String, Value> nested = Map.of();

    private @Nullable States judgedFor;
    private Qualifiers judged = Qualifiers.NONE;

    /** Throws {@link BadInput} unless the bytes are exactly one object. The fields before the fault can still be read. */
    JsonRow read(byte[] bytes, int from, int to) {
        if (to - from > MAX_BYTES) {
            throw new BadInput("JSON: got " + (to - from) + " bytes, expected an object of at most 1 MiB");
        }
        try (var json = Json.parser(bytes, from, to)) {
            readObject(json);
            return this;
        } catch (StreamConstraintsException _) {
            throw new BadInput("JSON: nested over " + Json.MAX_DEPTH + " deep, or with an overlong number or name");
        } catch (JacksonException e) {
            var at =
                    e.getLocation() == null ? "" : " at byte " + e.getLocation().getByteOffset();
            throw new BadInput("JSON: malformed" + at + ": " + BadInput.shown(e.getOriginalMessage()));
        }
    }

    /** Whether the field is there at all, if only as null. */
    boolean has(String name) {
        return values.containsKey(name);
    }

    /** For settings, where a misspelt field would otherwise leave things as they are without a word. */
    void requireOnly(List<String> known) {
        values.keySet().stream()
                .filter(name -> !known.contains(name))
                .min(String::compareTo)
                .ifPresent(name -> {
                    throw unknownField(name, known);
                });
    }

    static BadInput unknownField(String name, List<String> known) {
        return new BadInput(BadInput.shown(name) + ": unknown field, expected " + String.join(", ", known));
    }

    /** The path and text of each field that has a value and is no object. */
    Stream<Map.Entry<String, String>> leaves() {
        return Stream.concat(values.entrySet().stream(), nested.entrySet().stream())
                .filter(field -> field.getValue().isLeaf())
                .map(field -> Map.entry(field.getKey(), field.getValue().plainText()));
    }

    /** A whole number serves as text. A fraction does only as an amount, where {@code 1.0} and {@code 1.00} are one. */
    @Override
    public @Nullable String get(String name) {
        var value = values.get(name);
        if (value == null) {
            return null;
        }
        return switch (value.token()) {
            case VALUE_NULL -> null;
            case VALUE_STRING, VALUE_NUMBER_INT -> value.text();
            case NOT_AVAILABLE -> throw new BadInput(name + ": came twice, expected it once");
            default -> {
                if (value.token().isNumeric() && name.equals("amount")) {
                    yield withoutExponent(value.text());
                } else if (value.token().isBoolean() && name.equals("remove")) {
                    yield value.text();
                }
                throw new BadInput(name + ": got " + value.text() + ", expected a string or a whole number");
            }
        };
    }

    @Nullable
    String decimal(String name) {
        var value = values.get(name);
        return value != null && value.token().isNumeric() ? withoutExponent(value.text()) : get(name);
    }

    @Override
    public Qualifiers qualifiers() {
        return Qualifiers.among(values.keySet());
    }

    @Override
    public Qualifiers qualifiers(States states) {
        if (states != judgedFor) {
            judged = Qualifiers.among(values.keySet(), this::textAt, states).andNested(nested.keySet(), this::textAt);
            judgedFor = states;
        }
        return judged;
    }

    private String textAt(String path) {
        return Objects.requireNonNull(valueAt(path)).text();
    }

    private @Nullable Value valueAt(String path) {
        var value = values.get(path);
        return value != null ? value : nested.get(path);
    }

    @Override
    public @Nullable String anyValue(String name) {
        var value = valueAt(name);
        return value == null || value.token() == JsonToken.VALUE_NULL || value.equals(REPEATED)
                ? get(name)
                : value.isHollow() ? null : value.text();
    }

    @Nullable
    Boolean bool(String name) {
        var value = values.get(name);
        var text = value != null && value.token().isBoolean() ? value.text() : get(name);
        return text == null ? null : EventParser.bool(name, text);
    }

    /** Empty if the field is absent or null. */
    List<String> strings(String name) {
        var value = values.get(name);
        if (value == null || value.token() == JsonToken.VALUE_NULL) {
            return List.of();
        } else if (value.strings() == null) {
            throw new BadInput(name + ": expected one array of up to " + MAX_STRINGS + " strings");
        }
        return List.copyOf(value.strings());
    }

    private void readObject(JsonParser json) {
        if (json.nextToken() != JsonToken.START_OBJECT) {
            throw new BadInput("JSON: expected an object. Send many as " + Reply.NDJSON + ", one on each line");
        }
        for (var name = json.nextName(); name != null; name = json.nextName()) {
            values.merge(name, readValue(json, name), (_, _) -> REPEATED);
        }
        if (json.nextToken() != null) {
            throw new BadInput("JSON: got more after the object. Send many as " + Reply.NDJSON + ", one on each line");
        }
    }

    private Value readValue(JsonParser json, String path) {
        var token = json.nextToken();
        return switch (token) {
            case START_OBJECT -> readNested(json, path.substring(0, Math.min(path.length(), MAX_PARENT_CHARS)));
            case START_ARRAY -> readArray(json);
            default -> new Value(token, json.getString(), false, null);
        };
    }

    private Value readNested(JsonParser json, String parent) {
        boolean isHollow = true;
        for (var name = json.nextName(); name != null; name = json.nextName()) {
            var path = parent + "." + name;
            var value = readValue(json, path);
            nested = nested.isEmpty() ? new HashMap<>() : nested;
            nested.put(path, value);
            isHollow = false;
        }
        return new Value(JsonToken.START_OBJECT, "an object", isHollow, null);
    }

    private static Value readArray(JsonParser json) {
        var strings = new ArrayList<String>();
        int items = 0;
        for (; !json.nextToken().isStructEnd(); items++) {
            if (json.currentToken() == JsonToken.VALUE_STRING && items < MAX_STRINGS) {
                strings.add(json.getString());
            }
            json.skipChildren();
        }
        return new Value(JsonToken.START_ARRAY, AN_ARRAY, items == 0, strings.size() == items ? strings : null);
    }

    private static String withoutExponent(String number) {
        try {
            var exact = new BigDecimal(number);
            return Math.abs((long) exact.scale()) <= MAX_SCALE ? exact.toPlainString() : number;
        } catch (NumberFormatException _) {
            return number;
        }
    }
}
