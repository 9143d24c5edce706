package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.pipeline.check.Timeline.Stage;

/**
 * Sees the transfers that this start of the node took through their checks. Only it knows their age, so only it may vouch
 * that a verdict is in time. It gives each check to this node's {@link Worker} or to a helper's, and has the verdict or the
 * timeout recorded, whichever it meets first. Owned by the front loop.
 */
public final class Dispatcher implements Outbox.Owner, Worker.Listener {
    /** A check whose node has shown no progress for this long is given to one more node. */
    static final long HEDGE_NANOS = Nanos.millis(30);

    /** Each check earns this part of a hedge. With more, hedges make the queues that call for them. */
    private static final double HEDGE_SHARE = 0.05;

    /** So many may be saved up, or enough for all that are under way. */
    private static final int SAVED_HEDGES = 32;

    /** Hears what became of this node's own transfers. */
    public interface Observer {
        void onDecided(Timeline timeline);

        void onTimedOut(Timeline.Cause cause);
    }

    private final Loop loop;
    private final int self;
    private final Worker worker;
    private final HeadStarts headStarts;
    private final Helpers helpers;
    private final Recorder recorder;
    private final Observer observer;
    private final long budgetNanos;

    /** Saved, and with no row yet. */
    private final Long2ObjectLinkedOpenHashMap<Timeline> own = new Long2ObjectLinkedOpenHashMap<>();

    private final ArrayDeque<Timeline> unannounced = new ArrayDeque<>();
    private double hedgesLeft = SAVED_HEDGES;

    public Dispatcher(
            Loop loop,
            int self,
            Worker worker,
            HeadStarts headStarts,
            Helpers helpers,
            Recorder recorder,
            Observer observer,
            Deadline deadline) {
        this.budgetNanos = deadline.stretch(Timeline.BUDGET_NANOS);
        this.loop = loop;
        this.self = self;
        this.worker = worker;
        this.headStarts = headStarts;
        this.helpers = helpers;
        this.recorder = recorder;
        this.observer = observer;
    }

    @Override
    public Consumer<Outbox.Fate> onSent(List<Transfer> transfers, long deadlineNanos) {
        long sentNanos = loop.nowNanos();
        return headStarts.onSent(transfers, deadlineNanos).andThen(fate -> {
            if (fate.size() > 0) {
                onSaved(fate.firstPosition(), fate.size(), sentNanos, deadlineNanos);
            }
        });
    }

    private void onSaved(long firstPosition, int transfers, long sentNanos, long deadlineNanos) {
        long now = loop.nowNanos();
        for (long position = firstPosition; position < firstPosition + transfers; position++) {
            var timeline = new Timeline(position, deadlineNanos - budgetNanos, deadlineNanos);
            timeline.end(Stage.ADMIT, sentNanos);
            timeline.end(Stage.SAVE, now);
            own.put(position, timeline);
            unannounced.add(timeline);
            timeOutIfDue(timeline, now);
        }
    }

    public void onAnnounced(Change.Announced notice) {
        long now = loop.nowNanos();
        for (long resend : notice.voids()) {
            own.remove(resend);
        }
        headStarts.onAnnounced(notice);
        boolean isBackedUp = worker.queueNanos() >= HEDGE_NANOS / 2;
        var begun = new Long2ObjectLinkedOpenHashMap<EarlyRun>();
        var inTime = new ArrayList<Timeline>();
        var late = new ArrayList<Timeline>();
        while (!unannounced.isEmpty() && unannounced.element().position <= notice.through()) {
            var timeline = unannounced.remove();
            if (own.containsKey(timeline.position)) {
                timeline.end(Stage.ANNOUNCE, now);
                timeOutIfDue(timeline, now);
                var early = timeline.isJudged || isBackedUp ? null : headStarts.take(timeline.position);
                if (early != null) {
                    timeline.checker = self;
                    timeline.hasHeadStart = true;
                    begun.put(timeline.position, early);
                } else {
                    (timeline.isJudged ? late : inTime).add(timeline);
                }
            }
        }
        headStarts.dropThrough(notice.through());
        double earned = HEDGE_SHARE * (begun.size() + inTime.size());
        hedgesLeft = Math.min(hedgesLeft + earned, Math.max(SAVED_HEDGES, own.size()));
        worker.resume(begun, position -> own.get(position).deadlineNanos);
        give(inTime, false, now);
        give(late, true, now);
    }

    /** Also for checks that this node took over. Nobody can vouch for those. */
    @Override
    public void onVerdict(Verdict verdict, long workedNanos) {
        long now = loop.nowNanos();
        var timeline = own.get(verdict.position());
        if (timeline == null) {
            recorder.addUnvouched(verdict);
            return;
        }
        timeline.end(Stage.QUEUE, now - workedNanos);
        timeOutIfDue(timeline, now);
        if (timeline.awaitsEvidence) {
            timeline.awaitsEvidence = false;
            recorder.addVouched(verdict);
        } else if (timeline.hasEnded(Stage.CHECK)) {
            return; // A hedged check has come back twice.
        } else if (timeline.isJudged) {
            recorder.addUnvouched(verdict);
        } else {
            timeline.isJudged = true;
            timeline.end(Stage.CHECK, now);
            recorder.addVouched(verdict);
        }
    }

