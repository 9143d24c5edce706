package ringwatch.serve.api;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The fields of one JSON object. There is no way to read one without the {@link Schema} of its call. */
final class JsonRow implements Fields {
    static final int MAX_BYTES = 1 << 20;

    private static final int MAX_STRINGS = 100;

    private final Schema schema;
    private final Declarations declared;
    private final @Nullable JsonValue[] own;
    private @Nullable FurtherFields further;
    private boolean isWhole;

    JsonRow(Schema schema, Declarations declared) {
        this.schema = schema;
        this.declared = declared;
        own = new JsonValue[schema.fields().size()];
    }

    /**
     * Throws {@link BadInput} unless the bytes are exactly one object, all of whose fields are known or declared. What was read
     * until then can still be asked for.
     */
    JsonRow read(byte[] bytes, int from, int to) {
        if (to - from > MAX_BYTES) {
            throw new BadInput("JSON: got " + (to - from) + " bytes, expected an object of at most 1 MiB");
        }
        try (var json = Json.parser(bytes, from, to)) {
            readObject(json);
        } catch (StreamConstraintsException _) {
            throw new BadInput("JSON: nested over " + Json.MAX_DEPTH + " deep, or with an overlong number or name");
        } catch (JacksonException e) {
            var at =
                    e.getLocation() == null ? "" : " at byte " + e.getLocation().getByteOffset();
            throw new BadInput("JSON: malformed" + at + ": " + BadInput.shown(e.getOriginalMessage()));
        }
        isWhole = true;
        if (further != null) {
            further.requireSound(own);
        }
        return this;
    }

    /** Whether it was one object, if perhaps with fields that are refused. */
    boolean isWhole() {
        return isWhole;
    }

    /** Null if it has only its call's own. */
    @Nullable
    FurtherFields further() {
        return further;
    }

    /** The row as it would be without its further fields. */
    Fields ownFields() {
        return name -> textOf(name, ownValue(name));
    }

    /** The same refusal, but it also has the name under which its field came. */
    BadInput asSent(BadInput refusal) {
        var message = String.valueOf(refusal.getMessage());
        var field = message.substring(0, Math.max(0, message.indexOf(':')));
        var given = givenFor(field);
        return given == null ? refusal : new BadInput(given.name() + ", as " + message);
    }

    /** Whether the field is there at all, if only as null. */
    boolean has(String name) {
        return valueOf(name) != null;
    }

    /** A whole number serves as text. A fraction does only as an amount, where {@code 1.0} and {@code 1.00} are one. */
    @Override
    public @Nullable String get(String name) {
        return textOf(name, valueOf(name));
    }

    @Nullable
    String decimal(String name) {
        var value = valueOf(name);
        return value != null && value.token().isNumeric() ? value.withoutExponent() : get(name);
    }

    @Nullable
    Boolean bool(String name) {
        var value = valueOf(name);
        var text = value != null && value.token().isBoolean() ? value.text() : get(name);
        return text == null ? null : EventParser.bool(name, text);
    }

    /** The JSON of a field that is an array or an object. Empty if it is absent or null. */
    Optional<String> json(String name) {
        var value = valueOf(name);
        if (value == null || value.isNull()) {
            return Optional.empty();
        } else if (!value.token().isStructStart()) {
            throw new BadInput(name, String.valueOf(get(name)), "an array or an object");
        }
        return Optional.of(value.text());
    }

    /** Empty if the field is absent or null. */
    List<String> strings(String name) {
        var array = JsonMapper.shared().readTree(json(name).orElse("[]"));
        if (!array.isArray()
                || array.size() > MAX_STRINGS
                || !array.valueStream().allMatch(JsonNode::isString)) {
            throw new BadInput(name + ": expected one array of up to " + MAX_STRINGS + " strings");
        }
        return array.valueStream().map(JsonNode::asString).toList();
    }

    private static @Nullable String textOf(String name, @Nullable JsonValue value) {
        if (value == null) {
            return null;
        }
        return switch (value.token()) {
            case VALUE_NULL -> null;
            case VALUE_STRING, VALUE_NUMBER_INT -> value.text();
            case NOT_AVAILABLE -> throw new BadInput(name + ": came twice, expected it once");
            default -> {
                if (value.token().isNumeric() && name.equals("amount")) {
                    yield value.withoutExponent();
                } else if (value.token().isBoolean() && name.equals("remove")) {
                    yield value.text();
                }
                throw new BadInput(name + ": got " + value.shown() + ", expected a string or a whole number");
            }
        };
    }

    private @Nullable JsonValue valueOf(String name) {
        var given = givenFor(name);
        return given == null ? ownValue(name) : given.value();
    }

    /** Null unless the field has its value from another name. */
    private FurtherFields.@Nullable Given givenFor(String name) {
        var given = further == null ? null : further.givenFor(name);
        var value = given == null ? null : ownValue(name);
        return value == null || value.statesNothing() ? given : null;
    }

    private @Nullable JsonValue ownValue(String name) {
        int slot = schema.slotOf(name);
        return slot == Schema.UNKNOWN ? null : own[slot];
    }

    private void readObject(JsonParser json) {
        if (json.nextToken() != JsonToken.START_OBJECT) {
            throw new BadInput("JSON: expected an object. Send many as " + Reply.NDJSON + ", one on each line");
        }
        for (var name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            int slot = schema.slotOf(name);
            if (slot != Schema.UNKNOWN) {
                var value = JsonValue.read(json);
                own[slot] = own[slot] == null ? value : JsonValue.REPEATED;
            } else if (name.equals(Schema.METADATA)) {
                json.skipChildren();
            } else {
                further = further == null ? new FurtherFields(schema, declared) : further;
                further.read(json, name);
            }
        }
        if (json.nextToken() != null) {
            throw new BadInput("JSON: got more after the object. Send many as " + Reply.NDJSON + ", one on each line");
        }
    }
}
