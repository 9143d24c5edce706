package ringwatch.tools.audit;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.time.Instant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;

/**
 * Times each alert from its row, which is no older than the transfer's saving. After an outage the time runs from the return of
 * service, and the records show service only as rows that did not time out. Takes all rows, and then all alerts.
 */
final class Lateness {
    private static final Duration LIMIT = Duration.ofSeconds(5);

    /** Only of the rows that can have an alert. */
    private final Object2LongMap<Name> decidedMillis = new Object2LongOpenHashMap<>();

    private final LongSortedSet secondsOfService = new LongAVLTreeSet();
    private final Faults late = new Faults();
    private long timed;
    private long unexplained;

    void onRow(Name id, int reasons, JsonNode row) {
        var at = Instant.parse(row.required("decided_at").asString());
        if (reasons != 0) {
            decidedMillis.put(id, at.toEpochMilli());
        }
        if (!Reasons.has(reasons, Reason.TIMEOUT)) {
            secondsOfService.add(at.getEpochSecond());
        }
    }

    /** An alert is made with its row, unless that timed out. */
    void onAlert(ShownAlert alert, JsonNode json, int reasonsOfRow) {
        if (alert.kind() == Reason.REPORT || !decidedMillis.containsKey(alert.transfer())) {
            return;
        }
        var decided = Instant.ofEpochMilli(decidedMillis.getLong(alert.transfer()));
        var made = Instant.parse(json.required("made_at").asString());
        var delay = Duration.between(decided, made);
        timed++;
        if (delay.compareTo(LIMIT) <= 0) {
            return;
        }
        if (!Reasons.has(reasonsOfRow, Reason.TIMEOUT) || hadService(decided, made)) {
            late.add("alert " + alert.id() + " was made " + delay.toMillis() + " ms after its row");
        } else {
            unexplained++;
        }
    }

    Finding finding() {
        return new Finding(
                "Alerts were made within 5 s",
                timed + " alerts"
                        + (unexplained == 0
                                ? ""
                                : ", but " + unexplained + " took longer in what may have been an outage"),
                late);
    }

    /** Whether some seconds in a row, more than the limit, each had a decision in time. */
    private boolean hadService(Instant from, Instant until) {
        long run = 0;
        long previous = 0;
        for (long second : secondsOfService.subSet(from.getEpochSecond() + 1, until.getEpochSecond())) {
            run = second == previous + 1 ? run + 1 : 1;
            previous = second;
            if (run > LIMIT.toSeconds()) {
                return true;
            }
        }
        return false;
    }
}
