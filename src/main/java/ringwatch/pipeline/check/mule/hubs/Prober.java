package ringwatch.pipeline.check.mule.hubs;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.WhileHeld;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.pipeline.check.mule.filter.WantedKeys;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * Answers probes on an account's shard, from memory and the edge store alone. An account is scanned, at first only
 * until there is a lead. If a hub shows none early on, its edges are kept, within a limit for all hubs together: a
 * number of edges, and the bytes that are free in the heap's account.
 *
 * <p>At the limit it reads no more, rather than forget a hub that is in use: hubs that pushed each other out would never be
 * read to their end. One is forced out only when new edges, selections or other holders have used up a margin beyond the limit.
 */
public final class Prober {
    private final Keys keys;
    private final Edges edges;
    private final Filters filters;
    private final Thresholds limits;
    private final HeapAccount heap;
    private final WhileHeld<KeptHubs> hubs;
    private final SavedEvents.Sieve touchesHub = (_, payer, payee) -> isKept(payer) || isKept(payee);
    private final Consumer<Saved> follow = this::follow;

    private volatile long notices;
    private long announced;

    /** {@code holdings} gives another object whenever the shards that this node holds have changed. */
    public Prober(
            Keys keys, Edges edges, Filters filters, Thresholds limits, Supplier<Object> holdings, HeapAccount heap) {
        this.heap = heap;
        this.keys = keys;
        this.edges = edges;
        this.filters = filters;
        this.limits = limits;
        this.hubs = new WhileHeld<>(holdings, KeptHubs::new);
    }

    /** From any thread. */
    public Probe.Leads answer(Probe probe) {
        var wanted = wantedBy(probe);
        if (wanted == null) {
            return probe.unanswered(Probe.Retry.LATER);
        }
        var scanned = isKept(probe.account()) ? null : scan(probe, wanted, limits.scanEdges());
        return scanned == null ? fromKept(probe, wanted) : scanned;
    }

    /** On the writer's thread, before any probe that needs the notice. */
    public synchronized void onAnnounced(long through, List<Saved> events) {
        var kept = hubs.get();
        if (!kept.all().isEmpty()) {
            SavedEvents.sift(events, keys, touchesHub, follow);
        }
        announced = through;
        notices = notices + 1;
        makeRoom();
    }

    /** Does a slice of what a probe of a hub would have to, and returns whether more is left and has room. From any thread. */
    boolean readAhead(long account, WantedKeys wanted) {
        if (isFull()) {
            return false;
        }
        var hub = kept(account);
        hub.lastUsedNotice = notices;
        hub.readOn(edges, limits.sliceEdges());
        return !hub.select(wanted, limits.sliceEdges());
    }

    /** Forgets hubs if they no longer fit. From any thread. */
    public void giveWay() {
        if (isOverfull()) {
            makeRoom();
        }
    }

    public long bytes() {
        return hubs.get().bytes();
    }

    /** Null until this node knows them at the probe's position. */
    private @Nullable WantedKeys wantedBy(Probe probe) {
        var target = probe.target();
        if (target == null) {
            return filters.neighboursAt(probe.position());
        }
        return target != Probe.ANY_MULE || filters.hasFlags(probe.position())
                ? Probe.keysOf(target, filters.table())
                : null;
    }

    private synchronized void makeRoom() {
        var kept = hubs.get();
        while (isFull() && !kept.all().isEmpty()) {
            var oldest = Collections.min(kept.all(), Comparator.comparingLong(hub -> hub.lastUsedNotice));
            if (!isOverfull() && notices - oldest.lastUsedNotice <= limits.idleNotices()) {
                break;
            }
            kept.forget(oldest);
        }
    }

    private synchronized void dropForgotten(Probe probe) {
        var kept = hubs.get();
        kept.all().stream()
                .filter(hub -> hub.account != probe.account() && hub.isMostlyForgotten(probe))
                .forEach(kept::forget);
    }

