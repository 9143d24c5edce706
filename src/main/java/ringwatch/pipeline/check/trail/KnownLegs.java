package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.memory.HeapBudget;

/**
 * A sample of the legs between busy accounts, taken from what searches have listed and from the rings that they found.
 * The same few legs close most accidental rings, and a leg stays as long as the retention, so they are worth keeping.
 * A head start's recent legs may be void, and are never taken. Nothing but speed depends on them. For any thread.
 */
final class KnownLegs {
    private static final int TABLES_PER_HEADING = 256;
    static final int TABLES = 2 * TABLES_PER_HEADING;

    /** At 43 bytes a slot, all tables together take at most 90 MB, and less on a small heap. */
    private static final int MAX_TABLE_SLOTS = Integer.highestOneBit(HeapBudget.LEG_SLOTS.bound());

    /** Hears of each leg that this node's own searches add, on their threads. */
    interface Listener {
        void onLearnt(Heading heading, Leg leg, int uses);
    }

    private final AtomicReferenceArray<LegTable> tables = new AtomicReferenceArray<>(TABLES);
    private final List<BusyFilter> busy = List.of(new BusyFilter(), new BusyFilter());
    private final Listener listener;

    KnownLegs() {
        this((_, _, _) -> {});
    }

    KnownLegs(Listener listener) {
        this.listener = listener;
    }

    /** Whether legs may be known that lead on from the trail's account. */
    boolean isBusy(Trail trail) {
        return busy(trail.heading).has(trail.account);
    }

    /** Adds the known legs that the trail awaits, as the edges of a slice. */
    void findNext(Trail trail, LongArrayList edges) {
        int last = isBusy(trail) ? Dominance.amountClass(Math.max(1, trail.maxAmount)) : 0;
        for (int amountClass = Dominance.amountClass(trail.minAmount); amountClass <= last; amountClass++) {
            long hash = LegTable.hash(trail.account, amountClass);
            table(trail.heading, hash).find(trail, hash, edges);
        }
    }

    /**
     * Takes a trail that has just been probed, and the longer ones that this made. Offering a leg costs more than listing
     * it, so it stops when so many were turned down, and returns how many were.
     */
    int onListed(Trail trail, List<Trail> longer, Scope scope, int mostRefusals) {
        if (trail.busy || longer.size() >= Probe.FIRST_LIMIT) {
            busy(trail.heading).add(trail.account);
        } else if (longer.isEmpty() || !isBusy(trail)) {
            return 0;
        }
        int refusals = 0;
        for (int i = 0; i < longer.size() && refusals < mostRefusals; i++) {
            if (isBusy(longer.get(i)) && scope.sees(longer.get(i).ref)) {
                var leg = longer.get(i).lastLeg();
                boolean takenForward = learn(Heading.FORWARD, leg, 0);
                boolean takenBackward = learn(Heading.BACKWARD, leg, 0);
                refusals += takenForward || takenBackward ? 0 : 1;
            }
        }
        return refusals;
    }

    /** Counts the uses of a ring's legs from its first busy account to its last. It adds new ones only if they were hard to find. */
    void learn(Join ring, Scope scope, boolean hardToFind) {
        var legs = ring.legs();
        int first = 0;
        int end = legs.size();
        while (first < end && !isBusy(legs.get(first).payer(), ring)) {
            first++;
        }
        while (first < end && !isBusy(legs.get(end - 1).payee(), ring)) {
            end--;
        }
        for (var leg : legs.subList(first, end)) {
            for (var heading : Heading.values()) {
                long hash = LegTable.hash(leg, heading);
                if (!table(heading, hash).use(leg, hash) && hardToFind && scope.sees(leg.ref())) {
                    learn(heading, leg, 1);
                }
            }
        }
    }

    /** Returns whether it took the leg. */
    boolean add(Heading heading, Leg leg, int uses) {
        long hash = LegTable.hash(leg, heading);
        boolean taken = table(heading, hash).add(leg, hash, uses);
        if (taken) {
            busy(heading).add(leg.from(heading));
        }
        return taken;
    }

    /** Legs that have left the graph would keep their places for ever, since they were once much used. */
    void forgetThrough(long position) {
        IntStream.range(0, TABLES).forEach(number -> table(number).forgetThrough(position));
    }

    /** Accounts stay marked after their legs have made room for others, so now and then the marks are made afresh. */
    void tidy(Consumer<Runnable> background) {
        for (var heading : Heading.values()) {
            if (busy(heading).clearIfCrowded()) {
                int first = heading.ordinal() * TABLES_PER_HEADING;
                background.accept(() -> IntStream.range(first, first + TABLES_PER_HEADING)
                        .forEach(number ->
                                table(number).forEach((leg, _) -> busy(heading).add(leg.from(heading)))));
            }
        }
    }

    LegTable table(int number) {
        var table = tables.get(number);
        if (table == null) {
            tables.compareAndSet(
                    number, null, new LegTable(Heading.values()[number / TABLES_PER_HEADING], MAX_TABLE_SLOTS));
        }
        return tables.get(number);
    }

    private boolean learn(Heading heading, Leg leg, int uses) {
        boolean taken = add(heading, leg, uses);
        if (taken) {
            listener.onLearnt(heading, leg, uses);
        }
        return taken;
    }

    private boolean isBusy(long account, Join ring) {
        return ring.forward().wasBusyAt(account)
                || ring.backward().wasBusyAt(account)
                || (busy(Heading.FORWARD).has(account) && busy(Heading.BACKWARD).has(account));
    }

    private LegTable table(Heading heading, long hash) {
        return table(
                heading.ordinal() * TABLES_PER_HEADING + (int) Math.unsignedMultiplyHigh(hash, TABLES_PER_HEADING));
    }

    private BusyFilter busy(Heading heading) {
        return busy.get(heading.ordinal());
    }
}
