package ringwatch.ingest;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.HardChecks;
import ringwatch.cluster.Intermission;
import ringwatch.cluster.NodeStatus;
import ringwatch.cluster.Outbox;
import ringwatch.cluster.Presence;
import ringwatch.ledger.Ledger;
import ringwatch.ledger.Placement;
import ringwatch.ledger.RecentPast;
import ringwatch.loop.Nanos;

/** Says when the cluster must take nothing more, whatever this node has under way. Owned by the front loop. */
public final class Headroom {
    /** Alerts are due within five seconds. Work that is this old is a warning that they may not be. */
    private static final long OVERDUE_NANOS = Nanos.seconds(1);

    /** A stall's checks may be put off, so only older ones show that checks have backed up. */
    private static final long BACKED_UP_NANOS = Nanos.millis(2500);

    private static final int MAX_OVERDUE_CHECKS = 256;

    /** Large searches queue apart from other checks, so they stop the banks only when they are far more. */
    private static final int MAX_LARGE_SEARCHES = 10_000;

    private static final long MAX_UNSAVED_BYTES = 16 << 20;

    /** At the log's top speed, which is about 50 MB a second. */
    private static final long NANOS_PER_LOG_BYTE = 20;

    private final Ledger ledger;
    private final Presence presence;
    private final Outbox outbox;
    private final Intermission intermission;
    private final int self;

    /** With no live traffic to spare, imports allow what a backlog can hold: among many writers one is nearly always behind. */
    private final long loneImportLagNanos;

    private final BooleanSupplier isHeapNearlyFull;
    private long heapRoomNanos;
    private final RecentPast saved = new RecentPast();
    private final RecentPast live = new RecentPast();
    private @Nullable String refusal = "This node is starting";
    private boolean areAllStarting;
    private boolean hasLiveTraffic;

    public Headroom(
            int self,
            Ledger ledger,
            Presence presence,
            Outbox outbox,
            Intermission intermission,
            long maxBacklogBytes,
            BooleanSupplier isHeapNearlyFull) {
        this.loneImportLagNanos = maxBacklogBytes * NANOS_PER_LOG_BYTE;
        this.intermission = intermission;
        this.isHeapNearlyFull = isHeapNearlyFull;
        this.self = self;
        this.ledger = ledger;
        this.presence = presence;
        this.outbox = outbox;
    }

    /** Why nothing may be let in now, if so. */
    Optional<String> refusal() {
        return outbox.unsavedBytes() > MAX_UNSAVED_BYTES
                ? Optional.of("Too much is waiting to be saved")
                : Optional.ofNullable(refusal);
    }

    /** The one refusal that holds even for an event that makes room. */
    Optional<String> unreadiness() {
        return presence.lastStatus(self).filter(own -> !own.ready()).map(NodeStatus::problem);
    }

    boolean areAllStarting() {
        return areAllStarting;
    }

    /** A node that has heard from only a few cannot tell. */
    private boolean hearsAllStart() {
        var heard = presence.statuses().toList();
        return heard.size() > Placement.COPIES
                && heard.stream().noneMatch(NodeStatus::ready)
                && heard.stream().anyMatch(NodeStatus::rehearsing);
    }

    long meanStrainNanos() {
        return (long) presence.strainsNanos().average().orElse(0);
    }

    boolean isLeadPassing() {
        return intermission.isOn();
    }

    long loneImportLagNanos() {
        return loneImportLagNanos;
    }

    Stream<NodeStatus> statuses() {
        return presence.statuses();
    }

    boolean hasLiveTraffic() {
        return hasLiveTraffic;
    }

    void tick(long nowNanos) {
        saved.note(nowNanos, ledger.lastPosition());
        live.note(nowNanos, ledger.owed().liveTransfers());
        hasLiveTraffic = live.at(nowNanos - OVERDUE_NANOS) != ledger.owed().liveTransfers();
        areAllStarting = hearsAllStart();
        heapRoomNanos = isHeapNearlyFull.getAsBoolean() ? heapRoomNanos : nowNanos;
        // A heap is often nearly full just before a collection, so it counts only if it stays so.
        refusal = nowNanos - heapRoomNanos > OVERDUE_NANOS ? "Memory is nearly full" : findRefusal(nowNanos);
    }

    private @Nullable String findRefusal(long nowNanos) {
        var own = presence.lastStatus(self).orElseThrow();
        if (!own.ready()) {
            return own.problem();
        } else if (isLow(own)) {
            return own.shortage();
        } else if (presence.statuses().filter(Headroom::isLow).count() >= Placement.COPIES) {
            return presence.statuses()
                    .filter(Headroom::isLow)
                    .findFirst()
                    .map(NodeStatus::shortage)
                    .orElse(null);
        } else if (ledger.announcedThrough() < saved.at(nowNanos - OVERDUE_NANOS)) {
            return "Every copy of some shard is behind";
        } else if (ledger.owed()
                .through(saved.at(nowNanos - BACKED_UP_NANOS))
                .skip(MAX_OVERDUE_CHECKS + largeSearchesWaiting())
                .findAny()
                .isPresent()) {
            return "Unfinished checks have backed up";
        }
        return null;
    }

    private int largeSearchesWaiting() {
        return Math.min(
                MAX_LARGE_SEARCHES,
                presence.statuses()
                        .flatMap(status -> status.hardChecks().stream())
                        .mapToInt(HardChecks::count)
                        .sum());
    }

    private static boolean isLow(NodeStatus status) {
        return !status.shortage().isEmpty();
    }
}
