package ringwatch.check.trail;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A sample of the legs between busy accounts, taken from what searches have listed and from the rings that they found.
 * The same few legs close most accidental rings, and a leg stays as long as the retention, so they are worth keeping.
 * Nothing but speed depends on them. For any thread.
 */
final class KnownLegs {
    private static final int SHELVES_PER_HEADING = 256;
    static final int SHELVES = 2 * SHELVES_PER_HEADING;

    /** At 43 bytes a slot, all shelves together take at most 90 MB. */
    private static final int MAX_SHELF_SLOTS = 4096;

    /** Hears of each leg that this node's own searches add, on their threads. */
    interface Listener {
        void onLearnt(Heading heading, Leg leg, int uses);
    }

    private final AtomicReferenceArray<Shelf> shelves = new AtomicReferenceArray<>(SHELVES);
    private final List<Marks> busy = List.of(new Marks(), new Marks());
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
            long hash = Shelf.hash(trail.account, amountClass);
            shelf(trail.heading, hash).find(trail, hash, edges);
        }
    }

    /**
     * Takes a trail that has just been probed, and the longer ones that this made. Offering a leg costs more than listing
     * it, so it stops when so many were turned down, and returns how many were.
     */
    int onListed(Trail trail, List<Trail> longer, int mostRefusals) {
        if (trail.busy || longer.size() >= Probe.FIRST_LIMIT) {
            busy(trail.heading).add(trail.account);
        } else if (longer.isEmpty() || !isBusy(trail)) {
            return 0;
        }
        int refusals = 0;
        for (int i = 0; i < longer.size() && refusals < mostRefusals; i++) {
            if (isBusy(longer.get(i))) {
                var leg = longer.get(i).lastLeg();
                boolean takenForward = learn(Heading.FORWARD, leg, 0);
                boolean takenBackward = learn(Heading.BACKWARD, leg, 0);
                refusals += takenForward || takenBackward ? 0 : 1;
            }
        }
        return refusals;
    }

    /** Counts the uses of a ring's legs from its first busy account to its last. It adds new ones only if they were hard to find. */
    void learn(Join ring, boolean hardToFind) {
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
                long hash = Shelf.hash(leg, heading);
                if (!shelf(heading, hash).use(leg, hash) && hardToFind) {
                    learn(heading, leg, 1);
                }
            }
        }
    }

    /** Returns whether it took the leg. */
    boolean add(Heading heading, Leg leg, int uses) {
        long hash = Shelf.hash(leg, heading);
        boolean taken = shelf(heading, hash).add(leg, hash, uses);
        if (taken) {
            busy(heading).add(leg.from(heading));
        }
        return taken;
    }

    /** Legs that have left the graph would keep their places for ever, since they were once much used. */
    void forgetThrough(long position) {
        IntStream.range(0, SHELVES).forEach(number -> shelf(number).forgetThrough(position));
    }

    /** Accounts stay marked after their legs have made room for others, so now and then the marks are made afresh. */
    void tidy(Consumer<Runnable> background) {
        for (var heading : Heading.values()) {
            if (busy(heading).clearIfCrowded()) {
                int first = heading.ordinal() * SHELVES_PER_HEADING;
                background.accept(() -> IntStream.range(first, first + SHELVES_PER_HEADING)
                        .forEach(number ->
                                shelf(number).forEach((leg, _) -> busy(heading).add(leg.from(heading)))));
            }
        }
    }

    long size() {
        return IntStream.range(0, SHELVES)
                .mapToLong(number -> shelf(number).size())
                .sum();
    }

    Shelf shelf(int number) {
        var shelf = shelves.get(number);
        if (shelf == null) {
            shelves.compareAndSet(
                    number, null, new Shelf(Heading.values()[number / SHELVES_PER_HEADING], MAX_SHELF_SLOTS));
        }
        return shelves.get(number);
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

    private Shelf shelf(Heading heading, long hash) {
        return shelf(
                heading.ordinal() * SHELVES_PER_HEADING + (int) Math.unsignedMultiplyHigh(hash, SHELVES_PER_HEADING));
    }

    private Marks busy(Heading heading) {
        return busy.get(heading.ordinal());
    }
}
