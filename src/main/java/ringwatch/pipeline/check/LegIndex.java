package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * Live transfers at consecutive positions, by the keys of their accounts. A transfer stays packed until a search asks about
 * one of those. The front loop makes it and marks the voids, and any thread reads it.
 */
final class LegIndex {
    /** A self-payment has no amount here, so it lies in no band. */
    private record Unpacked(long amount, long timeMicros, long ref) {}

    final long firstPosition;
    private final Keys keys;
    private final List<Saved> events;

    /** Each transfer's payer and then its payee. */
    private final long[] ends;

    /** Hash chains of the ends. A link is one more than the end's number, and 0 is none. */
    private final int[] heads;

    private final int[] links;
    private final boolean[] voids;

    /** Two threads may unpack one at once, to the same result. */
    private final @Nullable Unpacked[] unpacked;

    private int count;

    LegIndex(Keys keys, List<Saved> events, long firstPosition) {
        this.keys = keys;
        this.events = events;
        this.firstPosition = firstPosition;
        ends = new long[2 * events.size()];
        heads = new int[HashCommon.nextPowerOfTwo(2 * ends.length)];
        links = new int[ends.length];
        voids = new boolean[events.size()];
        unpacked = new Unpacked[events.size()];
        SavedEvents.sift(
                events,
                keys,
                (_, payer, payee) -> {
                    add(payer, payee);
                    return false;
                },
                saved -> add(
                        keys.key(transferOf(saved).payer()),
                        keys.key(transferOf(saved).payee())));
    }

    static int side(Edges.Band band) {
        return band.direction() == Direction.OUT ? 0 : 1;
    }

    void noteIn(LastLegs last) {
        for (int end = 0; end < ends.length; end++) {
            last.note(ends[end], end % 2, firstPosition + end / 2);
        }
    }

    long lastPosition() {
        return firstPosition + voids.length - 1;
    }

    void markIfVoid(long position) {
        if (has(position)) {
            voids[(int) (position - firstPosition)] = true;
        }
    }

    boolean isVoid(long position) {
        return has(position) && voids[(int) (position - firstPosition)];
    }

    /** Adds the band's edges that lie strictly between two positions. */
    void find(Edges.Band band, long above, long below, LongArrayList edges) {
        int side = side(band);
        for (int link = heads[slot(band.account(), side)]; link != 0; link = links[link - 1]) {
            int end = link - 1;
            long position = firstPosition + end / 2;
            if (ends[end] != band.account() || end % 2 != side || position <= above || position >= below) {
                continue;
            }
            var leg = unpack(end / 2);
            if (leg.amount >= Math.max(1, band.minAmount())
                    && leg.amount <= band.maxAmount()
                    && band.spans(leg.timeMicros, leg.ref)) {
                edges.add(ends[end ^ 1]);
                edges.add(leg.amount);
                edges.add(leg.timeMicros);
                edges.add(leg.ref);
            }
        }
    }

    private boolean has(long position) {
        return position >= firstPosition && position <= lastPosition();
    }

    private void add(long payer, long payee) {
        addEnd(payer);
        addEnd(payee);
    }

    private void addEnd(long key) {
        int slot = slot(key, count % 2);
        ends[count] = key;
        links[count] = heads[slot];
        heads[slot] = ++count;
    }

    private int slot(long key, int side) {
        return ((int) HashCommon.mix(key) ^ side) & (heads.length - 1);
    }

    private Unpacked unpack(int number) {
        var leg = unpacked[number];
        if (leg == null) {
            var transfer = transferOf(events.get(number));
            leg = new Unpacked(
                    transfer.isLeg() ? transfer.amountMinor() : 0,
                    transfer.timeMicros(),
                    Ref.of(firstPosition + number, keys.shard(transfer.id())));
            unpacked[number] = leg;
        }
        return leg;
    }

    private static Transfer transferOf(Saved saved) {
        return ((Event.Live) saved.event()).transfer();
    }
}
