package ringwatch.pipeline.retention;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.uplink.Proposer;

/**
 * Has a nearly full cluster forget its oldest edges, if its retention has a floor. Nothing brings them back, so a step waits
 * until the last one has given its room back. Any node may ask, and the ledger takes the first. Owned by the front loop.
 */
public final class RoomMaker {
    /** Longer than a node takes to look at its room and tell the others. */
    private static final long PATIENCE_NANOS = Nanos.seconds(1);

    /** Each step rewrites most edges, so it should not be much smaller. */
    private static final int SMALLEST_STEP_DIVISOR = 16;

    private static final int LARGEST_STEP_DIVISOR = 2;

    /** About as long as a step takes. It has to make up for what comes meanwhile. */
    private static final long STEP_MICROS = TimeUnit.MINUTES.toMicros(2);

    private final int self;
    private final Ledger ledger;
    private final Presence presence;
    private final Eraser eraser;
    private final Proposer proposer;
    private OptionalLong dueSinceNanos = OptionalLong.empty();

    public RoomMaker(int self, Ledger ledger, Presence presence, Eraser eraser, Proposer proposer) {
        this.self = self;
        this.ledger = ledger;
        this.presence = presence;
        this.eraser = eraser;
        this.proposer = proposer;
    }

    public void tick(long nowNanos) {
        var aging = ledger.aging();
        long forgotten = ledger.policy().cutoff().edges();
        boolean isDue = aging.mostToForget(aging.retention()) > forgotten
                && eraser.freedThrough() >= aging.earlyThrough()
                && presence.isUp(self)
                && shortOfRoom(ledger, presence).contains(self);
        dueSinceNanos = isDue ? OptionalLong.of(dueSinceNanos.orElse(nowNanos)) : OptionalLong.empty();
        if (nowNanos - dueSinceNanos.orElse(nowNanos) >= PATIENCE_NANOS) {
            dueSinceNanos = OptionalLong.empty();
            long kept = ledger.checkedThrough() - forgotten;
            long lately =
                    ledger.checkedThrough() - aging.progressAtAge(STEP_MICROS).position();
            long step = Math.min(kept / SMALLEST_STEP_DIVISOR + lately, kept / LARGEST_STEP_DIVISOR);
            proposer.propose(new Proposal.MakeRoom(aging.earlyThrough(), forgotten + Math.max(1, step)));
        }
    }

    /**
     * The nodes that make the cluster nearly full, or none if it is not. One node within its margins
     * closes nothing but itself, so it takes as many as make ingest refuse, counting those that are down with shards.
     */
    static List<Integer> shortOfRoom(Ledger ledger, Presence presence) {
        var roomy = presence.statuses()
                .filter(NodeStatus::hasItsMargins)
                .map(NodeStatus::id)
                .toList();
        var others = ledger.placement().holders().stream()
                .filter(node -> !roomy.contains(node)
                        && !ledger.placement().shardsOf(node).isEmpty())
                .toList();
        return others.size() >= Placement.COPIES ? others : List.of();
    }
}
