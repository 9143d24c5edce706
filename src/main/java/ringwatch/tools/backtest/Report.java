package ringwatch.tools.backtest;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import ringwatch.base.model.Reason;
import ringwatch.tools.backtest.Causes.Cause;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What a backtest found, with its {@code top} accounts and identifiers, as a table or as JSON. */
record Report(Selection selection, Tally tally, int top) {
    private static final String ROW = "%-40s %18s %18s";
    private static final String NONE = "none";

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
                Stream.of(Side.values())
                        .flatMap(side -> settings(side).keySet().stream())
                        .distinct()
                        .map(field -> row(field, side -> settings(side).getOrDefault(field, NONE))));
        section(lines, "Decisions", Tally.DECISIONS.stream().map(this::rateRow));
        section(lines, "Reasons", Tally.REASONS.stream().map(this::rateRow));
        section(
                lines,
                "Watched reasons",
                Tally.REASONS.stream()
                        .filter(reason ->
                                Stream.of(Side.values()).anyMatch(side -> tally.count(side, Tally.watched(reason)) > 0))
                        .map(reason -> row(
                                reason, side -> share(tally.count(side, Tally.watched(reason)), tally.transfers()))));
        section(
                lines,
                "Weak reasons",
                Tally.REASONS.stream()
                        .map(reason ->
                                row(reason, side -> share(tally.count(side, Tally.weak(reason)), tally.transfers()))));
        section(
                lines,
                format("Of %,d payers and payees", tally.busy.accounts()),
                BusyAccounts.MEASURES.stream()
                        .map(measure ->
                                row(measure, side -> share(tally.busy.count(side, measure), tally.busy.accounts()))));
        section(
                lines,
                "Strong alerts by account",
                tally.accounts.top(top).stream().map(Report::causeRow));
        section(
                lines,
                "Strong alerts by identifier",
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
                .put("transfers", tally.transfers())
                .put("payers_and_payees", tally.busy.accounts());
        for (var side : Side.values()) {
            var part = json.putObject(side.field).set("rules", tally.rules(side));
            putRates(
                    part.putObject("decisions"), Tally.DECISIONS, label -> tally.count(side, label), tally.transfers());
            putRates(part.putObject("reasons"), Tally.REASONS, label -> tally.count(side, label), tally.transfers());
            putRates(
                    part.putObject("weak_reasons"),
                    Tally.REASONS,
                    label -> tally.count(side, Tally.weak(label)),
                    tally.transfers());
            putRates(
                    part.putObject("watched_reasons"),
                    Tally.REASONS,
                    label -> tally.count(side, Tally.watched(label)),
                    tally.transfers());
            putRates(part, BusyAccounts.MEASURES, label -> tally.busy.count(side, label), tally.busy.accounts());
        }
        putCauses(json.putArray("accounts"), tally.accounts);
        putCauses(json.putArray("identifiers"), tally.identifiers);
        return json;
    }

    private static void putRates(ObjectNode json, List<String> labels, ToLongFunction<String> counts, long whole) {
        for (var label : labels) {
            long count = counts.applyAsLong(label);
            json.putObject(label).put("count", count).put("rate", (double) count / whole);
        }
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

    /** Each value by its path, such as {@code actions.ring}. */
    private Map<String, String> settings(Side side) {
        var all = new LinkedHashMap<String, String>();
        tally.rules(side).forEachEntry((name, value) -> addSettings(name, value, all));
        return all;
    }

    private static void addSettings(String path, JsonNode value, Map<String, String> into) {
        if (value.isObject()) {
            value.forEachEntry((name, inner) -> addSettings(path + "." + name, inner, into));
        } else {
            into.put(path, value.isNull() ? NONE : value.asString());
        }
    }

    static String share(long count, long whole) {
        return format("%,d %7.2f%%", count, 100.0 * count / whole);
    }

    private String rateRow(String label) {
        return row(label, side -> share(tally.count(side, label), tally.transfers()));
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
    static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
