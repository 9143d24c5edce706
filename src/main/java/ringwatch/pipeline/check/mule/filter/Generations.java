package ringwatch.pipeline.check.mule.filter;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Saved;

/**
 * The filters over one account table, and which of them serves a position. They change only under the lock of {@link Filters}.
 *
 * <p>There is mostly one filter. Once much of it is stale, another is built from a higher floor to replace it. A check below
 * every floor has one built from a lower floor. There are never more than two, which is what the heap has room for. Once the
 * newer is complete, the older serves only the positions below the newer's floor, and follows no more events.
 */
final class Generations {
    private static final int MAX_FILTERS = 2;

    final LinkGraph.Context context;

    private final Thresholds limits;
    private final Notices notices;

    /** Lowest floor first. Each change makes a new array. */
    private volatile Filter[] filters;

    Generations(LinkGraph.Context context, Filter... filters) {
        this.context = context;
        this.limits = context.limits();
        this.notices = context.notices();
        this.filters = filters;
    }

    AccountTable table() {
        return context.table();
    }

    Stream<Filter> all() {
        return Stream.of(filters);
    }

    boolean isEmpty() {
        return filters.length == 0;
    }

    Filter newest() {
        return filters[filters.length - 1];
    }

    /** Null if the position lies below every floor. */
    @Nullable
    Filter bestAt(long position) {
        Filter best = null;
        for (var filter : filters) {
            if (filter.graph.floor <= position && (best == null || isBetter(filter, best, position))) {
                best = filter;
            }
        }
        return best;
    }

    boolean watches(long account) {
        for (var filter : filters) {
            if (filter.watches(account)) {
                return true;
            }
        }
        return false;
    }

    boolean links(Event event) {
        for (var filter : filters) {
            if (filter.linkOf(event) != null) {
                return true;
            }
        }
        return false;
    }

    /** With the table. */
    long bytes() {
        long bytes = table().log().bytes();
        for (var filter : filters) {
            bytes += filter.bytes();
        }
        return bytes;
    }

    void follow(Saved saved) {
        for (int i = firstFollowing(); i < filters.length; i++) {
            filters[i].follow(saved);
        }
    }

    /** The first filter reaches back to the position that the node started from. */
    void advance(long start) {
        if (filters.length == 0) {
            reachBack(start);
        }
        shed();
        for (var filter : filters) {
            filter.advance();
        }
        renew();
    }

    Stream<Filter> following() {
        return Stream.of(filters).skip(firstFollowing());
    }

    private int firstFollowing() {
        return isOlderReplaced() ? 1 : 0;
    }

    /** It then lacks events, so it must never outlast the newer. */
    private boolean isOlderReplaced() {
        return filters.length == MAX_FILTERS && filters[1].hasCaughtUp();
    }

    /** For one with a higher floor than the other. */
    private static boolean isBetter(Filter filter, Filter other, long position) {
        return filter.hasCaughtUp()
                || (filter.graph.covers(Level.NEIGHBOUR, position)
                        && !other.graph.hasRead(Level.NEIGHBOUR, other.graph.floor));
    }

    /** While the newer of two is being built, the check has to wait and ask again. */
    void reachBack(long position) {
        if (notices.isCurrent
                && table().has(AccountTable.MULES)
                && (filters.length == 0 || filters[0].graph.floor > position)) {
            if (isOlderReplaced()) {
                dropOldest();
            }
            if (filters.length < MAX_FILTERS) {
                var filter = build(Math.max(0, position - limits.lateness()), true);
                filters = Stream.concat(Stream.of(filter), Stream.of(filters)).toArray(Filter[]::new);
            } else {
                filters[1].graph.isAwaited = true;
            }
        }
    }

    /** A late check keeps the older filter while the newer is merely stale, but not while it grows for want of new sketches. */
    private void renew() {
        if (isOlderReplaced()
                && (notices.count - filters[0].graph.lastUsedNotice > limits.idleNotices()
                        || filters[1].legs.haveOutgrownSketches())) {
            dropOldest();
        }
        long floor = filters.length == 1 ? filters[0].betterFloor() : -1;
        if (floor >= 0) {
            filters = new Filter[] {filters[0], build(floor, false)};
        }
    }

    /** Hubs can gain neighbours faster than a filter is built. Out of room, an outgrown one goes at once, and checks wait for the next. */
    private void shed() {
        while (bytes() > limits.sharedBytes()
                && Stream.of(filters).anyMatch(filter -> filter.legs.haveOutgrownSketches())) {
            dropOldest();
            if (filters.length == 0) {
                reachBack(notices.through);
            }
        }
    }

    private Filter build(long floor, boolean isAwaited) {
        var filter = new Filter(context, Filter.State.from(floor), FilterImage.empty(limits.chunkBits()));
        filter.graph.isAwaited = isAwaited;
        // The one that it is to replace serves as well meanwhile, unless that is dear or the heap is short.
        filter.graph.isLeisurely = () -> !filter.graph.isAwaited
                && !filter.isComplete()
                && !filters[0].isDear()
                && bytes() < limits.sharedBytes();
        table().forEachMuleSince(floor, filter::addMule);
        filter.advance();
        return filter;
    }

    private void dropOldest() {
        filters[0].close();
        filters = Arrays.copyOfRange(filters, 1, filters.length);
    }
}