    private Probe.Leads fromKept(Probe probe, WantedKeys wanted) {
        // Selections grow with probes, and no notice need come between those.
        giveWay();
        var hub = kept(probe.account());
        hub.lastUsedNotice = notices;
        boolean isSlow = probe.lane() == Question.Lane.SLOW;
        var leads = hub.leads(probe, wanted, limits.sliceEdges());
        // Only a search that has run out of leads reads on, so a hub that is near a mule is seldom read whole.
        if (probe.isSettledBy(leads)) {
            return leads;
        }
        boolean isLong = isLargeHub(probe.account());
        int slices = isSlow ? Thresholds.LONG_STEP : isLong ? 0 : 1;
        for (; slices > 0 && !probe.isSettledBy(leads) && hasRoomFor(hub); slices--) {
            hub.readOn(edges, limits.sliceEdges());
            leads = hub.leads(probe, wanted, limits.sliceEdges());
        }
        if (probe.isSettledBy(leads)) {
            return leads;
        }
        if (isSlow && !hasRoomFor(hub)) {
            dropForgotten(probe);
        }
        if (!hasRoomFor(hub)) {
            // At once, since the next probe might find the hub forgotten and begin again.
            return isSlow
                    ? Objects.requireNonNull(scan(probe, wanted, Long.MAX_VALUE))
                    : probe.unanswered(Probe.Retry.SLOWLY);
        }
        return isLong ? new Probe.Leads(leads.refs(), leads.beforeRef(), Probe.Retry.SLOWLY) : leads;
    }

    private boolean hasRoomFor(KeptEdges hub) {
        return hub.isWhole() ? !isOverfull() : !isFull();
    }

    /** No check could read so large a hub in time, and all that tried would fill the loops that other banks' checks need. */
    boolean isLargeHub(long account) {
        return isLongWork(edges.degree(account, Direction.IN) + edges.degree(account, Direction.OUT));
    }

    boolean isLongWork(long edgesToRead) {
        return edgesToRead > (long) Probe.QUICK_ATTEMPTS * limits.sliceEdges();
    }

    /** Null if the account has more edges than that, unless a first attempt has found a lead among them. */
    private Probe.@Nullable Leads scan(Probe probe, WantedKeys wanted, long maxEdges) {
        var leads = probe.leadsTo(wanted);
        var scan = new Edges.Visitor() {
            final LongArrayList refs = new LongArrayList(0);
            long left = maxEdges;

            @Override
            public boolean visit(long other, long amountMinor, long timeMicros, long ref) {
                if (probe.wants(ref) && leads.test(other)) {
                    refs.add(ref);
                    if (refs.size() > 2 * probe.maxLeads()) {
                        probe.keepNewest(refs);
                    }
                }
                return --left >= 0 && (probe.attempt() > 0 || refs.size() < probe.maxLeads());
            }
        };
        boolean isWhole = edges.scan(probe.account(), Direction.IN, probe.position(), scan)
                && edges.scan(probe.account(), Direction.OUT, probe.position(), scan);
        if (!isWhole && (scan.refs.isEmpty() || probe.attempt() > 0)) {
            return null;
        } else if (scan.refs.isEmpty()) {
            return Probe.Leads.NONE;
        }
        probe.keepNewest(scan.refs);
        return probe.answer(scan.refs, isWhole);
    }

    private KeptEdges kept(long account) {
        var hub = hubs.get().find(account);
        if (hub != null) {
            return hub;
        }
        synchronized (this) {
            return hubs.get().keep(account, announced, limits.chunkBits());
        }
    }

    private void follow(Saved saved) {
        if (saved.event() instanceof Event.Payment payment && payment.transfer().isLeg()) {
            long payer = keys.key(payment.transfer().payer());
            long payee = keys.key(payment.transfer().payee());
            long ref = Ref.of(saved.position(), keys.shard(payment.transfer().id()));
            add(payer, payee, ref);
            add(payee, payer, ref);
        }
    }

    private void add(long account, long other, long ref) {
        var hub = hubs.get().find(account);
        if (hub != null) {
            hub.add(other, ref);
        }
    }

    private boolean isKept(long account) {
        return hubs.get().find(account) != null;
    }

    private boolean isFull() {
        var kept = hubs.get();
        return kept.edges() > limits.keptEdges() || kept.bytes() > Math.max(0, heap.freeBytes()) / 8 * 7;
    }

    private boolean isOverfull() {
        var kept = hubs.get();
        return kept.edges() > 2 * limits.keptEdges() || kept.bytes() > Math.max(0, heap.freeBytes());
    }
}
