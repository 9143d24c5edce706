package ringwatch.store.edges;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges;
import ringwatch.store.Memory;
import ringwatch.store.Ref;
import ringwatch.store.Selection;

/**
 * A copy of one list in memory alone, laid out as a shard's is: runs under a recent part. The writer adds the edges that are
 * announced above some position, while a slow thread loads those through it and then keeps the runs few. Any thread reads.
 */
public final class CachedList {
    /** The list at one moment. It has every edge that was added before, and may gain later ones. */
    public static final class View {
        private final Shard parts;
        private final long erasedThrough;

        private View(Shard parts, long erasedThrough) {
            this.parts = parts;
            this.erasedThrough = erasedThrough;
        }

        /** As {@link Edges#slice}. */
        public Edges.Slice slice(Edges.Band band, int limit, long position) {
            return parts.slice(band, limit, Shard.lastRefOf(position));
        }

        /** As {@link Edges#select}. */
        public List<Edge> select(Selection selection, long position) {
            return Selector.select(parts, selection, Shard.lastRefOf(position));
        }
    }

    /** A merge of the runs from a number on, and of so many of the oldest recent lists. */
    private record Rewrite(RunInMemory run, int firstRun, int recent, long erasedThrough) {}

    private final long account;
    private final Direction direction;
    private final Memory memory;
    private final int sealedEdges;

    /** Changed under this object's lock. */
    private volatile View view = new View(Shard.EMPTY, 0);

    private volatile boolean isWhole;

    // The writer's.
    private @Nullable RecentLists growing;
    private int grown;

    // The slow thread's.
    private boolean hasLastPage;
    private @Nullable Rewrite rewrite;

    /** Recent edges go into a run once there are {@code sealedEdges}. */
    public CachedList(long account, Direction direction, Memory memory, int sealedEdges) {
        this.account = account;
        this.direction = direction;
        this.memory = memory;
        this.sealedEdges = sealedEdges;
    }

    /** Null until it is loaded, or if it may lack edges above this position because they were forgotten later. */
    public @Nullable View above(long forgottenThrough) {
        var now = isWhole ? view : null;
        return now != null && now.erasedThrough <= forgottenThrough ? now : null;
    }

    /** Writer. Positions never fall. */
    public void add(long other, long amountMinor, long timeMicros, long ref) {
        if (growing == null || grown == sealedEdges) {
            growing = new RecentLists(0, new NewEdges());
            grown = 0;
            addNewest(growing);
        }
        growing.add(account, direction, other, amountMinor, timeMicros, ref);
        grown++;
    }

    /** Slow thread. Takes the pages in order. */
    public void load(EdgeStore.Page page) {
        replace(view.parts.runs().length, RunInMemory.copyOf(page.edges(), memory), 0, 0);
        hasLastPage = page.next().length == 0;
    }

    /** Slow thread. Merges up to so many edges, leaving out the forgotten ones. Returns whether there was any such work. */
    public boolean tidy(int maxEdges, long forgottenThrough) {
        var work = rewrite == null && hasLastPage ? plan(forgottenThrough) : rewrite;
        rewrite = work;
        if (work != null && !work.run.write(maxEdges)) {
            rewrite = null;
            replace(work.firstRun, work.run.finish(), work.recent, work.erasedThrough);
            isWhole = true;
        }
        return work != null;
    }

    /** Slow thread. Nothing more is loaded or merged. */
    public void release() {
        memory.onUnused(runBytes() + (rewrite == null ? 0 : rewrite.run.bytes()));
    }

    public boolean isWhole() {
        return isWhole;
    }

    /** Outside the heap. */
    public long runBytes() {
        return bytesOf(List.of(view.parts.runs()));
    }

    /** On the heap. */
    public long recentBytes() {
        return Stream.of(view.parts.recent()).mapToLong(Recent::bytes).sum();
    }

    /** The newest recent lists may still grow, so they stay. */
    private @Nullable Rewrite plan(long forgottenThrough) {
        var parts = view.parts;
        var runs = List.of(parts.runs());
        int recent = Math.max(0, parts.recent().length - 1);
        long minRef = Ref.of(forgottenThrough + 1, 0);
        long newEdges = (long) recent * sealedEdges;
        int firstRun = !isWhole || Source.boundsOf(runs).minRef() < minRef
                ? 0
                : MergePolicy.firstToMergeWith(
                        runs.stream().mapToLong(Run::size).toArray(), newEdges);
        if (firstRun == runs.size() && recent == 0) {
            return null;
        }
        var merged = new Shard(
                0,
                runs.subList(firstRun, runs.size()).toArray(Run[]::new),
                Stream.of(parts.recent()).limit(recent).toArray(RecentLists[]::new));
        long edges = newEdges + Stream.of(merged.runs()).mapToLong(Run::size).sum();
        var merge = Merge.ofList(merged, Merge.Place.firstOf(account, direction), minRef, Shard.MAX_REF);
        return new Rewrite(new RunInMemory(merge, merged.sources(), edges, memory), firstRun, recent, forgottenThrough);
    }

    private synchronized void addNewest(RecentLists lists) {
        view = new View(view.parts.withNewest(lists), view.erasedThrough);
    }

    private void replace(int firstRun, Run run, int recent, long erasedThrough) {
        var runs = new ArrayList<>(List.of(view.parts.runs()));
        var replaced = runs.subList(firstRun, runs.size());
        memory.onUnused(bytesOf(replaced));
        replaced.clear();
        runs.add(run);
        synchronized (this) {
            view = new View(
                    view.parts.withRuns(runs).withOldestRecent(recent, List.of()),
                    Math.max(view.erasedThrough, erasedThrough));
        }
    }

    private static long bytesOf(List<Run> runs) {
        return runs.stream().mapToLong(Run::fileBytes).sum();
    }
}
