package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/** Keeps one hub's {@link ThinnedList} true as transfers are announced. Guarded by the lock of {@link DeadEnds}. */
final class Thinning {
    /** More payments than this to one payee are kept as if followed at once, so that no announcement has many to look through. */
    private static final int MAX_AT_ONE_PAYEE = 64;

    private static final long[] NONE = {};

    final long hub;

    /** The scanned payments by payee, as in a slice. */
    private final Long2ObjectOpenHashMap<long[]> payments = new Long2ObjectOpenHashMap<>();

    /** By ref, for those that a leg follows: the time before which none does. */
    private final Long2LongOpenHashMap followedFrom = new Long2LongOpenHashMap();

    /** By ref, what the list still lacks. */
    private final Long2ObjectOpenHashMap<long[]> newlyKept = new Long2ObjectOpenHashMap<>();

    private ThinnedList list = ThinnedList.EMPTY;
    private Edges.Cut through = list.through();
    private long scanned;

    Thinning(long hub) {
        this.hub = hub;
    }

    long scanned() {
        return scanned;
    }

    ThinnedList list() {
        if (!newlyKept.isEmpty() || !through.equals(list.through())) {
            list = list.with(newlyKept.values(), through);
            newlyKept.clear();
            newlyKept.trim();
        }
        return list;
    }

    void onAnnounced(Leg leg) {
        follow(leg, ThinnedList.EMPTY.through());
    }

    /** False if no leg of this payer changes anything. */
    boolean mayMatter(long payer) {
        return payer == hub || payments.containsKey(payer);
    }

    /** Takes in a scan. What it returns must be given the legs that were announced between the scan's position and now. */
    Consumer<Leg> extend(HubScan scan) {
        long[] edges = scan.slice().edges();
        for (int at = 0; at < edges.length; at += STRIDE) {
            long[] others = payments.getOrDefault(edges[at], NONE);
            if (others.length == MAX_AT_ONE_PAYEE * STRIDE) {
                keep(edges, at, 0);
            } else {
                long[] more = Arrays.copyOf(others, others.length + STRIDE);
                System.arraycopy(edges, at, more, others.length, STRIDE);
                payments.put(edges[at], more);
                onFollowed(edges, at, scan.followedFrom()[at / STRIDE]);
            }
        }
        scanned += edges.length / STRIDE;
        var before = through;
        through = scan.slice().cut();
        return leg -> follow(leg, before);
    }

    private void follow(Leg leg, Edges.Cut after) {
        if (leg.payer() == hub
                && !after.isPast(Direction.OUT, leg.timeMicros(), leg.ref())
                && through.isPast(Direction.OUT, leg.timeMicros(), leg.ref())) {
            // A payment that arrives late may have been followed long ago.
            keep(new long[] {leg.payee(), leg.amount(), leg.timeMicros(), leg.ref()}, 0, 0);
        }
        long[] edges = payments.getOrDefault(leg.payer(), NONE);
        for (int at = 0; at < edges.length; at += STRIDE) {
            long amount = edges[at + 1];
            if (leg.timeMicros() > edges[at + 2]
                    && leg.amount() <= amount
                    && leg.amount() >= Heading.FORWARD.least(amount)) {
                onFollowed(edges, at, leg.timeMicros());
            }
        }
    }

    private void onFollowed(long[] edges, int at, long timeMicros) {
        if (timeMicros < followedFrom.getOrDefault(edges[at + 3], HubScan.NEVER)) {
            followedFrom.put(edges[at + 3], timeMicros);
            keep(edges, at, timeMicros);
        }
    }

    private void keep(long[] edges, int at, long followedFromMicros) {
        newlyKept.put(
                edges[at + 3], new long[] {edges[at], edges[at + 1], edges[at + 2], edges[at + 3], followedFromMicros});
    }
}
