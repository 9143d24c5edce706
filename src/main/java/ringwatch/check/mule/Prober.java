package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.check.mule.Ask.Leads;
import ringwatch.check.mule.Ask.Probe;
import ringwatch.check.mule.Ask.Probed;
import ringwatch.check.mule.Ask.Retry;
import ringwatch.cluster.Question.Lane;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges;
import ringwatch.graph.reference.AccountState;
import ringwatch.graph.reference.ReferenceData;
import ringwatch.graph.reference.Span;
import ringwatch.model.Keys;

/** Answers probes on an account's shard, by sifting its edges through this node's filter. */
final class Prober {
    /** Scanning so many edges is cheaper than reading the account's facts, and mostly makes that needless. */
    private static final int FEW_EDGES = 128;

    /** In the quick lane, a step of long work is this many times smaller. */
    private static final int QUICK_DIVISOR = 4;

    private static final int PAGES_BEFORE_A_SCAN = 2;

    private final Keys keys;
    private final Edges edges;
    private final ReferenceData reference;
    private final Filters filters;
    private final Limits limits;

    Prober(Keys keys, Edges edges, ReferenceData reference, Filters filters, Limits limits) {
        this.keys = keys;
        this.edges = edges;
        this.reference = reference;
        this.filters = filters;
        this.limits = limits;
    }

    Probed answer(Probe probe) {
        long key = keys.key(probe.account());
        if (probe.goal() == Goal.NOTHING) {
            return withLeads(stateOf(probe), () -> Leads.NONE);
        }
        long degree = EdgePage.degree(edges, key);
        if (probe.retries() > 0) {
            // The first answer gave the account's standing.
            return new Probed(
                    false, null, degree > limits.busyEdges() ? fromKept(key, degree, probe) : byScanning(key, probe));
        } else if (degree > limits.busyEdges()) {
            return unlessExempt(key, probe, () -> fromKept(key, degree, probe));
        } else if (degree > FEW_EDGES) {
            return unlessExempt(key, probe, () -> byScanning(key, probe));
        }
        var leads = byScanning(key, probe);
        return leads.isNone()
                        && filters.at(
                                probe.position(), filter -> filter.isUnlinked(key, probe.goal(), probe.position()))
                ? Probed.DEAD_END
                : withLeads(stateOf(probe), () -> leads);
    }

    private Probed unlessExempt(long key, Probe probe, Supplier<Leads> leads) {
        if (filters.isExemptAndNoMule(probe.account(), key, probe.position())) {
            return Probed.DEAD_END;
        }
        var state = stateOf(probe);
        if (state.exempt().set()) {
            filters.onExemptRead(probe.account(), state.exempt().since(), probe.position());
        }
        return withLeads(state, leads);
    }

    private AccountState stateOf(Probe probe) {
        return reference.account(probe.account(), Span.at(probe.position()));
    }

    private static Probed withLeads(AccountState state, Supplier<Leads> leads) {
        if (state.mule().set()) {
            return new Probed(true, state.customer(), Leads.NONE);
        }
        return state.exempt().set() ? Probed.DEAD_END : new Probed(false, state.customer(), leads.get());
    }

    private Leads byScanning(long key, Probe probe) {
        var sieve = new Sieve(filters, probe);
        edges.scan(key, Direction.IN, probe.position(), sieve);
        edges.scan(key, Direction.OUT, probe.position(), sieve);
        return sieve.leads();
    }

    private Leads fromKept(long key, long degree, Probe probe) {
        if (probe.goal() == Goal.MULE
                && filters.at(
                        probe.position(), filter -> filter.hasNoLegToMule(probe.account(), key, probe.position()))) {
            return Leads.NONE;
        }
        boolean slow = probe.lane() == Lane.SLOW;
        if (slow && filters.withBusy(busy -> busy.hasNoRoomFor(key))) {
            return byScanning(key, probe);
        }
        int steps = slow ? limits.pageEdges() : Math.ceilDiv(limits.pageEdges(), QUICK_DIVISOR);
        // The shard may be dropped under a read. What is kept would outlast that, and serve again if the shard came
        // back.
        BooleanSupplier isStillHere = () -> EdgePage.degree(edges, key) >= degree;
        // Only a search that has run out of leads reads on, so an account that is near a mule is seldom read whole.
        if (probe.retries() > 0 && (slow || isStillSmall(key)) && mayNeedEarlierEdges(key, probe)) {
            filters.withBusy(busy -> busy.nextPage(key)).ifPresent(unread -> readPage(key, unread, steps, isStillHere));
        }
        if (slow) {
            filters.at(probe.position(), filter -> picking(filter, key, probe))
                    .ifPresent(scan -> scan.run(edges, isStillHere));
        }
        return filters.at(probe.position(), filter -> sift(filter, key, probe, 2 * steps));
    }

