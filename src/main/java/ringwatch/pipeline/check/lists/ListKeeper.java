package ringwatch.pipeline.check.lists;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.lists.ListQuestions.PageOfList;
import ringwatch.store.Memory;
import ringwatch.store.edges.CachedList;

/** Fills a {@link ListCache} and keeps it within its room: it surveys the shards, loads one list at a time, and merges. Owned by one loop. */
public final class ListKeeper {
    /** What it needs to know of its node. */
    public interface Host {
        /** False until the node has caught up with the log, and on one that runs no checks. */
        boolean isCurrent();

        boolean holds(int shard);

        /** How much memory the lists may take now. */
        long roomBytes();
    }

    private static final int TICKS_PER_SURVEY = 5;

    /** While an import brings more rows in a tick, and for one survey's time after, the lists are about to change and none is loaded. */
    private static final int IMPORT_ROWS = 25_000;

    // Rests, while notices come. Pages then take 7 MB a second at most, and merges about a fifth of a core.
    private static final long PAGE_REST_NANOS = Nanos.millis(25);
    private static final long MERGE_REST_NANOS = Nanos.millis(2);

    /** The cache may have dropped it meanwhile. */
    private record Kept(LargeList list, CachedList copy) {
        @SuppressWarnings("ReferenceEquality") // A list that is loaded again gets another copy.
        boolean isFollowed() {
            return list.copy == copy;
        }
    }

    private final ListCache cache;
    private final Host host;
    private final Memory memory;
    private final HeapAccount.Holding heap;
    private final ListChoice choice;
    private final long seed;
    private final List<Kept> kept = new ArrayList<>();
    private List<LargeList> chosen = List.of();
    private boolean isStarted;
    private int ticksToSurvey;
    private boolean isSurveying;
    private boolean isLoading;
    private boolean isMerging;
    private long throughAtTick;
    private boolean hadNotices;

    /** Nodes with different seeds load their lists in different orders, so that they do not all ask one shard. */
    public ListKeeper(ListCache cache, Host host, Memory memory, HeapAccount heap, long seed) {
        this.heap = new HeapAccount.Holding(heap);
        this.cache = cache;
        this.host = host;
        this.memory = memory;
        this.choice = new ListChoice(cache.limits);
        this.seed = seed;
    }

    /**
     * Called now and then by one thread, with the loop where the cache's background reads run. A node that has always held many of the shards
     * never wakes that loop.
     */
    public void startIfNeeded(Loop loop) {
        if (!isStarted && host.isCurrent() && shardsToSurvey().length > 0) {
            isStarted = true;
            loop.every(cache.limits.tickNanos(), this::tick);
        }
    }

    /** One round of upkeep. What it begins goes on by itself. */
    public void tick() {
        var notice = cache.latest();
        if (notice == null) {
            return;
        }
        hadNotices = notice.through() > throughAtTick;
        throughAtTick = notice.through();
        if (cache.takeImportedRows() > IMPORT_ROWS) {
            ticksToSurvey = TICKS_PER_SURVEY;
            chosen = List.of();
        } else if (--ticksToSurvey <= 0 && !isSurveying) {
            ticksToSurvey = TICKS_PER_SURVEY;
            survey(notice);
        }
        if (cache.bytes() > host.roomBytes()) {
            keepOnly(choice.among(cache.known().all(), host.roomBytes()));
        }
        releaseDropped();
        heap.resize(cache.recentBytes());
        startMerging(notice);
    }

    private int[] shardsToSurvey() {
        int all = cache.keys.shards();
        int[] others =
                IntStream.range(0, all).filter(shard -> !host.holds(shard)).toArray();
        return all - others.length < cache.limits.mostHeldShare() * all ? others : new int[0];
    }

    private void survey(ListCache.Notice notice) {
        int[] others = shardsToSurvey();
        if (others.length == 0) {
            onSurveyed(List.of());
        } else {
            isSurveying = true;
            notice.background().accept(reads -> ListSurvey.take(cache, others, reads, this::onSurveyed));
        }
    }

    private void onSurveyed(List<LargeList> lists) {
        isSurveying = false;
        chosen = choice.among(lists, host.roomBytes());
        keepOnly(chosen);
        cache.know(lists);
        if (!isLoading) {
            loadNext();
        }
    }

    private void keepOnly(List<LargeList> lists) {
        var staying = new HashSet<>(lists);
        kept.stream()
                .filter(one -> one.isFollowed() && !staying.contains(one.list))
                .forEach(one -> cache.drop(one.list));
    }

    private void releaseDropped() {
        var dropped = kept.stream().filter(one -> !one.isFollowed()).toList();
        kept.removeAll(dropped);
        dropped.forEach(one -> one.copy.release());
    }

    private void loadNext() {
        var next = chosen.stream()
                .filter(list -> !list.isCached())
                .min(Comparator.comparingLong(list -> HashCommon.murmurHash3(list.account ^ seed)));
        isLoading = next.isPresent();
        next.ifPresent(list -> {
            // One that the cache sheds is not tried again before the next survey.
            chosen = chosen.stream().filter(other -> !other.equals(list)).toList();
            var one = new Kept(list, new CachedList(list.account, list.direction, memory, sealedEdges(list)));
            kept.add(one);
            var notice = cache.startFollowing(list, one.copy);
            notice.background().accept(reads -> load(one, notice, new byte[0], reads));
        });
    }

    /** Up to a third fewer than the limit. All nodes follow the same edges, and would otherwise merge a large list in the same second. */
    private int sealedEdges(LargeList list) {
        int most = cache.limits.sealedEdges();
        return most - Math.floorMod(HashCommon.murmurHash3(list.account ^ seed), most / 3 + 1);
    }

    private void load(Kept one, ListCache.Notice notice, byte[] from, Reads reads) {
        var list = one.list;
        var question = new PageOfList(list.account, list.direction, notice.through(), from, cache.limits.stepEdges());
        reads.ask(cache.keys.shard(list.account), question, page -> {
            if (one.isFollowed()) {
                one.copy.load(page);
            }
            if (one.isFollowed() && page.next().length > 0) {
                rest(PAGE_REST_NANOS, reads, later -> load(one, notice, page.next(), later));
            } else {
                startMerging(notice);
                rest(PAGE_REST_NANOS, reads, _ -> loadNext());
            }
        });
    }

    private void startMerging(ListCache.Notice notice) {
        if (!isMerging && !kept.isEmpty()) {
            isMerging = true;
            notice.background().accept(reads -> merge(List.copyOf(kept), 0, reads));
        }
    }

    /** Passes over the lists once, a step at a time. */
    private void merge(List<Kept> lists, int from, Reads reads) {
        for (int i = from; i < lists.size(); i++) {
            var one = lists.get(i);
            if (one.isFollowed() && one.copy.tidy(cache.limits.stepEdges(), cache.forgottenThrough())) {
                int unfinished = i;
                rest(MERGE_REST_NANOS, reads, later -> merge(lists, unfinished, later));
                return;
            }
        }
        isMerging = false;
    }

    private void rest(long nanos, Reads reads, Consumer<Reads> then) {
        reads.after(hadNotices ? nanos : 0, then);
    }
}
