package ringwatch.store.edges;

import java.util.ArrayList;
import java.util.List;
import ringwatch.store.DiskWaits;
import ringwatch.store.Fetch;

/**
 * One reader's view of a part of a list whose entries are on disk. It holds the few blocks that it last needed. A read of any
 * other may wait for the disk, or throw {@link ringwatch.store.WouldWait}. For one thread at a time.
 */
final class ColdPart extends SortedEdges {
    /** A part up to this size is read at once, and a longer one by zones. */
    private static final int AT_ONCE = 2 * ZONE_EDGES;

    /** Each miss reads this many times as far ahead as the last. */
    private static final int GROWTH = 4;

    /** A reader that has come further than this is a scan or a copy, whose blocks would only push out better ones. */
    private static final int MOST_CACHED = GROWTH * ZONE_EDGES;

    private static final int MOST_AHEAD = 128 * ZONE_EDGES;

    /** So many other parts of a band are fetched along. A doubling of amounts spans no more. */
    private static final int MOST_FELLOWS = 8;

    private final ColdAccount account;
    private final Run run;
    private final ColdEntries entries;
    private final EntryLayout layout;
    private final int from;
    private final int to;

    private Window window = Window.EMPTY;
    private int windowFrom;
    private int windowTo;
    private int ahead = ZONE_EDGES;

    ColdPart(ColdAccount account, int from, int to) {
        this.account = account;
        this.from = from;
        this.to = to;
        run = account.run;
        entries = account.entries;
        layout = run.layout();
    }

    void giveTo(Source.Parts parts) {
        parts.accept(this, from, to);
    }

    /** Adds what it takes to bring one end into the cache, if anything. */
    void want(boolean lowEnd, List<Fetch> fetches) {
        int index = lowEnd ? from : to - 1;
        int first = firstBlock(index, ZONE_EDGES);
        int last = lastBlock(index, ZONE_EDGES);
        if (!entries.areCached(first, last)) {
            fetches.add(entries.fromDisk(account.firstToRead(first), account.lastToRead(last), true, _ -> {}));
        }
    }

    @Override
    long other(int index) {
        return layout.other(windowOn(index), index);
    }

    @Override
    long amount(int index) {
        return layout.amount(windowOn(index), index);
    }

    @Override
    long time(int index) {
        return layout.time(windowOn(index), index);
    }

    @Override
    long ref(int index) {
        return layout.ref(windowOn(index), index);
    }

    @Override
    long sortKey(int index) {
        return SortKey.ofEdge(amount(index), time(index));
    }

    @Override
    int bucket(int index) {
        return entries.summary.bucket(index);
    }

    @Override
    long firstKeyOf(int zone) {
        return run.firstKeyOf(zone);
    }

    @Override
    long minTime() {
        return run.minTime();
    }

    @Override
    long maxTime() {
        return run.maxTime();
    }

    @Override
    boolean zoneOverlaps(int index, long minAmount, long maxAmount) {
        return run.zoneOverlaps(index, minAmount, maxAmount);
    }

    /** A longer one is of one bucket, and ends within a zone of where the band does. */
    @Override
    boolean isCountedWhole() {
        return to - from > AT_ONCE;
    }

    /** A search that turns out needless might have read the disk. */
    @Override
    int searchesAtOnce() {
        return 1;
    }

    /** It reads entries only if some share the key's bucket and period. */
    @Override
    int seek(int low, int high, long key) {
        var summary = entries.summary;
        int bucket = SortKey.bucketOf(key);
        long time = SortKey.timeOf(key);
        int period = summary.period(time);
        int start = summary.seek(low, high, bucket, period);
        if (time <= minTime()) {
            return start;
        }
        int end = summary.seek(start, high, bucket, period + 1);
        return time > maxTime() || start == end ? end : super.seek(start, end, key);
    }

    private Window windowOn(int index) {
        if (index < windowFrom || index >= windowTo) {
            moveTo(index);
        }
        return window;
    }

    private void moveTo(int index) {
        int first = firstBlock(index, ZONE_EDGES);
        int last = lastBlock(index, ZONE_EDGES);
        var cached = entries.fromCache(first, last);
        if (cached != null) {
            hold(cached, first, last);
        } else if (index < windowFrom) {
            read(index, firstBlock(index, ahead), last);
        } else {
            read(index, first, lastBlock(index, ahead));
        }
    }

    private void read(int index, int firstNeeded, int lastNeeded) {
        int first = account.firstToRead(firstNeeded);
        int last = account.lastToRead(lastNeeded);
        var fetches = new ArrayList<Fetch>();
        // If the wait is refused, another thread makes the fetches while this part is read on. So they must not touch
        // it.
        var blocks = new Window[1];
        fetches.add(entries.fromDisk(first, last, ahead <= MOST_CACHED, fetched -> blocks[0] = fetched));
        var fellows = account.parts();
        int own = fellows.indexOf(this);
        for (int step = 1; step < fellows.size() && step <= MOST_FELLOWS; step++) {
            var fellow = fellows.get((own + step) % fellows.size());
            if (fellow.windowTo == 0) {
                fellow.want(index - from < to - index, fetches);
            }
        }
        DiskWaits.await(fetches);
        hold(blocks[0], first, last);
        ahead = Math.min(GROWTH * ahead, MOST_AHEAD);
    }

    private void hold(Window blocks, int first, int last) {
        window = blocks;
        windowFrom = entries.firstOf(first);
        windowTo = entries.firstOf(last + 1);
    }

    /** Of so many edges that end with an entry's zone. */
    private int firstBlock(int index, int edges) {
        return entries.blockOf(to - from <= AT_ONCE ? from : Math.max(from, (index | (ZONE_EDGES - 1)) + 1 - edges));
    }

    /** Of so many edges that begin with an entry's zone. */
    private int lastBlock(int index, int edges) {
        return entries.blockOf((to - from <= AT_ONCE ? to : Math.min(to, (index & -ZONE_EDGES) + edges)) - 1);
    }
}
