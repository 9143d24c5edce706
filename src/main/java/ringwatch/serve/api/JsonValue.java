package ringwatch.serve.api;

import java.math.BigDecimal;
import java.util.Set;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One field's value. The text of an array or an object is its JSON. */
record JsonValue(JsonToken token, String text) {
    static final JsonValue REPEATED = new JsonValue(JsonToken.NOT_AVAILABLE, "");

    /** Beyond this no exponent gives a valid amount, and writing its zeros out could take gigabytes. */
    private static final int MAX_SCALE = 1000;

    private static final Set<String> EXACT = Set.of("id", "transfer", "resend_key", "pacs008");

    static JsonValue of(String text) {
        return new JsonValue(JsonToken.VALUE_STRING, text);
    }

    /** Takes the value at whose first token the parser stands. */
    static JsonValue read(JsonParser json) {
        var token = json.currentToken();
        return new JsonValue(token, token.isStructStart() ? Json.copy(json) : json.getString());
    }

    boolean isNull() {
        return token == JsonToken.VALUE_NULL;
    }

    /** As {@code null}, {@code ""}, {@code \N} and {@code []} do. */
    boolean statesNothing() {
        return isNull()
                || (token.isStructStart()
                        ? text.length() == 2
                        : !equals(REPEATED)
                                && (text.isBlank() || (NonValues.isMark(text) && !NonValues.isBroken(text))));
    }

    /** Whether both are one value of this field. */
    boolean agreesWith(JsonValue other, String field) {
        if (field.equals("amount")) {
            try {
                return new BigDecimal(text).compareTo(new BigDecimal(other.text)) == 0;
            } catch (NumberFormatException _) {
                return text.equals(other.text);
            }
        }
        return EXACT.contains(field) ? text.equals(other.text) : text.strip().equalsIgnoreCase(other.text.strip());
    }

    String withoutExponent() {
        try {
            var exact = new BigDecimal(text);
            return Math.abs((long) exact.scale()) <= MAX_SCALE ? exact.toPlainString() : text;
        } catch (NumberFormatException _) {
            return text;
        }
    }

    String shown() {
        return switch (token) {
            case START_ARRAY -> "an array";
            case START_OBJECT -> "an object";
            default -> BadInput.shown(text);
        };
    }
}
