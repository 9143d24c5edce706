package ringwatch.pipeline.ingest;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Member;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.uplink.Outbox;

/** Says when the cluster must take nothing more, whatever this node has under way. Owned by the front loop, but any thread may ask about a sender. */
public final class Headroom {
    /** The one shortage that stops the operator too. */
    public static final String DISKS_FULL = "Disks are nearly full";

    /** The one cause that is likely to pass in a moment. */
    static final String BEHIND = "Every copy of some shard is behind";

    private static final String HEAP_FULL = "Memory is nearly full";

    private static final long RECENT_NANOS = Nanos.seconds(1);

    /** A stall's queue has the cluster to itself for so long. New transfers would mostly time out then, and a resend is in time. */
    private static final long CLEARING_NANOS = Nanos.millis(300);

    /** Alerts are due within five seconds. What a stall of a second leaves is checked sooner than this. */
    private static final long OVERDUE_NANOS = Nanos.seconds(3);

    /** Counting the overdue checks takes time when they are many. */
    private static final long BACKLOGS_EVERY_NANOS = Nanos.millis(100);

    private static final long MAX_UNSAVED_BYTES = 16 << 20;

    /** At the log's top speed, which is about 50 MB a second. */
    private static final long NANOS_PER_LOG_BYTE = 20;

    private final Ledger ledger;
    private final Presence presence;
    private final Outbox outbox;
    private final int self;

    /** With no live traffic to spare, imports allow what a backlog can hold: among many writers one is nearly always behind. */
    private final long loneImportLagNanos;

    private final BooleanSupplier isHeapNearlyFull;
    private long behindNanos;
    private final RecentPast saved;
    private final RecentPast live = new RecentPast();
    private volatile @Nullable String refusal = "This node is starting";
    private volatile Optional<String> fullness = Optional.empty();
    private volatile Backlogs backlogs = Backlogs.NONE;
    private long backlogsNanos;
    private boolean hasLiveTraffic;

    public Headroom(
            int self,
            Ledger ledger,
            Presence presence,
            Outbox outbox,
            long maxBacklogBytes,
            BooleanSupplier isHeapNearlyFull) {
        this.loneImportLagNanos = maxBacklogBytes * NANOS_PER_LOG_BYTE;
        this.isHeapNearlyFull = isHeapNearlyFull;
        this.self = self;
        this.ledger = ledger;
        this.presence = presence;
        this.outbox = outbox;
        this.saved = new RecentPast(outbox.deadline().stretch(RecentPast.MEMORY_NANOS));
    }

    /** Why nothing may be let in now, if so. */
    Optional<String> refusal() {
        return outbox.unsavedBytes() > MAX_UNSAVED_BYTES
                ? Optional.of("Too much is waiting to be saved")
                : Optional.ofNullable(refusal);
    }

    /** From any thread. The same for one sender's next request, as of the last tick. */
    @Nullable
    String refusalOf(String sender) {
        var cause = refusal;
        return cause != null ? cause : backlogs.cause(sender);
    }

    /** From any thread. */
    @Nullable
    String refusalOf(String sender, List<Transfer> transfers) {
        var cause = refusal;
        return cause != null ? cause : backlogs.cause(sender, transfers);
    }

    /** From any thread: the want of disk or memory for which all transfers are refused here, if any. */
    public Optional<String> fullness() {
        return fullness;
    }

    /** From any thread: whether every sender is refused. */
    boolean isClosed() {
        return refusal != null;
    }

    /** From any thread. */
    boolean isRefusing() {
        return refusal != null || !backlogs.causes().isEmpty();
    }

    @Nullable
    String backlogOf(Submission submission) {
        return backlogs.cause(submission.sender.name, submission.transfers);
    }

    /** The same, only if the cause is its sender's hard searches. A stall's backlog is no reason to refuse what has sat it out. */
    @Nullable
    String quotaOf(Submission submission) {
        return Backlogs.HARD.equals(backlogOf(submission)) ? Backlogs.HARD : null;
    }