    private boolean mayNeedEarlierEdges(long key, Probe probe) {
        return filters.at(probe.position(), filter -> {
            var own = filters.hub(key);
            return own == null || !own.isRead() || picking(filter, key, probe).isPresent();
        });
    }

    private Optional<Picking> picking(Filter filter, long key, Probe probe) {
        var sieves = Stream.concat(
                Stream.of(filter.contents.nearKeys),
                filter.liveCrowds(probe.position()).stream()
                        .filter(filter::isSteady)
                        .map(crowd -> crowd.keys));
        return Picking.ifNeeded(filters, key, kept(key), sieves.toList());
    }

    private BusyAccount kept(long key) {
        return filters.withBusy(busy -> busy.get(key));
    }

    /** Many searches may want one account at once. In the quick lane they would all read the same pages, beside the checks. */
    private boolean isStillSmall(long key) {
        return filters.withBusy(busy -> busy.get(key).size()) < (long) QUICK_DIVISOR * limits.pageEdges();
    }

    private Leads sift(Filter filter, long key, Probe probe, int steps) {
        var sifted = kept(key).siftedBy(filter.contents.nearKeys);
        boolean sure = sifted.catchUp(steps) && filter.covers(Stage.toKnow(probe.goal()), probe.position());
        var leads = sifted.leads(probe.goal(), probe.beforeRef(), probe.maxLeads());
        // The first lead is nearly always good, so the sketch and the crowds are left for a retry.
        boolean isThorough = leads.isEmpty() || probe.retries() > 0;
        sure &= sifted.lacksNone(probe.goal(), isThorough ? filters.hub(key) : null, steps);
        if (probe.goal() == Goal.NEAR && !filter.liveCrowds(probe.position()).isEmpty()) {
            sure &= isThorough && addFromCrowds(filter, key, probe, steps, leads);
        }
        return probe.leads(
                sifted.leads(Goal.MULE, probe.beforeRef(), 1),
                leads,
                sure,
                sure ? Retry.SOON : retry(filter, key, probe));
    }

    /** A page or two often have a lead, and cost far less than a scan. */
    private Retry retry(Filter filter, long key, Probe probe) {
        if (filter.awaitsHub(probe.goal(), probe.position())) {
            return Retry.PATIENTLY;
        }
        boolean isScanDue = probe.retries() >= PAGES_BEFORE_A_SCAN
                && picking(filter, key, probe).isPresent();
        return isScanDue ? Retry.SLOWLY : Retry.SOON;
    }

    /** Returns whether every live crowd has been sifted to its end. */
    private boolean addFromCrowds(Filter filter, long key, Probe probe, int steps, LongArrayList leads) {
        boolean whole = true;
        var crowds = filter.liveCrowds(probe.position());
        if (!crowds.stream().allMatch(filter::isSteady)) {
            return false;
        }
        for (var crowd : crowds) {
            var sifted = kept(key).siftedBy(crowd.keys);
            int share = Math.ceilDiv(steps, crowds.size());
            whole &= sifted.catchUp(share);
            whole &= sifted.lacksNone(Goal.NEAR, filters.hub(key), share);
            leads.addAll(sifted.leads(Goal.NEAR, probe.beforeRef(), probe.maxLeads()));
        }
        leads.unstableSort(LongComparators.OPPOSITE_COMPARATOR);
        leads.size(Math.min(leads.size(), probe.maxLeads()));
        return whole;
    }

    private void readPage(long key, BusyAccount.Unread unread, int limit, BooleanSupplier isStillHere) {
        var page = EdgePage.read(edges, key, unread.from(), limit, unread.position());
        if (isStillHere.getAsBoolean()) {
            filters.onPage(key, unread, page);
        }
    }
}
