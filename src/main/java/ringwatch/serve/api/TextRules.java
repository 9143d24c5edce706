package ringwatch.serve.api;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;

/** The rules that are no numbers. A change gives such a rule whole, and null gives its default. */
enum TextRules {
    FIELD_NAMES(TextRule.NO_FIELD_NAMES.json(), FieldNames::checked),
    SUBMITTERS("[]", Submitters::checked),
    DUPLICATE_CODES("null", DuplicateCodes::checked),
    ACCOUNT_PATTERNS("{}", AccountPatterns::checked),
    BANKS_RESOLVE("[]", BanksResolve::checked);

    private final String preset;

    @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
    private final UnaryOperator<String> check;

    /** The check takes an array's or an object's JSON. It gives the JSON to save, or throws {@link BadInput}. */
    TextRules(String preset, UnaryOperator<String> check) {
        this.preset = preset;
        this.check = check;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Its JSON under these rules. */
    String in(Rules rules) {
        return rules.text(label()).map(TextRule::json).orElse(preset);
    }

    /** Those that a change sets. */
    static List<TextRule> givenIn(JsonRow change) {
        return Stream.of(values())
                .filter(rule -> change.has(rule.label()))
                .map(rule -> new TextRule(
                        rule.label(), change.json(rule.label()).map(rule.check).orElse(rule.preset)))
                .toList();
    }

    static Json.Members all(Rules rules) {
        return json ->
                Stream.of(values()).forEach(rule -> json.writeName(rule.label()).writeRawValue(rule.in(rules)));
    }

    static Json.Members setBy(Rules change) {
        return json ->
                change.texts().forEach(rule -> json.writeName(rule.name()).writeRawValue(rule.json()));
    }
}