    /**
     * Only lack of nodes or of disk stops an operator, and only the first stops what frees disks. Rows of accounts and
     * identifiers come in bulk, so they need memory too.
     */
    Optional<String> refusalOfEvents(List<Event> events) {
        var own = presence.lastStatus(self).orElseThrow();
        if (!own.takesEvents()) {
            return Optional.of(own.problem());
        } else if (events.stream().allMatch(Headroom::helpsToFreeDisks)) {
            return Optional.empty();
        } else if (events.stream()
                .anyMatch(event -> event instanceof Event.Account || event instanceof Event.Identifier)) {
            return HEAP_FULL.equals(refusal) ? Optional.of(HEAP_FULL) : shortage(own, cause -> !cause.isEmpty());
        }
        return shortage(own, DISKS_FULL::equals);
    }

    /** A shorter retention frees them. It may take a sign-in, and a second approval or the end of that rule. */
    static boolean helpsToFreeDisks(Event event) {
        return switch (event) {
            case Event.RetentionChanged _, Event.SignedIn _, Event.Answered _ -> true;
            case Event.RulesChanged change -> change.fields().contains(Rules.Field.SECOND_APPROVAL_FROM);
            case Event.Payment _,
                    Event.Reference _,
                    Event.Numbered _,
                    Event.Forgot _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedOut _,
                    Event.Acted _,
                    Event.OutcomeTold _,
                    Event.Requested _,
                    Event.Upkeep _ -> false;
        };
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

    void tick(long nowNanos, IntSupplier hardTransfers, boolean hasQueueToDrain) {
        saved.note(nowNanos, ledger.lastPosition());
        live.note(nowNanos, ledger.owed().liveTransfers());
        hasLiveTraffic = live.at(nowNanos - RECENT_NANOS) != ledger.owed().liveTransfers();
        refusal = findRefusal(nowNanos, hasQueueToDrain);
        if (Math.abs(nowNanos - backlogsNanos) >= BACKLOGS_EVERY_NANOS) {
            backlogsNanos = nowNanos;
            var hard = presence.statuses()
                    .flatMap(status -> status.hardChecks().stream())
                    .toList();
            backlogs = Backlogs.of(hard, hardTransfers.getAsInt(), ledger.owed(), savedBefore(nowNanos, OVERDUE_NANOS));
        }
    }

    private long savedBefore(long nowNanos, long usualNanos) {
        return saved.at(nowNanos - outbox.deadline().stretch(usualNanos));
    }

    private @Nullable String findRefusal(long nowNanos, boolean hasQueueToDrain) {
        var own = presence.lastStatus(self).orElseThrow();
        fullness = shortage(own, cause -> !cause.isEmpty());
        if (isHeapNearlyFull.getAsBoolean()) {
            return HEAP_FULL;
        } else if (!own.takesEvents()) {
            return own.problem();
        } else if (presence.awaitsShards()) {
            return Presence.AWAITS_SHARDS;
        }
        boolean isBehind = ledger.announcedThrough() < savedBefore(nowNanos, Overload.STALL_NANOS);
        behindNanos = isBehind ? nowNanos : behindNanos;
        boolean isClearing = BEHIND.equals(refusal) && hasQueueToDrain && nowNanos - behindNanos < CLEARING_NANOS;
        return fullness.orElse(isBehind || isClearing ? BEHIND : null);
    }

    /**
     * This node's, or that of as many nodes as a shard has copies. A full disk ends its node if the others go on, so the nodes that
     * are down count with those: the cluster cannot lose a third.
     */
    private Optional<String> shortage(NodeStatus own, Predicate<String> counts) {
        if (counts.test(own.shortage())) {
            return Optional.of(own.shortage());
        }
        var causes =
                presence.statuses().map(NodeStatus::shortage).filter(counts).toList();
        long full = causes.stream().filter(DISKS_FULL::equals).count();
        if (full > 0 && full + neededAndDown() >= Placement.COPIES) {
            return Optional.of(DISKS_FULL);
        }
        return causes.stream().skip(Placement.COPIES - 1).findFirst();
    }

    private long neededAndDown() {
        var placement = ledger.placement();
        var heard = presence.statuses().map(NodeStatus::id).toList();
        return placement.members().stream()
                .map(Member::id)
                .filter(node -> !heard.contains(node))
                .filter(node -> placement.seats().contains(node)
                        || (!placement.shardsOf(node).isEmpty()
                                && !placement.mirrors().includes(node)))
                .count();
    }
}
