package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.uplink.Outbox;

/**
 * Gives this node's own transfers a {@link HeadStart} as they leave for the log, so that their searches use the two trips
 * through it that come before the notice. A transfer that gets none, or loses it, is checked from its notice on. Owned by the
 * front loop.
 */
public final class HeadStarts {
    /** A base is a notice that came at least so long ago, if there is one. Then the other nodes' writers have seen it too. */
    private static final long BASE_AGE_NANOS = Nanos.millis(25);

    /** Behind a longer queue, the check had better wait for its notice, when it can go to a helper. */
    private static final long MAX_QUEUE_NANOS = Nanos.millis(6);

    /** So long a wait, to be let in or for the next notice, is a stall. The head start of a transfer that times out is wasted. */
    private static final long STALL_NANOS = Timeline.BUDGET_NANOS / 2;

    private static final int MAX_UNANNOUNCED = 1024;

    private record Base(long position, long index, long cameNanos) {}

    /** Head starts that began together, for the transfers of a batch from the one at {@code offset} on. */
    private record Lot(int offset, List<EarlyRun> runs) {}

    private final Loop loop;
    private final Ledger ledger;
    private final Worker worker;
    private final LogTail tail;
    private final ArrayDeque<Base> bases = new ArrayDeque<>();

    /** By position, until their notice. */
    private final Long2ObjectLinkedOpenHashMap<EarlyRun> saved = new Long2ObjectLinkedOpenHashMap<>();

    private int unsaved;
    private boolean isSparing;

    /** The last notice, or the last moment when no head start waited for one. */
    private long progressNanos;

    public HeadStarts(Loop loop, Ledger ledger, Worker worker, LogTail tail) {
        this.loop = loop;
        this.ledger = ledger;
        this.worker = worker;
        this.tail = tail;
    }

    /** Then none is given. A check that runs in one go takes nearly a tenth less processor time. */
    public void setSparing(boolean sparing) {
        isSparing = sparing;
    }

    /** Comes before a batch's owner hears of it. */
    public void onSaved(List<Saved> events) {
        if (worker.hasLoops()) {
            tail.onSaved(events);
        }
    }

    /** For a batch that leaves now. */
    Consumer<Outbox.Fate> onSent(List<Transfer> transfers, long deadlineNanos) {
        boolean awaitsStamps = transfers.stream().anyMatch(Transfer::stamped);
        var lots = awaitsStamps ? List.<Lot>of() : begin(transfers, deadlineNanos);
        return fate -> {
            if (fate.size() == 0) {
                lots.forEach(this::drop);
            } else {
                long first = fate.firstPosition();
                place(awaitsStamps ? begin(savedAt(first, fate.size()), deadlineNanos) : lots, first);
            }
        };
    }

    /** Comes before the notice's checks are given out. */
    void onAnnounced(Change.Announced notice) {
        tail.onAnnounced(notice.voids());
        progressNanos = loop.nowNanos();
        bases.add(new Base(notice.through(), ledger.index(), loop.nowNanos()));
        var _ = base();
    }

    /** Null unless the transfer has a head start that still holds. */
    @Nullable
    EarlyRun take(long position) {
        var run = saved.get(position);
        return run == null || run.job.isCalledOff() || !tail.reaches(run.atBase.position())
                ? null
                : saved.remove(position);
    }

    /** Calls off those that were not taken: the void, the late and the outdated. */
    void dropThrough(long position) {
        while (!saved.isEmpty() && saved.firstLongKey() <= position) {
            saved.removeFirst().job.callOff();
        }
    }

    private List<Transfer> savedAt(long first, int size) {
        var transfers = new ArrayList<Transfer>(size);
        for (long position = first; position < first + size && ledger.owed().contains(position); position++) {
            transfers.add(ledger.owed().subject(position).transfer());
        }
        return transfers;
    }

    private List<Lot> begin(List<Transfer> transfers, long deadlineNanos) {
        var base = base();
        if (isSparing || base == null || !tail.reaches(base.position) || hasMetStall(deadlineNanos)) {
            return List.of();
        }
        var lots = new ArrayList<Lot>(1);
        for (int from = 0, size = worker.lotSize(); from < transfers.size() && hasRoom(); from += size) {
            var subjects = new ArrayList<Subject>();
            for (var transfer : transfers.subList(from, Math.min(transfers.size(), from + size))) {
                subjects.add(new Subject(base.position, transfer, ledger.policy()));
            }
            lots.add(new Lot(from, worker.beginEarly(subjects, base.index, deadlineNanos)));
            unsaved += subjects.size();
        }
        return lots;
    }

    private boolean hasMetStall(long deadlineNanos) {
        long now = loop.nowNanos();
        progressNanos = unsaved + saved.size() == 0 ? now : progressNanos;
        return now - progressNanos > STALL_NANOS || deadlineNanos - now < Timeline.BUDGET_NANOS - STALL_NANOS;
    }

    private boolean hasRoom() {
        return unsaved + saved.size() < MAX_UNANNOUNCED && worker.queueNanos() <= MAX_QUEUE_NANOS;
    }

    private void place(List<Lot> lots, long firstPosition) {
        for (var lot : lots) {
            long base = lot.runs.getFirst().atBase.position();
            long first = firstPosition + lot.offset;
            if (!tail.reaches(base)) {
                drop(lot);
                continue;
            }
            unsaved -= lot.runs.size();
            for (int i = 0; i < lot.runs.size(); i++) {
                saved.put(first + i, lot.runs.get(i));
            }
            lot.runs.getFirst().loop.onSaved(lot.runs, first, tail.above(base));
        }
    }

    private void drop(Lot lot) {
        unsaved -= lot.runs.size();
        lot.runs.forEach(run -> run.job.callOff());
    }

    private @Nullable Base base() {
        long now = loop.nowNanos();
        var base = bases.poll();
        while (!bases.isEmpty() && now - bases.element().cameNanos >= BASE_AGE_NANOS) {
            base = bases.remove();
        }
        if (base != null) {
            bases.addFirst(base);
        }
        return base;
    }
}
