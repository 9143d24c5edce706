package ringwatch.announce;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import ringwatch.cluster.Uplink.Held;
import ringwatch.ledger.Proposal;

/**
 * Turns the writers' reports into committed notices. A position is announced once some copy of every shard holds it, so
 * one stalled writer delays nobody. Reports state facts that never go stale, so any leader may use any of them.
 */
final class Announcer {
    /** A notice must fit an entry of the log, so it ends at this many voids, and the next goes on from there. */
    private static final int MAX_VOIDS = 50_000;

    private final int shards;
    private final Map<Integer, Held> reports = new TreeMap<>();

    Announcer(int shards) {
        this.shards = shards;
    }

    void onReport(int node, Held report) {
        reports.put(node, report);
    }

    /** The most that can be announced, going no further than the leader's own ledger. */
    Optional<Proposal.Notice> notice(long announcedThrough, long lastPosition) {
        long through = Math.min(lastPosition, heldOnEveryShard());
        // A report lists no voids below its own start. That start was announced, so the notice may start there too.
        long from = Math.max(
                announcedThrough,
                reports.values().stream().mapToLong(Held::from).max().orElse(0));
        if (through <= from) {
            return Optional.empty();
        }
        long[] voids = reports.values().stream()
                .flatMapToLong(report -> Arrays.stream(report.voids()))
                .filter(position -> position > from && position <= through)
                .sorted()
                .distinct()
                .limit(MAX_VOIDS)
                .toArray();
        return Optional.of(
                new Proposal.Notice(from, voids.length == MAX_VOIDS ? voids[MAX_VOIDS - 1] : through, voids));
    }

    private long heldOnEveryShard() {
        var covered = new BitSet();
        for (var report : reports.values().stream()
                .sorted(Comparator.comparingLong(Held::through).reversed())
                .toList()) {
            covered.or(BitSet.valueOf(report.shards()));
            if (covered.cardinality() == shards) {
                return report.through();
            }
        }
        return 0;
    }
}
