package ringwatch.tools.backtest;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.model.Reason;
import ringwatch.tools.backtest.Causes.Cause;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What a backtest found, with its {@code top} accounts and identifiers, as a table or as JSON. */
record Report(Selection selection, Tally tally, int top) {
    private static final String ROW = "%-40s %18s %18s";

    List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add(format(
                "Judged %,d transfers: those at %s positions from %d to %d.",
                tally.transfers(),
                selection.isWhole() ? "all" : format("a sample of %,d", selection.size()),
                selection.from(),
                selection.to()));
        lines.add("Each sees only the transfers, flags and high-risk countries that were saved before it.");
        section(
                lines,
                "Rules",
                tally.rules(Side.IN_FORCE).propertyNames().stream()
                        .map(field -> row(field, side -> setting(side, field))));
        section(lines, "Decisions", Tally.DECISIONS.stream().map(this::rateRow));
        section(lines, "Reasons", Tally.REASONS.stream().map(this::rateRow));
        section(lines, "Alerts by account", tally.accounts.top(top).stream().map(Report::causeRow));
        section(
                lines,
                "Alerts by identifier",
                tally.identifiers.top(top).stream().map(Report::causeRow));
        if (Stream.of(Side.values()).anyMatch(side -> tally.count(side, Tally.UNFINISHED) > 0)) {
            lines.add("");
            lines.add("An unfinished transfer's search was given up twice. It may have more reasons than are counted.");
        }
        return lines;
    }

    ObjectNode json() {
        var json = JsonNodeFactory.instance
                .objectNode()
                .put("from", selection.from())
                .put("to", selection.to())
                .put("positions", selection.size())
                .put("transfers", tally.transfers());
        for (var side : Side.values()) {
            var part = json.putObject(side.field).set("rules", tally.rules(side));
            putRates(part.putObject("decisions"), side, Tally.DECISIONS);
            putRates(part.putObject("reasons"), side, Tally.REASONS);
        }
        putCauses(json.putArray("accounts"), tally.accounts);
        putCauses(json.putArray("identifiers"), tally.identifiers);
        return json;
    }

    private void putRates(ObjectNode json, Side side, List<String> labels) {
        labels.forEach(label ->
                json.putObject(label).put("count", tally.count(side, label)).put("rate", rate(side, label)));
    }

    private void putCauses(ArrayNode json, Causes causes) {
        for (var cause : causes.top(top)) {
            var item = json.addObject().put("name", cause.name);
            for (var side : Side.values()) {
                var alerts = item.putObject(side.field);
                Stream.of(Reason.values())
                        .filter(reason -> cause.alerts(side, reason) > 0)
                        .forEach(reason -> alerts.put(reason.label(), cause.alerts(side, reason)));
            }
        }
    }

    private String setting(Side side, String field) {
        var value = tally.rules(side).required(field);
        return value.isNull() ? "none" : value.asString();
    }

    private double rate(Side side, String label) {
        return (double) tally.count(side, label) / tally.transfers();
    }

    private String rateRow(String label) {
        return row(label, side -> format("%,d %7.2f%%", tally.count(side, label), 100 * rate(side, label)));
    }

    private static String causeRow(Cause cause) {
        Function<Reason, Long> alerts =
                reason -> cause.alerts(Side.IN_FORCE, reason) + cause.alerts(Side.TRIED, reason);
        var reasons = Stream.of(Reason.values())
                .filter(reason -> alerts.apply(reason) > 0)
                .sorted(Comparator.comparing(alerts).reversed())
                .map(Reason::label)
                .collect(joining(", "));
        return row(cause.name, side -> format("%,d", cause.alerts(side))) + "   " + reasons;
    }

    private static void section(List<String> lines, String title, Stream<String> rows) {
        var all = rows.toList();
        if (!all.isEmpty()) {
            lines.add("");
            lines.add(format(ROW, title, "in force", "tried"));
            lines.addAll(all);
        }
    }

    private static String row(String label, Function<Side, String> cell) {
        return format(ROW, "  " + label, cell.apply(Side.IN_FORCE), cell.apply(Side.TRIED));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
