package ringwatch.tools.backtest;

import static ringwatch.tools.backtest.Report.format;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * How much of the known fraud each set of rules stops.
 *
 * @param notJudged how many of the file's transfers are unknown, or have left the graph
 * @param alone by field, what each tried setting does without the others
 */
record FraudReport(Tally tally, long notJudged, SequencedMap<String, Tally> alone) {
    private static final String ROW = "%-32s %16s %18s %10s %10s";

    List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add("");
        lines.add(format(
                "Known fraud: %,d transfers of %s in all.%s",
                tally.transfers(),
                tally.amount().toPlainString(),
                notJudged == 0 ? "" : format(" Not judged, as unknown or no longer in the graph: %,d.", notJudged)));
        lines.add(format(ROW, "Rules", "stopped", "amount stopped", "only weak", Tally.UNFINISHED));
        lines.add(row("in force", tally, Side.IN_FORCE));
        lines.add(row("tried", tally, Side.TRIED));
        alone.forEach((field, single) -> lines.add(row(field + " alone", single, Side.TRIED)));
        return lines;
    }

    ObjectNode json() {
        var json = JsonNodeFactory.instance
                .objectNode()
                .put("transfers", tally.transfers())
                .put("amount", tally.amount().toPlainString())
                .put("not_judged", notJudged);
        for (var side : Side.values()) {
            put(json.putObject(side.field), tally, side);
        }
        var fields = json.putObject("alone");
        alone.forEach((field, single) -> put(fields.putObject(field), single, Side.TRIED));
        return json;
    }

    private static String row(String label, Tally tally, Side side) {
        return format(
                ROW,
                "  " + label,
                Report.share(tally.count(side, Tally.STOPPED), tally.transfers()),
                tally.amountStopped(side).toPlainString(),
                format("%,d", tally.count(side, Tally.ONLY_WEAK)),
                format("%,d", tally.count(side, Tally.UNFINISHED)));
    }

    private static void put(ObjectNode json, Tally tally, Side side) {
        List.of(Tally.STOPPED, Tally.ONLY_WEAK, Tally.UNFINISHED)
                .forEach(label -> json.put(label, tally.count(side, label)));
        json.put("amount_stopped", tally.amountStopped(side).toPlainString());
    }
}
