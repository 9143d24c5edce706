package ringwatch.check.trail;

import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The legs between busy accounts that this node's searches have found in rings. The same few legs close most accidental
 * rings, and a leg stays as long as the retention, so they are worth keeping. Nothing but speed depends on them. For any thread.
 */
final class KnownLegs {
    /** At this many entries, about 100 MB, all are forgotten and learnt anew. A leg has one for each heading. */
    private static final int MAX_ENTRIES = 1_000_000;

    /** An account with this many known legs counts as busy even if a search never had to probe it. */
    private static final int WELL_KNOWN = 8;

    private final List<ConcurrentHashMap<Long, Shelf>> byHeading =
            List.of(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    private final AtomicLong entries = new AtomicLong();

    Shelf shelf(Heading heading, long account) {
        return byHeading.get(heading.ordinal()).getOrDefault(account, Shelf.EMPTY);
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

    private boolean isBusy(long account, Join ring) {
        return ring.forward().wasBusyAt(account)
                || ring.backward().wasBusyAt(account)
                || shelf(Heading.FORWARD, account).size() >= WELL_KNOWN
                || shelf(Heading.BACKWARD, account).size() >= WELL_KNOWN;
    }

    private void add(Heading heading, Leg leg) {
        byHeading.get(heading.ordinal()).compute(leg.from(heading), (_, old) -> {
            var before = old == null ? Shelf.EMPTY : old;
            var after = before.with(leg);
            entries.addAndGet(after.size() - before.size());
            return after;
        });
        if (entries.get() > MAX_ENTRIES) {
            entries.set(0);
            byHeading.forEach(ConcurrentHashMap::clear);
        }
    }
}
