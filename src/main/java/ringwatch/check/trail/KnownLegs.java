package ringwatch.check.trail;

import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A sample of the legs between busy accounts, taken from what this node's searches have listed and from the rings that
 * they found. The same few legs close most accidental rings, and a leg stays as long as the retention, so they are worth
 * keeping. Nothing but speed depends on them. For any thread.
 */
final class KnownLegs {
    /** At this many legs and accounts of one heading, about 60 MB, all are forgotten and learnt anew. */
    private static final int MAX_ENTRIES = 1_250_000;

    /** From this many on, only the legs of rings are added. */
    private static final int MAX_UNPROVEN_ENTRIES = 900_000;

    /** An account with this many known legs counts as busy even if a search never had to probe it. */
    private static final int WELL_KNOWN = 8;

    /** What is known for trails of one heading. */
    private static final class Store {
        final ConcurrentHashMap<Long, Shelf> shelves = new ConcurrentHashMap<>();
        final Marks busy = new Marks();
        final AtomicLong entries = new AtomicLong();

        void mark(long account) {
            if (busy.add(account)) {
                entries.incrementAndGet();
            }
        }
    }

    private volatile List<Store> byHeading = emptyStores();

    Shelf shelf(Heading heading, long account) {
        var store = store(heading);
        return store.busy.has(account) ? store.shelves.getOrDefault(account, Shelf.EMPTY) : Shelf.EMPTY;
    }

    /** Takes a trail that has just been probed, and the longer ones that this made. */
    void onListed(Trail trail, List<Trail> longer) {
        var store = store(trail.heading);
        if (store.entries.get() >= MAX_UNPROVEN_ENTRIES) {
            return;
        } else if (trail.busy || longer.size() >= Probe.FIRST_LIMIT) {
            store.mark(trail.account);
        } else if (!isBusy(trail)) {
            return;
        }
        for (var next : longer) {
            if (isBusy(next)) {
                addUnproven(next.lastLeg());
            }
        }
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
                if (!shelf(heading, leg.from(heading)).use(leg) && hardToFind) {
                    add(heading, leg);
                }
            }
        }
    }

    /** Legs that have left the graph would keep their places for ever, since they were once much used. */
    void forgetThrough(long position) {
        for (var store : byHeading) {
            store.shelves
                    .keySet()
                    .forEach(account -> store.shelves.computeIfPresent(account, (_, before) -> {
                        var after = before.above(position);
                        store.entries.addAndGet(after.size() - before.size());
                        return after.size() == 0 ? null : after;
                    }));
        }
    }

    private boolean isBusy(Trail trail) {
        return store(trail.heading).busy.has(trail.account);
    }

    private boolean isBusy(long account, Join ring) {
        return ring.forward().wasBusyAt(account)
                || ring.backward().wasBusyAt(account)
                || shelf(Heading.FORWARD, account).size() >= WELL_KNOWN
                || shelf(Heading.BACKWARD, account).size() >= WELL_KNOWN;
    }

    private void addUnproven(Leg leg) {
        for (var heading : Heading.values()) {
            if (store(heading).entries.get() < MAX_UNPROVEN_ENTRIES
                    && shelf(heading, leg.from(heading)).wantsUnproven(leg)) {
                add(heading, leg);
            }
        }
    }

    private void add(Heading heading, Leg leg) {
        var store = store(heading);
        store.mark(leg.from(heading));
        store.shelves.compute(leg.from(heading), (_, old) -> {
            var before = old == null ? Shelf.EMPTY : old;
            var after = before.with(leg, heading);
            store.entries.addAndGet(after.size() - before.size());
            return after;
        });
        if (store.entries.get() > MAX_ENTRIES) {
            byHeading = emptyStores();
        }
    }

    private Store store(Heading heading) {
        return byHeading.get(heading.ordinal());
    }

    private static List<Store> emptyStores() {
        return List.of(new Store(), new Store());
    }
}