    @Override
    public void onOnlyWeak(long position, List<Reason> reasons, long workedNanos) {
        long now = loop.nowNanos();
        var timeline = own.get(position);
        if (timeline != null && !timeline.isJudged && now - timeline.deadlineNanos <= 0) {
            timeline.isJudged = true;
            timeline.awaitsEvidence = true;
            timeline.end(Stage.QUEUE, now - workedNanos);
            timeline.end(Stage.CHECK, now);
            recorder.addOnlyWeak(position, reasons);
        }
    }

    @Override
    public void onPartialVerdict(Verdict verdict) {
        recorder.addPartial(verdict);
    }

    @Override
    public void onHelperHeard(int node, Helpers.Load load) {
        helpers.onHeard(node, load, loop.nowNanos());
    }

    /** Returns whether the transfer is this node's. */
    public boolean onDecided(long position, boolean timedOut) {
        var timeline = own.remove(position);
        if (timeline == null) {
            return false;
        }
        if (timedOut && (timeline.hasEnded(Stage.CHECK) || !timeline.isJudged)) {
            observer.onTimedOut(Timeline.Cause.LOG); // The leader's backstop came before this node's word.
        }
        timeline.end(Stage.RECORD, loop.nowNanos());
        observer.onDecided(timeline);
        return true;
    }

    public void tick() {
        long now = loop.nowNanos();
        var stuck = new Int2ObjectArrayMap<List<Timeline>>();
        for (var timeline : own.values()) {
            timeOutIfDue(timeline, now);
            boolean mayHedge = !timeline.isJudged && !timeline.isHedged && timeline.checker != Helpers.NOBODY;
            if (mayHedge && timeline.waitedNanos(now) >= HEDGE_NANOS) {
                stuck.computeIfAbsent(timeline.checker, _ -> new ArrayList<>()).add(timeline);
            }
        }
        stuck.forEach((node, timelines) -> hedge(node, timelines, now));
    }

    private void timeOutIfDue(Timeline timeline, long now) {
        if (!timeline.isJudged && now - timeline.deadlineNanos > 0) {
            timeline.isJudged = true;
            recorder.addTimeout(timeline.position);
            worker.begunNanos(timeline.position).ifPresent(begun -> timeline.end(Stage.QUEUE, begun));
            observer.onTimedOut(timeline.cause(now, self, worker.delayOf(timeline.position, now)));
        }
    }

    private void give(List<Timeline> timelines, boolean isLate, long now) {
        for (int from = 0, size = worker.lotSize(); from < timelines.size(); from += size) {
            var lot = timelines.subList(from, Math.min(timelines.size(), from + size));
            giveTo(
                    isLate ? helpers.next() : helpers.choose(worker.queueNanos(), worker::handicapNanos, now),
                    lot,
                    isLate);
        }
    }

    /** A node that returns other checks is only busy. And when all have queues, a second run would only lengthen them. */
    private void hedge(int node, List<Timeline> timelines, long now) {
        long stuckNanos = node == self ? worker.queueNanos() : helpers.silenceNanos(node, now);
        if (stuckNanos < HEDGE_NANOS) {
            return;
        } else if (node != self) {
            helpers.onSilent(node, now);
        }
        for (int from = 0, size = worker.lotSize(); from < timelines.size() && hedgesLeft >= 1; from += size) {
            long ownNanos = worker.queueNanos();
            int other = helpers.choose(ownNanos, worker::handicapNanos, now);
            if (other == node || (other == self ? ownNanos : helpers.queueNanos(other, now)) >= HEDGE_NANOS / 2) {
                return;
            }
            var lot = timelines.subList(from, Math.min(timelines.size(), from + size));
            lot.forEach(timeline -> timeline.isHedged = true);
            hedgesLeft -= lot.size();
            giveTo(other, lot, false);
        }
    }

    private void giveTo(int node, List<Timeline> lot, boolean isLate) {
        var positions = new LongArrayList(lot.size());
        long leftNanos = Worker.LATE;
        for (var timeline : lot) {
            timeline.checker = node;
            long ownLeftNanos = timeline.deadlineNanos - loop.nowNanos();
            leftNanos = isLate ? Math.min(leftNanos, ownLeftNanos) : Math.max(leftNanos, ownLeftNanos);
            positions.add(timeline.position);
        }
        if (node != self && !isLate) {
            helpers.onGiven(node, lot.size(), loop.nowNanos());
        }
        worker.assign(node, positions.toLongArray(), leftNanos);
    }
}
