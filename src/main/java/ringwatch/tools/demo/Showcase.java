package ringwatch.tools.demo;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.tools.audit.Feed;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.audit.Records;
import ringwatch.tools.audit.ShownAlert;
import ringwatch.tools.generate.Meridian;

/** Prints examples of what a cluster has recorded, all read back from it. */
record Showcase(Records records, Meridian meridian, PrintWriter out) {
    private static final int ITEMS_TO_CHOOSE_FROM = 50_000;
    private static final int TIME_TO_THE_MILLISECOND = "2026-10-01T00:00:00.000".length();

    /** The first row with no finding, with each strong one alone, and with one that is weak. */
    void decisions() {
        var seen = new HashSet<String>();
        new Feed(records.client(), "decisions").read(ITEMS_TO_CHOOSE_FROM, row -> {
            int findings = Reasons.of(row);
            var reasons = Reasons.list(findings);
            var label = reasons.isEmpty() ? "" : reasons.getFirst().label();
            boolean isWeak = Reasons.weak(findings) != 0;
            if (reasons.size() <= 1 && seen.add(isWeak ? "weak" : label)) {
                out.printf(
                        "  %s  %-7s  %s%n",
                        describe(transfer(Name.of(row.required("id").asString()))),
                        row.required("decision").asString(),
                        isWeak ? "with a weak alert for " + label : label);
            }
        });
    }

    /** The strong ring with the most live legs, which is a planted one. One whose legs came in order is easier to follow. */
    void ring() {
        var rings = new ArrayList<ShownAlert>();
        new Feed(records.client(), "alerts").read(ITEMS_TO_CHOOSE_FROM, item -> rings.add(ShownAlert.of(item)));
        rings.stream()
                .filter(alert -> alert.kind() == Reason.RING && !alert.weak())
                .max(Comparator.comparing(Showcase::isClosedByLastLeg).thenComparingLong(this::liveLegs))
                .ifPresentOrElse(this::print, () -> out.println("  There is none."));
    }

    private static boolean isClosedByLastLeg(ShownAlert ring) {
        return ring.transfers().getLast().equals(ring.transfer());
    }

    private void print(ShownAlert ring) {
        List<Transfer> legs = ring.transfers().stream().map(this::transfer).toList();
        for (var leg : legs) {
            out.printf(
                    "  %s  %s%s%n",
                    Times.format(leg.timeMicros())
                            .substring(0, TIME_TO_THE_MILLISECOND)
                            .replace('T', ' '),
                    describe(leg),
                    leg.id().equals(ring.transfer()) ? "  <- closed it" : "");
        }
        out.printf(
                Locale.ROOT,
                "  After %d legs, %d%% of the money is back where it began.%n",
                legs.size(),
                100 * legs.getLast().amountMinor() / legs.getFirst().amountMinor());
    }

    private long liveLegs(ShownAlert ring) {
        return ring.transfers().stream()
                .filter(id -> meridian.liveIndexOf(id).isPresent())
                .count();
    }

    private Transfer transfer(Name id) {
        return ((Event.Payment) records.transfer(id).orElseThrow().event()).transfer();
    }

    private String describe(Transfer transfer) {
        return "%-24s -> %-24s %9s %s"
                .formatted(
                        transfer.payer(),
                        transfer.payee(),
                        Amounts.format(transfer.amountMinor(), records.currency()),
                        records.currency());
    }
}
