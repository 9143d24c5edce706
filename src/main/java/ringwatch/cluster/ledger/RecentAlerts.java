package ringwatch.cluster.ledger;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition.Thing;

/**
 * What the strong alerts of the last minute cite, to judge {@link Thing.Alerts} by. An alert is no event, so {@link RecentWrites}
 * knows nothing of it. The hashes and the bounds decide which batches are saved, so they are part of the format.
 */
public final class RecentAlerts {
    static final int KEPT_ALERTS = 1 << 15;

    /** All strong alerts above a number, oldest first. */
    public record State(long after, List<Entry> alerts) {}

    /** With the hashes of its case and of the transfers that it cites. Its own transfer is the first. */
    public record Entry(long number, long inCase, long[] cited) {}

    private final ArrayDeque<Entry> alerts;
    private long after;

    RecentAlerts(State state) {
        after = state.after;
        alerts = new ArrayDeque<>(state.alerts);
    }

    /** One that knows nothing of the alerts through a number. */
    static RecentAlerts after(long number) {
        return new RecentAlerts(new State(number, List.of()));
    }

    /** False also if one was read too long ago to tell. */
    boolean allow(List<Thing.Alerts> reads) {
        var together = new HashMap<Long, List<Thing.Alerts>>();
        for (var read : reads) {
            together.computeIfAbsent(read.through(), _ -> new ArrayList<>()).add(read);
        }
        for (var each : together.entrySet()) {
            if (!allow(each.getKey(), each.getValue())) {
                return false;
            }
        }
        return true;
    }

    private boolean allow(long through, List<Thing.Alerts> reads) {
        var closed = new LongOpenHashSet();
        var openOf = new Long2ObjectOpenHashMap<List<Name>>(reads.size());
        for (var read : reads) {
            read.closedCases().forEach(id -> closed.add(hash(id)));
            openOf.put(hash(read.transfer()), read.openCases());
        }
        for (var alert : alerts.reversed()) {
            if (alert.number <= through) {
                break;
            } else if (closed.contains(alert.inCase) || openOf.containsKey(alert.cited[0])) {
                return false;
            }
            for (long cited : alert.cited) {
                var open = openOf.get(cited);
                if (open != null && hashes(open).noneMatch(inCase -> inCase == alert.inCase)) {
                    return false;
                }
            }
        }
        return through >= after;
    }

    void note(Alert strong) {
        alerts.add(new Entry(
                strong.number(),
                hash(Name.of(strong.caseId())),
                hashes(strong.cited()).toArray()));
        if (alerts.size() > KEPT_ALERTS) {
            after = alerts.remove().number;
        }
    }

    void forgetThrough(LongSupplier number) {
        while (!alerts.isEmpty() && alerts.getFirst().number <= number.getAsLong()) {
            after = alerts.remove().number;
        }
    }

    State state() {
        return new State(after, List.copyOf(alerts));
    }

    private static LongStream hashes(List<Name> names) {
        return names.stream().mapToLong(RecentAlerts::hash);
    }

    private static long hash(Name name) {
        return Hashing.komihash5_0().hashBytesToLong(name.packed());
    }
}
