package ringwatch.serve.api;

import java.util.Currency;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.ReasonRulesJson;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.Event;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import tools.jackson.databind.node.ObjectNode;

/** Shows and changes the settings of the checks. */
record RuleRoutes(Service service, Changes changes, Currency currency) {

    void addTo(Routes routes) {
        routes.add("GET", "/v1/rules", Access.ANALYST, changes.showing(this::show));
        routes.add("POST", "/v1/rules", Access.ADMIN, Seen.reading(service, this::change));
    }

    private CompletionStage<Reply> show(Call call) {
        long at = CaseRoutes.number("at", call.query("at"), -1);
        long version = CaseRoutes.number("version", call.query("version"), at);
        if (version < 0) {
            return call.read(service.isExpiryPaused(), isPaused -> isPaused)
                    .thenCompose(isPaused -> call.read(
                            service.results().policy(),
                            policy -> Reply.ok(json -> {
                                view(policy).write(json);
                                Seen.at(policy.rules().version()).asMember(call).write(json);
                                if (isPaused) {
                                    json.writeBooleanProperty("expiry_paused", true);
                                }
                            })));
        }
        return call.read(service.results().policy(), Policy::rules)
                .thenCompose(inForce -> call.read(
                        service.casework().oversight().rules(version, version == at, inForce),
                        () -> new Problem(404, "version: no rules are on record as version " + version),
                        rules -> Reply.ok(view(rules))));
    }

    private CompletionStage<Reply> change(Call call, JsonRow row, Seen seen) {
        var numbers = parse(row, currency);
        var texts = TextRules.givenIn(row);
        var change = new Event.RulesChanged(numbers.values().with(texts), numbers.fields());
        return requireKnownBanks(service, call, change).thenCompose(_ -> saveIfSeen(call, seen, change));
    }

    /** A rule for a misspelt bank would silently apply to nobody. */
    static CompletionStage<Boolean> requireKnownBanks(Service service, Call call, Event.RulesChanged change) {
        var named = change.values().reasonRules().allBanks();
        if (named.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return call.read(service.banks(), known -> {
            named.forEach(bank -> NamedBanks.require("banks", bank.name(), known));
            return true;
        });
    }

    private CompletionStage<Reply> saveIfSeen(Call call, Seen seen, Event.RulesChanged change) {
        if (!seen.isStated()
                && change.fields().contains(Rules.Field.HOLD_FOR)
                        == change.fields().contains(Rules.Field.ON_EXPIRY)) {
            return save(call, seen, change, Rules.DEFAULT);
        }
        return call.read(service.results().policy(), Policy::rules).thenCompose(inForce -> {
            // A resend finds its own change.
            boolean isInForce = change.values().texts().isEmpty()
                    && inForce.with(change.values().reasonRules()).equals(inForce)
                    && change.fields().stream()
                            .allMatch(field ->
                                    inForce.get(field) == change.values().get(field));
            if (inForce.version() > seen.position() && !isInForce) {
                throw Changes.changedSince("the rules");
            }
            return save(call, seen, change, inForce);
        });
    }

    /** The change is saved even if the rules cannot be read back, and then its position is the whole answer. */
    private CompletionStage<Reply> save(Call call, Seen seen, Event.RulesChanged change, Rules others) {
        if (others.after(change, 0).hasHalfAnExpiry()) {
            throw new BadInput("hold_for, on_expiry: got one without the other, expected both or neither to be set");
        }
        return changes.save(
                call,
                seen,
                change,
                position -> call.after(
                        service.results().policy(),
                        read -> Reply.ok(json -> {
                            Views.position(position).write(json);
                            if (read instanceof Read.Found<Policy>(Policy policy)) {
                                view(policy).write(json);
                            }
                        })));
    }

    /** The fields that the change does not name have their defaults, but for those that begin off: see {@link Rules#after}. */
    static Event.RulesChanged parse(JsonRow row, Currency currency) {
        var fields =
                Rules.Field.ALL.stream().filter(field -> isGiven(row, field)).toList();
        var ofReasons = ReasonRulesJson.parse(
                name -> row.json(name).or(() -> Optional.of("{}").filter(_ -> row.has(name))), currency);
        var others = Rules.DEFAULT.completed(currency);
        return new Event.RulesChanged(
                Rules.of(
                                0,
                                field -> fields.contains(field)
                                        ? RuleValues.parse(field, text(row, field), currency)
                                        : others.get(field))
                        .with(ofReasons),
                fields);
    }

    /** Null is a value of a window or an amount. Of a duration it is refused, since its sender would mean "no limit". */
    private static boolean isGiven(JsonRow row, Rules.Field field) {
        return (RuleValues.takesNull(field.unit()) || field.unit() == Rules.Unit.DURATION)
                ? row.has(field.label())
                : text(row, field) != null;
    }

    private static @Nullable String text(JsonRow row, Rules.Field field) {
        return switch (field.unit()) {
            case SWITCH -> Objects.toString(row.bool(field.label()), null);
            case AMOUNT -> row.decimal(field.label());
            case WINDOW, DURATION, LEGS, TRANSFERS, POLICY, DEADLINE, RESOLUTION -> row.get(field.label());
        };
    }

    private Json.Members view(Policy policy) {
        return json -> {
            var rules = policy.rules();
            var isSaved = rules.text(TextRule.FIELD_NAMES).isPresent();
            view(isSaved ? rules : rules.with(List.of(service.fieldNames()))).write(json);
            Json.strings(json, "high_risk_countries", policy.highRiskCountries(), country -> country);
        };
    }

    private Json.Members view(Rules rules) {
        return json -> {
            json.writeNumberProperty("version", rules.version());
            inForce(rules, Rules.Field.ALL, currency).write(json);
            TextRules.all(rules).write(json);
        };
    }

    /** Some fields, and what each reason does. */
    static Json.Members inForce(Rules rules, List<Rules.Field> fields, Currency currency) {
        return settings(rules, fields, ReasonRulesJson.inForce(rules.reasonRules(), currency), currency);
    }

    /** Those that a change sets, but for its {@link TextRules}. */
    static Json.Members settings(Rules change, List<Rules.Field> fields, Currency currency) {
        return settings(change, fields, ReasonRulesJson.setBy(change.reasonRules(), currency), currency);
    }

    private static Json.Members settings(
            Rules stored, List<Rules.Field> fields, ObjectNode ofReasons, Currency currency) {
        var rules = stored.completed(currency);
        return json -> {
            ofReasons.forEachEntry((name, value) -> json.writeName(name).writeRawValue(value.toString()));
            for (var field : fields) {
                json.writeName(field.label());
                switch (RuleValues.shown(field, rules, currency)) {
                    case null -> json.writeNull();
                    case Long number -> json.writeNumber(number);
                    case Boolean truth -> json.writeBoolean(truth);
                    case Object text -> json.writeString(text.toString());
                }
            }
        };
    }
}
