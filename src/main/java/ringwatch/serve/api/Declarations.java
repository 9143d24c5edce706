package ringwatch.serve.api;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.TextRule;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The rule {@code field_names} as it applies to one kind of row, ready for look-ups. */
final class Declarations {
    /** Of the calls for which no names can be declared. */
    static final Declarations NONE = new Declarations();

    private static final int MAX_VALUES_SHOWN = 12;

    /** The kinds of row that can have further names. */
    enum Scope {
        TRANSFER(Schema.TRANSFER),
        OUTCOME(Schema.OUTCOME);

        @SuppressWarnings("ImmutableEnumChecker") // A schema never changes.
        final Schema schema;

        /** A name behind it is declared for this kind alone, and that takes the place of the plain name's declaration. */
        final String prefix = name().toLowerCase(Locale.ROOT) + ":";

        Scope(Schema schema) {
            this.schema = schema;
        }

        ParsedRule<Declarations> declarations() {
            return new ParsedRule<>(json -> new Declarations(json, this));
        }
    }

    /**
     * What a name, or one of its values, stands for.
     *
     * @param field null if it is harmless
     * @param value the field's, or null for the one that came
     */
    record Meaning(@Nullable String field, @Nullable String value) {
        static Meaning of(JsonNode declared) {
            var parts = declared.isNull() ? new String[0] : declared.asString().split("=", 2);
            return new Meaning(parts.length > 0 ? parts[0] : null, parts.length > 1 ? parts[1] : null);
        }

        boolean fits(Scope scope) {
            return field == null || scope.schema.has(field);
        }
    }

    private final Map<String, Meaning> ofAnyValue = new HashMap<>();

    /** The values are in lower case. */
    private final Map<String, Map<String, Meaning>> byValue = new HashMap<>();

    /** The objects in which a field is declared, as {@code creditor} is by {@code creditor.country}. */
    private final Set<String> parents = new HashSet<>();

    private Declarations() {}

    /** Takes what {@link FieldNames} has checked. */
    Declarations(String json, Scope scope) {
        var names = JsonMapper.shared().readTree(json);
        names.forEachEntry((name, declared) -> {
            if (name.startsWith(scope.prefix)) {
                declare(name.substring(scope.prefix.length()), declared, scope);
            } else if (!name.contains(":") && !names.has(scope.prefix + name)) {
                declare(name, declared, scope);
            }
        });
    }

    /** What stands for a field that this kind of row lacks is refused here, as that field is. */
    private void declare(String name, JsonNode declared, Scope scope) {
        declared.forEachEntry((value, meaning) -> {
            if (Meaning.of(meaning).fits(scope)) {
                byValue.computeIfAbsent(name, _ -> new LinkedHashMap<>())
                        .put(value.toLowerCase(Locale.ROOT), Meaning.of(meaning));
            }
        });
        if (!declared.isObject() && Meaning.of(declared).fits(scope)) {
            ofAnyValue.put(name, Meaning.of(declared));
        }
        for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
            parents.add(name.substring(0, dot));
        }
    }

    boolean has(String path) {
        return ofAnyValue.containsKey(path) || byValue.containsKey(path);
    }

    boolean hasFieldsIn(String path) {
        return parents.contains(path);
    }

    /** Whatever it holds. */
    boolean isHarmless(String path) {
        var meaning = ofAnyValue.get(path);
        return meaning != null && meaning.field == null;
    }

    /** The field for which this is simply another name. */
    Optional<String> fieldOf(String path) {
        return Optional.ofNullable(ofAnyValue.get(path)).map(Meaning::field);
    }

    /** For a name that it {@link #has}. Throws {@link BadInput} if only other values are declared. */
    Meaning meaningOf(String path, String value) {
        var values = byValue.get(path);
        if (values == null) {
            return Objects.requireNonNull(ofAnyValue.get(path));
        }
        var meaning = values.get(value.strip().toLowerCase(Locale.ROOT));
        if (meaning == null) {
            var some = values.keySet().stream().limit(MAX_VALUES_SHOWN).collect(Collectors.joining(", "));
            throw new BadInput(
                    path, value, "a value that the rule " + TextRule.FIELD_NAMES + " lists, such as " + some);
        }
        return meaning;
    }
}
