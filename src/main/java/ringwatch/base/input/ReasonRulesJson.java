package ringwatch.base.input;

import static ringwatch.base.model.ReasonRules.ACTIONS;
import static ringwatch.base.model.ReasonRules.BANKS;
import static ringwatch.base.model.ReasonRules.MIN_AMOUNTS;

import java.util.Comparator;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Reason;
import ringwatch.base.model.ReasonRules;
import ringwatch.base.model.ReasonRules.Bank;
import ringwatch.base.model.ReasonRules.Does;
import ringwatch.base.model.ReasonRules.Floor;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The rules {@code actions}, {@code min_amounts} and {@code banks}, as users write them and are shown them. Inside them, null is absent. */
public final class ReasonRulesJson {

    /** Each check that is still owed takes the rules into a checkpoint. */
    private static final int MAX_BANKS = 500;

    private static final int MAX_EXPONENT = 30;

    private static final JsonMapper EXACT = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private ReasonRulesJson() {}

    /** Takes the JSON of each rule by its name, if that is given. */
    public static ReasonRules parse(Function<String, Optional<String>> given, Currency currency) {
        Function<String, Optional<JsonNode>> tree = name -> given.apply(name).map(json -> read(name, json));
        return new ReasonRules(
                tree.apply(ACTIONS).map(json -> actions(ACTIONS, json)).orElse(List.of()),
                tree.apply(MIN_AMOUNTS)
                        .map(json -> floors(MIN_AMOUNTS, json, currency))
                        .orElse(null),
                tree.apply(BANKS).map(json -> banks(json, currency)).orElse(null));
    }

    /** All three, with every reason's action. */
    public static ObjectNode inForce(ReasonRules rules, Currency currency) {
        var actions = Reason.CHECKED.stream().map(reason -> new Does(reason, rules.effectOf(reason)));
        return setBy(new ReasonRules(actions.toList(), rules.allMinAmounts(), rules.allBanks()), currency);
    }

    /** Only what it has. */
    public static ObjectNode setBy(ReasonRules change, Currency currency) {
        var json = EXACT.createObjectNode();
        if (!change.actions().isEmpty()) {
            var actions = json.putObject(ACTIONS);
            change.actions()
                    .forEach(does ->
                            actions.put(does.reason().label(), does.effect().label()));
        }
        if (change.minAmounts() != null) {
            var floors = json.putObject(MIN_AMOUNTS);
            change.minAmounts()
                    .forEach(
                            floor -> floors.put(floor.reason().label(), Amounts.format(floor.amountMinor(), currency)));
        }
        if (change.banks() != null) {
            var banks = json.putObject(BANKS);
            for (var bank : change.banks()) {
                var floors = bank.minAmounts().isEmpty() ? null : bank.minAmounts();
                banks.set(bank.name(), setBy(new ReasonRules(bank.actions(), floors, null), currency));
            }
        }
        return json;
    }

    private static JsonNode read(String name, String json) {
        try {
            return EXACT.readTree(json);
        } catch (JacksonException _) {
            throw new BadInput(name, json, "an object that has no name twice");
        }
    }

    private static List<Does> actions(String field, JsonNode json) {
        return byReason(field, json, (reason, value) -> {
            var allowed = Stream.of(Effect.values())
                    .filter(effect -> effect != Effect.OFF || reason.canBeOff())
                    .toList();
            return new Does(
                    reason, oneOf(field + "." + reason.label(), textOf(value), allowed.reversed(), Effect::label));
        });
    }

    private static List<Floor> floors(String field, JsonNode json, Currency currency) {
        return byReason(
                field,
                json,
                (reason, value) ->
                        new Floor(reason, RuleValues.amount(field + "." + reason.label(), textOf(value), currency)));
    }

    private static List<Bank> banks(JsonNode json, Currency currency) {
        if (json.size() > MAX_BANKS) {
            throw new BadInput(BANKS, json.size() + " banks", "at most " + MAX_BANKS);
        }
        return members(BANKS, json)
                .map(bank -> bank(Names.tokenName(BANKS, bank.getKey()), bank.getValue(), currency))
                .sorted(Comparator.comparing(Bank::name))
                .toList();
    }

    private static Bank bank(String name, JsonNode json, Currency currency) {
        var field = BANKS + "." + name;
        members(field, json)
                .forEach(member -> oneOf(field, member.getKey(), List.of(ACTIONS, MIN_AMOUNTS), text -> text));
        return new Bank(
                name,
                actions(field + "." + ACTIONS, json.path(ACTIONS)),
                floors(field + "." + MIN_AMOUNTS, json.path(MIN_AMOUNTS), currency));
    }

    private static <T> List<T> byReason(String field, JsonNode json, BiFunction<Reason, JsonNode, T> parser) {
        return members(field, json)
                .map(member ->
                        Map.entry(oneOf(field, member.getKey(), Reason.CHECKED, Reason::label), member.getValue()))
                .sorted(Map.Entry.comparingByKey())
                .map(member -> parser.apply(member.getKey(), member.getValue()))
                .toList();
    }

    private static Stream<Map.Entry<String, JsonNode>> members(String field, JsonNode json) {
        if (!json.isObject() && !json.isNull() && !json.isMissingNode()) {
            throw new BadInput(field, json.toString(), "an object");
        }
        return json.propertyStream().filter(member -> !member.getValue().isNull());
    }

    private static <T> T oneOf(String field, String given, List<T> choices, Function<T, String> label) {
        return choices.stream()
                .filter(choice -> label.apply(choice).equals(given))
                .findFirst()
                .orElseThrow(() -> new BadInput(
                        field, given, "one of " + choices.stream().map(label).collect(Collectors.joining(", "))));
    }

    private static String textOf(JsonNode value) {
        if (value.isNumber() && Math.abs((long) value.decimalValue().scale()) <= MAX_EXPONENT) {
            return value.decimalValue().toPlainString();
        }
        return value.isString() ? value.asString() : value.toString();
    }
}
