package ringwatch.serve.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.TextRule;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** What one row has under names that are not its call's. Each is declared, or refuses the row. */
final class FurtherFields {
    /** These bound what a row keeps, however many fields it has. */
    private static final int MAX_UNKNOWN = 16;

    private static final int MAX_TEXTS = 64;
    private static final int MAX_TEXT_CHARS = 64;

    /** Without one of these a row means something else, such as all the money. So a blank is judged as under the field's own name. */
    private static final Set<String> NEVER_DROPPED = Set.of("amount", "time", "currency");

    /** A known field's value, and the name that it came under. */
    record Given(String name, JsonValue value) {}

    private final Schema schema;
    private final Declarations declared;
    private final Map<String, Given> byField = new HashMap<>();

    /** These count only where no other name gives the field. */
    private final Map<String, Given> blanks = new HashMap<>();

    private final List<String> unknown = new ArrayList<>();
    private final List<String> texts = new ArrayList<>();
    private @Nullable BadInput fault;

    FurtherFields(Schema schema, Declarations declared) {
        this.schema = schema;
        this.declared = declared;
    }

    /** Takes the value at whose first token the parser stands. */
    void read(JsonParser json, String name) {
        if (json.currentToken().isScalarValue()
                && texts.size() < MAX_TEXTS
                && json.getStringLength() <= MAX_TEXT_CHARS) {
            texts.add(json.getString());
        }
        read(json, name, false);
    }

    /** What is declared of a field in an object outranks what is declared of the object. */
    private void read(JsonParser json, String path, boolean isInHarmless) {
        boolean isHarmless = declared.has(path) ? declared.isHarmless(path) : isInHarmless;
        if (json.currentToken() == JsonToken.START_OBJECT && declared.hasFieldsIn(path)) {
            for (var name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                read(json, path + "." + name, isHarmless);
            }
        } else if (declared.has(path) && !isHarmless) {
            take(path, JsonValue.read(json));
        } else {
            // In the place of an object whose fields are declared, anything but null could hold what they mean.
            boolean isSound = declared.hasFieldsIn(path) ? json.currentToken() == JsonToken.VALUE_NULL : isHarmless;
            if (!isSound && unknown.size() < MAX_UNKNOWN && !unknown.contains(BadInput.shown(path))) {
                unknown.add(BadInput.shown(path));
            }
            json.skipChildren();
        }
    }

    private void take(String path, JsonValue value) {
        if (value.statesNothing()) {
            if (!value.isNull()) {
                declared.fieldOf(path)
                        .filter(NEVER_DROPPED::contains)
                        .ifPresent(field -> blanks.putIfAbsent(field, new Given(path, value)));
            }
            return;
        }
        try {
            var meaning = declared.meaningOf(path, value.text());
            if (meaning.field() != null) {
                var given = new Given(path, meaning.value() == null ? value : JsonValue.of(meaning.value()));
                var earlier = byField.putIfAbsent(meaning.field(), given);
                if (earlier != null) {
                    requireAgreement(meaning.field(), earlier, given);
                }
            }
        } catch (BadInput e) {
            fault = fault == null ? e : fault;
        }
    }

    @Nullable
    Given givenFor(String field) {
        return byField.getOrDefault(field, blanks.get(field));
    }

    /** The short values of the outermost fields, whatever their names. */
    List<String> texts() {
        return texts;
    }

    /** Throws {@link BadInput} unless each is declared, and agrees with the row's own. Those are in the order of the schema. */
    void requireSound(@Nullable JsonValue[] own) {
        if (!unknown.isEmpty()) {
            throw schema.refusalOf(
                    unknown,
                    declared.equals(Declarations.NONE)
                            ? ""
                            : ", or an admin can declare further names in the rule " + TextRule.FIELD_NAMES);
        } else if (fault != null) {
            throw fault;
        }
        byField.forEach((field, given) -> {
            var value = own[schema.slotOf(field)];
            if (value != null && !value.statesNothing() && !value.equals(JsonValue.REPEATED)) {
                requireAgreement(field, new Given(field, value), given);
            }
        });
    }

    private static void requireAgreement(String field, Given first, Given second) {
        if (!first.value.agreesWith(second.value, field)) {
            throw new BadInput(
                    second.name,
                    second.value.text(),
                    "the same %s as \"%s\", which %s gives".formatted(field, first.value.shown(), first.name));
        }
    }
}
