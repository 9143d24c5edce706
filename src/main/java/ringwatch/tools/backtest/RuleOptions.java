package ringwatch.tools.backtest;

import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.ReasonRules;
import ringwatch.base.model.Rules;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** An option for each of the rules. The nodes judge the values, as they do those of a real change. */
final class RuleOptions implements IModelTransformer {
    private static final String NONE = "none";

    /** The rules that are objects, each with an example. */
    private static final Map<String, String> TABLES = new TreeMap<>(Map.of(
            ReasonRules.ACTIONS, "{\"ring\":\"watch\"}",
            ReasonRules.MIN_AMOUNTS, "{\"near_mule\":250}",
            ReasonRules.BANKS, "{\"north\":{\"actions\":{\"ring\":\"review\"}}}"));

    @Override
    public CommandSpec transform(CommandSpec command) {
        for (var field : Rules.Field.OF_CHECKS) {
            var unit = field.unit();
            var values = RuleValues.expected(unit) + (RuleValues.takesNull(unit) ? ", or " + NONE : "");
            var option = OptionSpec.builder(name(field.label()))
                    .type(String.class)
                    .paramLabel("VALUE")
                    .description(field.meaning() + ": " + values + ".");
            if (unit == Rules.Unit.SWITCH) {
                option.arity("0..1").fallbackValue("true");
            }
            command.addOption(option.build());
        }
        TABLES.forEach((name, example) -> command.addOption(OptionSpec.builder(name(name))
                .type(JsonNode.class)
                .converters(JsonMapper.shared()::readTree)
                .paramLabel("JSON")
                .description("The rule " + name + ", such as '" + example + "'.")
                .build()));
        return command;
    }

    /** As {@code POST /v1/rules} would take it: what is not given stays as it is in force. */
    static ObjectNode change(CommandSpec command) {
        var change = JsonNodeFactory.instance.objectNode();
        for (var field : Rules.Field.OF_CHECKS) {
            String value = command.findOption(name(field.label())).getValue();
            if (value != null) {
                change.put(field.label(), value.equals(NONE) && RuleValues.takesNull(field.unit()) ? null : value);
            }
        }
        for (var name : TABLES.keySet()) {
            JsonNode value = command.findOption(name(name)).getValue();
            if (value != null) {
                change.set(name, value);
            }
        }
        return change;
    }

    private static String name(String rule) {
        return "--" + rule.replace('_', '-');
    }
}
