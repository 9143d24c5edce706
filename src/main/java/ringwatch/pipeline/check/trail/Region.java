package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.store.Edges;

/**
 * Accounts that no leg leaves in one heading, whatever its time or amount. So no ring runs through a transfer that enters
 * the region from outside.
 *
 * <p>Every leg from a member leads to a member, unless that member is still to be listed, or the leg lies above
 * {@link #closedThrough} and its far end is among the exits. Lists are read as of the last notice and every later leg
 * is shown to {@link #follow}, so none is missed. A region that grows on a <em>base</em> counts that one's members as its own.
 */
final class Region {
    private static final int ACCOUNTS_AT_ONCE = 1024;
    private static final int EDGES_AT_ONCE = 2 * HardSearches.STEP_WORK;

    final Heading heading;

    private final @Nullable Region base;
    private final LongOpenHashSet members = new LongOpenHashSet();
    private final LongOpenHashSet exits = new LongOpenHashSet();

    /** Three longs for each member: itself, and the trail time and the ref through which its legs have been listed. */
    private final LongArrayFIFOQueue unlisted = new LongArrayFIFOQueue();

    private final long begunAt;
    private long closedThrough;
    private boolean coversExitsOfBase;
    private long work;

    private Region(Heading heading, @Nullable Region base, long position) {
        this.heading = heading;
        this.base = base;
        this.begunAt = position;
        this.closedThrough = position;
    }

    /** All that can be reached from one account, once it is listed. The position is that of the last notice. */
    static Region around(long account, Heading heading, @Nullable Region base, long position) {
        var region = new Region(heading, base, position);
        region.add(account);
        return region;
    }

    /** All that can be reached from the exits, which this region needs in order to be closed through the last notice. */
    Region aroundExits(long position) {
        var region = new Region(heading, this, position);
        region.coversExitsOfBase = true;
        exits.forEach(region::add);
        return region;
    }

    boolean contains(long account) {
        return members.contains(account) || (base != null && base.contains(account));
    }

    /** Whether it has the start and not the goal. */
    boolean parts(Ends ends) {
        return contains(ends.start(heading)) && !contains(ends.goal(heading));
    }

    /** For a region that is listed, and has no base. */
    boolean rulesOut(Ends ends) {
        return ends.position() <= closedThrough && parts(ends);
    }

    boolean hasExits() {
        return !exits.isEmpty();
    }

    boolean isListed() {
        return unlisted.isEmpty();
    }

    int size() {
        return members.size() + exits.size();
    }

    long work() {
        return work;
    }

    void follow(long payer, long payee) {
        long to = heading == Heading.FORWARD ? payee : payer;
        if (members.contains(heading == Heading.FORWARD ? payer : payee) && !contains(to)) {
            exits.add(to);
        }
    }

    /** After the notice's legs were followed. */
    void onAnnounced(long through) {
        closedThrough = exits.isEmpty() ? through : closedThrough;
    }

    List<Wanted> nextRound() {
        int accounts = Math.min(unlisted.size() / 3, ACCOUNTS_AT_ONCE);
        var round = new ArrayList<Wanted>(accounts);
        for (int i = 0; i < accounts; i++) {
            long account = unlisted.dequeueLong();
            long after = unlisted.dequeueLong();
            var band = heading.band(
                    account, 1, Transfer.MAX_AMOUNT_MINOR, after, unlisted.dequeueLong(), -Heading.DAWN - 1);
            round.add(new Wanted(band, Math.min(EDGES_AT_ONCE / accounts, Probe.MAX_LIMIT)));
        }
        return round;
    }

    /** Returns whether a leg leads to an account of which {@code isOpposite} holds. */
    boolean absorb(List<Wanted> round, List<Edges.Slice> slices, LongPredicate isOpposite) {
        boolean met = false;
        for (int i = 0; i < round.size(); i++) {
            var slice = slices.get(i);
            for (int at = 0; at < slice.edges().length; at += STRIDE) {
                met |= add(slice.edges()[at]) && isOpposite.test(slice.edges()[at]);
            }
            if (slice.remaining() > 0) {
                queue(
                        round.get(i).band().account(),
                        heading.listedThrough(slice.cut()),
                        slice.cut().ref());
            }
            work += Probe.LOOKUP_WORK + slice.edges().length / STRIDE;
        }
        return met;
    }

    /** Whether the account was reached from where this region started, and is not just a member of its base. */
    boolean hasReached(long account) {
        return members.contains(account);
    }

    /** Once it is listed: this region joined with its base. The position is that of the last notice. */
    Region withBase(long position) {
        if (base == null) {
            exits.removeIf((long exit) -> members.contains(exit));
            onAnnounced(position);
            return this;
        }
        base.members.addAll(members);
        base.exits.addAll(exits);
        base.exits.removeIf((long exit) -> base.members.contains(exit));
        base.closedThrough = coversExitsOfBase ? begunAt : Math.min(closedThrough, base.closedThrough);
        base.onAnnounced(position);
        return base;
    }

    private boolean add(long account) {
        boolean isNew = (base == null || !base.contains(account)) && members.add(account);
        if (isNew) {
            queue(account, Heading.DAWN, Edges.Band.FROM_THE_FIRST);
        }
        return isNew;
    }

    private void queue(long account, long after, long pastRef) {
        unlisted.enqueue(account);
        unlisted.enqueue(after);
        unlisted.enqueue(pastRef);
    }
}
