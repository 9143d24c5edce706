package ringwatch.serve.api;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Qualifier;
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

    /** Digits, with any marks between them, and any sign or code of a currency beside them. */
    private static final Pattern NUMBER =
            Pattern.compile("(\\p{L}{3} ?|[\\p{Sc} +-]*+)\\d[\\d.,' ]*+(\\p{L}{3}|\\p{Sc})?");

    /** Beyond this no exponent gives a valid amount, and writing its zeros out could take gigabytes. */
    private static final int MAX_SCALE = 1000;

    /** It {@code isHollow} if it is an array or object with nothing in it. Only a short array of strings has {@code strings}. */
    private record Value(
            JsonToken token,
            String text,
            boolean isHollow,
            @Nullable List<String> strings) {}

    private static final Value REPEATED = new Value(JsonToken.NOT_AVAILABLE, "", false, null);

    private final Map<String, Value> values = new HashMap<>();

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
        refuseUnknown(known, _ -> true);
    }

    /** Refuses each unknown field that has a value, but for the row's currency and state, which the parser judges. */
    void requireValuesOnlyIn(List<String> known) {
        var judged = qualifiers().all().stream()
                .filter(field -> field.kind() == Qualifier.Kind.CURRENCY || field.kind() == Qualifier.Kind.STATE)
                .map(Qualifier::name);
        refuseUnknown(Stream.concat(known.stream(), judged).toList(), value -> value.token() != JsonToken.VALUE_NULL);
    }

    /** Refuses each unknown field that is a number or could hold one, whatever its name. */
    void requireNumbersOnlyIn(List<String> known) {
        refuseUnknown(
                known,
                value -> !value.isHollow()
                        && (!value.token().isScalarValue()
                                || value.token().isNumeric()
                                || NUMBER.matcher(value.text()).matches()));
    }

    private void refuseUnknown(List<String> known, Predicate<Value> matters) {
        values.keySet().stream()
                .filter(name -> !known.contains(name) && matters.test(values.get(name)))
                .sorted()
                .findFirst()
                .ifPresent(name -> {
                    throw new BadInput(BadInput.shown(name) + ": unknown field, expected " + String.join(", ", known));
                });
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
        return Qualifiers.among(
                values.keySet(),
                name -> Objects.requireNonNull(values.get(name)).text(),
                states);
    }

    @Override
    public @Nullable String anyValue(String name) {
        var value = values.get(name);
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
            var token = json.nextToken();
            var value =
                    token.isStructStart() ? readContent(json, token) : new Value(token, json.getString(), false, null);
            values.merge(name, value, (_, _) -> REPEATED);
        }
        if (json.nextToken() != null) {
            throw new BadInput("JSON: got more after the object. Send many as " + Reply.NDJSON + ", one on each line");
        }
    }

    /** Reads to the end of an array or object. */
    private static Value readContent(JsonParser json, JsonToken start) {
        var strings = new ArrayList<String>();
        int items = 0;
        for (; !json.nextToken().isStructEnd(); items++) {
            if (json.currentToken() == JsonToken.VALUE_STRING && items < MAX_STRINGS) {
                strings.add(json.getString());
            }
            json.skipChildren();
        }
        return start == JsonToken.START_ARRAY
                ? new Value(start, "an array", items == 0, strings.size() == items ? strings : null)
                : new Value(start, "an object", items == 0, null);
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
