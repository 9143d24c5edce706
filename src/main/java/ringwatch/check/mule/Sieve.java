package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import ringwatch.check.mule.Ask.Leads;
import ringwatch.check.mule.Ask.Probe;
import ringwatch.check.mule.Ask.Retry;
import ringwatch.graph.Edges;

/** Picks one probe's leads out of the edges that a scan shows it, taking the filter's lock for a batch at a time. */
final class Sieve implements Edges.Visitor {
    static final int BATCH_EDGES = 2_048;

    private final Filters filters;
    private final Probe probe;
    private final LongArrayList others = new LongArrayList();
    private final LongArrayList refs = new LongArrayList();
    private final LongArrayList found = new LongArrayList();
    private long toMule;
    private boolean sure = true;
    private boolean awaitsHub;

    Sieve(Filters filters, Probe probe) {
        this.filters = filters;
        this.probe = probe;
    }

    @Override
    public boolean visit(long other, long amountMinor, long timeMicros, long ref) {
        if (ref < probe.beforeRef()) {
            others.add(other);
            refs.add(ref);
        }
        if (refs.size() == BATCH_EDGES) {
            siftBatch();
        }
        return true;
    }

    Leads leads() {
        siftBatch();
        var retry = awaitsHub && !sure ? Retry.PATIENTLY : Retry.SOON;
        return probe.leads(toMule == 0 ? LongArrayList.of() : LongArrayList.of(toMule), found, sure, retry);
    }

    private void siftBatch() {
        sure &= filters.at(probe.position(), this::sift);
        others.clear();
        refs.clear();
        found.unstableSort(LongComparators.OPPOSITE_COMPARATOR);
        found.size(Math.min(found.size(), probe.maxLeads()));
    }

    /** Returns whether every edge that can matter got through. */
    private boolean sift(Filter filter) {
        boolean covered = filter.covers(Stage.toKnow(probe.goal()), probe.position());
        // Rather than wait for thousands of reads, let the search try each neighbour of this account.
        boolean all =
                !covered && filter.covers(Stage.MULES, probe.position()) && filter.lagsOnNeighbours(probe.position());
        awaitsHub = !covered && filter.awaitsHub(probe.goal(), probe.position());
        for (int i = 0; i < refs.size(); i++) {
            if (all || filter.mayReach(others.getLong(i), probe.goal(), probe.position())) {
                found.add(refs.getLong(i));
                if (filter.watches(others.getLong(i))) {
                    toMule = Math.max(toMule, refs.getLong(i));
                }
            }
        }
        return covered || all;
    }
}
