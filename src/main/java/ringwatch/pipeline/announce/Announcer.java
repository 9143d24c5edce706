package ringwatch.pipeline.announce;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.uplink.Uplink.Held;

/**
 * Turns the writers' reports into committed notices. A position is announced once some copy of every shard holds it, so
 * one stalled writer delays nobody. Reports state facts that never go stale, so any leader may use any of them.
 */
public final class Announcer {
    /** A notice must fit an entry of the log, so it ends at this many voids, and the next goes on from there. */
    private static final int MAX_VOIDS = 50_000;

    private record Report(int node, Held held) {}

    private final int shards;

    /** The last of each node, the furthest first. */
    private final List<Report> reports = new ArrayList<>();

    public Announcer(int shards) {
        this.shards = shards;
    }

    public void onReport(int node, Held held) {
        reports.removeIf(report -> report.node == node);
        int at = 0;
        while (at < reports.size() && reports.get(at).held.through() > held.through()) {
            at++;
        }
        reports.add(at, new Report(node, held));
    }

    /** The most that can be announced, going no further than the leader's own ledger. */
    public Optional<Proposal.Notice> notice(long announcedThrough, long lastPosition) {
        long through = Math.min(lastPosition, heldOnEveryShard());
        // A report lists no voids below its own start. That start was announced, so the notice may start there too.
        long from = announcedThrough;
        for (var report : reports) {
            from = Math.max(from, report.held.from());
        }
        if (through <= from) {
            return Optional.empty();
        }
        var voids = new LongAVLTreeSet();
        for (var report : reports) {
            for (long position : report.held.voids()) {
                if (position > from && position <= through) {
                    voids.add(position);
                }
            }
        }
        long[] listed = Arrays.copyOf(voids.toLongArray(), Math.min(voids.size(), MAX_VOIDS));
        return Optional.of(
                new Proposal.Notice(from, listed.length == MAX_VOIDS ? listed[MAX_VOIDS - 1] : through, listed));
    }

    private long heldOnEveryShard() {
        var covered = new BitSet();
        for (var report : reports) {
            covered.or(BitSet.valueOf(report.held.shards()));
            if (covered.cardinality() == shards) {
                return report.held.through();
            }
        }
        return 0;
    }
}
