package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.mesh.Presence;

/**
 * Gets the alerts of checks whose owner or helper has died, hangs or lost a message. A check that is still owed a second
 * after its notice is also run by the first node in its {@link Line}, after two by the next, and after three by a third.
 * Running a check twice is always safe. Owned by the front loop.
 */
public final class Takeover {
    private static final long SWEEP_NANOS = Nanos.millis(200);
    private static final long STEP_NANOS = Nanos.seconds(1);
    private static final int IN_LINE = 3;

    /**
     * A check that a node reports as hard is not lost, and a second run would take the time of the sender's other searches. So
     * only a node with fewer of those than this takes it over, which also rescues it if its node is stuck.
     */
    private static final int FEW_HARD_CHECKS = 8;

    private final int self;
    private final Ledger ledger;
    private final Presence presence;
    private final Worker worker;
    private final RecentPast announced;
    private final Deadline deadline;
    private long sweptNanos;
    private boolean hasBeenUp;

    /** Checks from before this node came up are due at once. After a restore or a start of all, they have no owner. */
    private long inheritedThrough;

    public Takeover(int self, Ledger ledger, Presence presence, Worker worker, Deadline deadline, long nowNanos) {
        this.deadline = deadline;
        this.announced = new RecentPast(deadline.stretch(RecentPast.MEMORY_NANOS));
        this.self = self;
        this.ledger = ledger;
        this.presence = presence;
        this.worker = worker;
        this.sweptNanos = nowNanos;
    }

    public void tick(long nowNanos) {
        inheritedThrough = hasBeenUp ? inheritedThrough : ledger.announcedThrough();
        hasBeenUp |= presence.isUp(self);
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            announced.note(nowNanos, ledger.announcedThrough());
            worker.review(nowNanos);
            if (ledger.checkedThrough()
                    < Math.max(inheritedThrough, announced.at(nowNanos - deadline.stretch(STEP_NANOS)))) {
                sweep(nowNanos);
            }
        }
    }

    private void sweep(long nowNanos) {
        var checkers = ledger.placement().checkers();
        if (!checkers.contains(self) || !presence.canCheck(self)) {
            return;
        }
        var line = new Line(checkers, presence::canCheck);
        // Late checks are dealt out evenly, so while some wait here, the others are most likely waiting their turn too.
        int extraSteps = worker.hasLateChecksWaiting() ? 1 : 0;
        var dueThrough = new long[IN_LINE];
        for (int rank = 0; rank < IN_LINE; rank++) {
            dueThrough[rank] = announced.at(nowNanos - deadline.stretch((rank + 1 + extraSteps) * STEP_NANOS));
        }
        dueThrough[0] = Math.max(dueThrough[0], inheritedThrough);
        // This node's own are left out: it may be running them for an owner that has died.
        var searched = presence.hardElsewhere();
        var busy = ownHardChecks();
        var mine = new LongArrayList();
        ledger.owed().through(dueThrough[0]).forEach(subject -> {
            long position = subject.position();
            int rank = line.ahead(self, position, IN_LINE);
            if (rank < IN_LINE
                    && position <= dueThrough[rank]
                    && !worker.isRunningForItself(position)
                    && (!searched.contains(position)
                            || busy.merge(subject.sender(), 1, Integer::sum) <= FEW_HARD_CHECKS)) {
                mine.add(position);
            }
        });
        if (!mine.isEmpty()) {
            worker.assign(self, mine.toLongArray(), Worker.LATE);
        }
    }

    private Map<String, Integer> ownHardChecks() {
        var counts = new HashMap<String, Integer>();
        presence.lastStatus(self).orElseThrow().hardChecks().forEach(hard -> counts.put(hard.sender(), hard.count()));
        return counts;
    }
}
