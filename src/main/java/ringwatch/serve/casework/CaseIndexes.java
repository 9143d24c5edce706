package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Saved;
import ringwatch.serve.query.Inquiries.Moment;
import ringwatch.serve.query.Read;

/**
 * Keeps the {@link CaseIndex} of the large cases that this node has lately read, and the actions and flags that those have yet to hear of. So
 * reading a case again costs only what has happened since. It stores nothing: an index that is lost is made again from the shards.
 */
public final class CaseIndexes {
    /** A smaller one is made anew in one page. */
    private static final int LEAST_MEMBERS = 64;

    private static final int MAX_CASES = 128;

    /** For one call. The next goes on from there. */
    private static final int MAX_QUERIES = 16;

    /** In about 4 MiB. */
    static final int MAX_DEEDS = 1 << 15;

    /** Owned by the query loop. The one that was read last comes last. */
    private final SequencedMap<String, CaseIndex> kept = new LinkedHashMap<>();

    /** All above {@link #after}, oldest first. The front loop adds to them. */
    private final ArrayDeque<CaseIndex.News> deeds = new ArrayDeque<>();

    private long after = Long.MAX_VALUE;
    private long flagOfActionAt;

    private final AtomicLong pagesBehind = new AtomicLong();

    /** It is given all changes above this position, each before any query can read at it. */
    public synchronized void beginAfter(long position) {
        deeds.clear();
        after = position;
    }

    /** Takes each event that is not packed. */
    public synchronized void onSaved(Saved saved) {
        long position = saved.position();
        if (saved.event() instanceof Event.Acted(var action)) {
            Deed.of(position, action).ifPresent(deeds::add);
            if (action.report() != null) {
                deeds.add(Deed.against(action.report(), position));
            }
            flagOfActionAt = action.flag().isPresent() ? position + 1 : 0;
        } else if (saved.event() instanceof Event.Flagged row
                && (row.flag() == Flag.MULE || row.flag() == Flag.EXEMPT_ACCOUNT)) {
            deeds.add(new CaseFlags.Row(position, row, position == flagOfActionAt));
        }
        while (deeds.size() > MAX_DEEDS) {
            after = deeds.remove().position();
        }
    }

    /** One that has all that was said of its members by then. It may lack the latest alerts, or all. */
    CaseIndex of(String id, Moment moment) {
        var index = kept.get(id);
        if (index != null && !index.isMostlyBelow(moment.cutoff().alerts()) && catchUp(index, moment)) {
            return index;
        }
        kept.remove(id);
        return new CaseIndex(moment.lastPosition());
    }

    /** False if it is too far behind. A query that is further behind may have added to it since it was last caught up. */
    boolean catchUp(CaseIndex index, Moment moment) {
        if (index.heardThrough() >= moment.lastPosition()) {
            return true;
        }
        var news = above(index.heardThrough());
        news.ifPresent(some -> index.hear(some, moment.lastPosition()));
        return news.isPresent();
    }

    /** Runs a query again as long as it runs out of time or memory while a large case is being indexed. Any thread may call. */
    <T> CompletableFuture<Read<T>> untilIndexed(Supplier<CompletableFuture<Read<T>>> query) {
        return untilIndexed(query, MAX_QUERIES);
    }

    private <T> CompletableFuture<Read<T>> untilIndexed(Supplier<CompletableFuture<Read<T>>> query, int left) {
        long before = pagesBehind.get();
        return query.get()
                .thenCompose(read -> read instanceof Read.Unavailable<T> && pagesBehind.get() > before && left > 1
                        ? untilIndexed(query, left - 1)
                        : CompletableFuture.completedFuture(read));
    }

    /** After each page, so that the next query goes on where one has ended. */
    void keep(String id, CaseIndex index, boolean isBehind) {
        if (index.size() >= LEAST_MEMBERS) {
            pagesBehind.addAndGet(isBehind ? 1 : 0);
            kept.putLast(id, index);
            long members = kept.values().stream().mapToLong(CaseIndex::size).sum();
            while (kept.size() > MAX_CASES || members > CaseIndex.MAX_MEMBERS) {
                members -= kept.pollFirstEntry().getValue().size();
            }
        }
    }

    private synchronized Optional<List<CaseIndex.News>> above(long position) {
        var news = new ArrayList<CaseIndex.News>();
        for (var deed : deeds.reversed()) {
            if (deed.position() <= position) {
                break;
            }
            news.add(deed);
        }
        return Optional.of(news.reversed()).filter(_ -> position >= after);
    }
}
