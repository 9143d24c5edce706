package ringwatch.tools.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Name;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One audit. It fixes how long the feeds are at its start and reads that far, so it may run while transfers arrive. The
 * first node's records are checked in depth, and the others' must equal them.
 */
final class Audit {
    private final SequencedMap<URI, Records> nodes;
    private final Records records;
    private final RowAudit rows;
    private final AlertAudit alerts;
    private final CaseAudit cases = new CaseAudit();
    private final Lateness lateness = new Lateness();
    private final SecondJudgement secondJudgement;
    private final Effort effort;
    private final PastRules rules;
    private final Faults incomplete = new Faults();

    /** All that is kept of one node's copy of a feed, up to the length that it must have. */
    private record Contents(String feed, long skipped, long length, long found, String digest, boolean goesOn) {
        void checkWhole(boolean mayGoOn, Faults faults) {
            faults.unless(found == length, () -> "the feed of " + feed + " has " + found + " items, not " + length);
            faults.unless(mayGoOn || !goesOn, () -> "the feed of " + feed + " has more than " + length + " items");
        }
    }

    Audit(SequencedMap<URI, Records> nodes, Effort effort, boolean hasOldNames) {
        this.nodes = nodes;
        records = nodes.firstEntry().getValue();
        this.effort = effort;
        rules = new PastRules(records, hasOldNames);
        rows = new RowAudit(effort, rules);
        alerts = new AlertAudit(effort);
        secondJudgement = new SecondJudgement(effort);
    }

    List<Finding> run(Duration patience) {
        long savedAtFirst = records.totals().liveTransfers();
        var totals = records.settledTotals(patience);
        LongSupplier newerAlerts = () -> records.totals().alerts() - totals.alerts();
        var forgotten = Forgotten.soon(records);
        var contents = new ArrayList<>(List.of(
                read(records, "decisions", forgotten.decisions(), totals.decisions(), this::onRow),
                read(records, "alerts", forgotten.alerts(), totals.alerts(), this::onAlert)));
        if (forgotten.any()) {
            cases.lookUp(effort.items(), forgotten.alerts(), records, newerAlerts);
        } else {
            contents.add(read(records, "cases", 0, cases.count(), found -> cases.onCase(found, records, newerAlerts)));
        }
        var now = records.totals();
        contents.forEach(feed -> feed.checkWhole(!now.equals(totals), incomplete));

        var findings = new ArrayList<>(List.of(completeness(totals, savedAtFirst)));
        findings.addAll(rows.findings(records).toList());
        findings.addAll(alerts.findings(records, rows, totals, forgotten).toList());
        findings.addAll(List.of(lateness.finding(), cases.finding(!forgotten.any()), agreement(contents)));
        findings.add(ReleaseAudit.finding(records, rules, alerts::reasonsOf, effort));
        findings.addAll(secondJudgement
                .findings(List.copyOf(nodes.values()), rules, alerts::reasonsOf, totals.settled())
                .toList());
        return findings;
    }

    private void onRow(JsonNode row) {
        var id = Name.of(row.required("id").asString());
        rows.onRow(row);
        int reasons = rows.reasons.getInt(id);
        lateness.onRow(id, reasons, row);
        secondJudgement.onRow(id, reasons, row);
    }

    private void onAlert(JsonNode item) {
        var alert = ShownAlert.of(item);
        alerts.onAlert(alert);
        cases.onAlert(alert);
        lateness.onAlert(alert, item, rows.reasons.getInt(alert.transfer()));
    }

    /** While transfers keep coming, some are always undecided, and only the rows' number can be checked. */
    private Finding completeness(Totals totals, long savedAtFirst) {
        boolean busy = !totals.settled() && totals.liveTransfers() > savedAtFirst;
        incomplete.unless(
                totals.settled() || (busy && totals.decisions() >= savedAtFirst),
                () -> totals.liveTransfers() + " transfers are saved, but there are " + totals.decisions()
                        + " rows and " + totals.owedChecks() + " checks still owed");
        return new Finding(
                "Every saved transfer is decided, and the feeds are whole",
                totals.liveTransfers() + " transfers" + (busy ? ", with more arriving" : ""),
                incomplete);
    }

    private Finding agreement(List<Contents> expected) {
        var faults = new Faults();
        Records.checkEach(nodes.entrySet(), node -> {
            var other = node.getValue();
            for (var feed : other.equals(records) ? List.<Contents>of() : expected) {
                faults.unless(
                        read(other, feed.feed, feed.skipped, feed.skipped + feed.length, _ -> {})
                                .digest
                                .equals(feed.digest),
                        () -> node.getKey() + " shows other " + feed.feed + " than "
                                + nodes.firstEntry().getKey());
            }
            faults.unless(
                    other.announcedThrough() >= alerts.announcedThrough(),
                    () -> node.getKey() + " shows an alert that is announced past its /v1/committed");
        });
        return new Finding("Every node shows the same feeds", nodes.size() + " nodes", faults);
    }

    /** During an upgrade, some nodes' rows lack a list that is empty on the others. */
    private static JsonNode asOfAnyRelease(JsonNode item) {
        return item instanceof ObjectNode row && row.path("watched_reasons").isEmpty()
                ? row.without("watched_reasons")
                : item;
    }

    private static Contents read(Records node, String name, long skipped, long through, Consumer<JsonNode> reader) {
        long length = Math.max(0, through - skipped);
        var digest = Digests.sha256();
        var feed = new Feed(node.client(), name).skip(skipped);
        long found = feed.read(length, item -> {
            // A case gains alerts between two readings, so only its id has to be the same.
            digest.update((name.equals("cases") ? item.path("id") : asOfAnyRelease(item))
                    .toString()
                    .getBytes(UTF_8));
            reader.accept(item);
        });
        return new Contents(
                name, skipped, length, found, HexFormat.of().formatHex(digest.digest()), feed.read(1, _ -> {}) > 0);
    }
}
