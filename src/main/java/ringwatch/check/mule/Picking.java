package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges;

/**
 * One scan of a hub's unread edges, which keeps those that a filter lets through. That is many times quicker than keeping
 * them all. It takes the filters' lock for a batch at a time.
 */
final class Picking implements Edges.Visitor {
    private final Filters filters;
    private final long key;
    private final BusyAccount account;
    private final long position;
    private final List<NearKeys> wanted;
    private final int[] arrivals;
    private final LongArrayList others = new LongArrayList();
    private final LongArrayList refs = new LongArrayList();

    private Picking(Filters filters, long key, BusyAccount account, long position, List<NearKeys> wanted) {
        this.filters = filters;
        this.key = key;
        this.account = account;
        this.position = position;
        this.wanted = wanted;
        this.arrivals = wanted.stream().mapToInt(keys -> keys.arrivals().size()).toArray();
    }

    /** Under the lock. Empty unless the account's sketch has shown that one of these may lack an edge. */
    static Optional<Picking> ifNeeded(Filters filters, long key, BusyAccount account, List<NearKeys> sieves) {
        var wanted = sieves.stream()
                .filter(keys -> account.siftedBy(keys).needsPicking())
                .toList();
        return Optional.ofNullable(account.unread())
                .filter(_ -> !wanted.isEmpty())
                .map(unread -> new Picking(filters, key, account, unread.position(), wanted));
    }

    /** Without the lock. It counts as done only if the account's edges are still here afterwards. */
    void run(Edges edges, BooleanSupplier isStillHere) {
        for (var direction : Direction.values()) {
            edges.scan(key, direction, position, this);
        }
        if (!isStillHere.getAsBoolean()) {
            return;
        }
        filters.withBusy(busy -> {
            keepBatch(busy);
            for (int i = 0; i < arrivals.length; i++) {
                account.onPicked(wanted.get(i), arrivals[i]);
            }
            return this;
        });
    }

    @Override
    public boolean visit(long other, long amountMinor, long timeMicros, long ref) {
        others.add(other);
        refs.add(ref);
        if (refs.size() == Sieve.BATCH_EDGES) {
            filters.withBusy(this::keepBatch);
        }
        return true;
    }

    private Picking keepBatch(BusyAccounts busy) {
        for (var keys : wanted) {
            for (int i = 0; i < refs.size(); i++) {
                if (keys.mayReach(others.getLong(i), Goal.NEAR)) {
                    busy.pick(key, account, others.getLong(i), refs.getLong(i));
                }
            }
        }
        others.clear();
        refs.clear();
        return this;
    }
}
