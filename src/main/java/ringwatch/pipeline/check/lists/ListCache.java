package ringwatch.pipeline.check.lists;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Ref;
import ringwatch.store.Selection;
import ringwatch.store.edges.CachedList;

/**
 * The cached lists. Searches read them from any thread with no lock, the writer adds what each notice brings, and a {@link ListKeeper}
 * says which there are.
 *
 * <p>Why a list is whole: it is loaded at the very notice from which it is followed, and a notice has no void legs. It is taken out of
 * the readers' sight before the first notice that it misses is counted as followed.
 */
public final class ListCache {
    /** Who answered a probe of one of the largest lists. */
    public enum Source {
        CACHE,
        /** The shard, since the list is not chosen or not yet loaded. */
        NOT_CACHED,
        /** The shard, since this node's writer has not seen the search's notice. */
        BEHIND,
        /** The shard, which leaves out dead ends or has yet to try. */
        THINNED
    }

    /** The last notice, and a way to read as of it on the keeper's loop. */
    record Notice(long through, Consumer<Consumer<Reads>> background) {}

    /** A probe costs its asker and its shard about as much as this many edges. */
    private static final int PROBE_EDGES = 8;

    /** The recent edges are weighed each time that so many were added. */
    private static final int WEIGHED_EVERY = 4096;

    final Keys keys;
    final CacheLimits limits;

    private final Map<Source, LongAdder> probes = new EnumMap<>(Source.class);
    private volatile ListTable known = ListTable.EMPTY;
    private volatile long followedThrough;
    private volatile long forgottenThrough;

    // Changed under this object's lock, which the writer and the keeper share.
    private volatile ListTable followed = ListTable.EMPTY;
    private volatile @Nullable Notice latest;
    private long importedRows;
    private int unweighed;

    public ListCache(Keys keys, CacheLimits limits) {
        this.keys = keys;
        this.limits = limits;
        Stream.of(Source.values()).forEach(source -> probes.put(source, new LongAdder()));
    }

    /** One that nobody fills. */
    public static ListCache none(Keys keys) {
        return new ListCache(keys, CacheLimits.DEFAULT);
    }

    /**
     * A band's list, whole from above one position through another, or null if its shard is to be asked.
     *
     * @param mayThin whether the shard may leave out dead ends
     */
    public CachedList.@Nullable View find(Edges.Band band, long above, long through, boolean mayThin) {
        return find(known.get(band.account(), band.direction()), above, through, mayThin);
    }

    /** Whether {@link #find} is likely to give a list. It is for planning, and counts nothing. */
    public boolean has(long account, Direction direction, long through, boolean mayThin) {
        var list = known.get(account, direction);
        var copy = list == null || (mayThin && list.mayBeThinned()) ? null : list.copy;
        return copy != null && copy.isWhole() && through <= followedThrough;
    }

    /** Selects from either list of an account as of a position, or is null if its shard is to be asked. */
    public @Nullable Function<Selection, List<Edge>> selector(long account, long above, long through) {
        var lists = known;
        var out = find(lists.get(account, Direction.OUT), above, through, false);
        var in = find(lists.get(account, Direction.IN), above, through, false);
        if (out == null || in == null) {
            return null;
        }
        return selection -> (selection.band().direction() == Direction.OUT ? out : in).select(selection, through);
    }

    /** A probe that {@link #find} was asked about has found edges, here or at the shard. */
    public void onListed(Edges.Band band, Edges.Slice slice, boolean mayThin) {
        var list = known.get(band.account(), band.direction());
        if (list != null && !(mayThin && list.mayBeThinned())) {
            list.read.addAndGet(slice.edges().length / Edges.Slice.STRIDE);
            if (mayThin && !list.hasCrowd && slice.remaining() >= limits.crowdEdges()) {
                list.hasCrowd = true;
            }
        }
    }

    /**
     * Writer. The events are those that the notice newly covers, without the void ones.
     *
     * @param lacksLegs whether the shards got edges that are not among them. The lists are loaded anew once such notices end. They are dropped
     *     in this same step, so that none can be begun at the notice before
     */
    public synchronized void onAnnounced(
            long through, List<Saved> events, boolean lacksLegs, Consumer<Consumer<Reads>> background) {
        if (lacksLegs) {
            followed.all().forEach(list -> list.copy = null);
            followed = ListTable.EMPTY;
            importedRows = Integer.MAX_VALUE;
        }
        var lists = followed;
        if (!lists.all().isEmpty()) {
            SavedEvents.forEachLeg(
                    events,
                    keys,
                    (_, payer, payee) ->
                            lists.get(payer, Direction.OUT) != null || lists.get(payee, Direction.IN) != null,
                    this::follow);
        }
        if (events instanceof SavedEvents packed && !packed.isEmpty() && packed.isBulk()) {
            importedRows += packed.size();
        }
        latest = new Notice(through, background);
        followedThrough = through;
    }

    /** Writer. No later transfer's search sees the edges through this position. */
    public void onForgot(long position) {
        forgottenThrough = position;
    }

    public long probes(Source source) {
        return Objects.requireNonNull(probes.get(source)).sum();
    }

    /** How many lists answer probes, or with false, are still being loaded. */
    public long lists(boolean whole) {
        return copies().filter(copy -> copy.isWhole() == whole).count();
    }

    public long bytes() {
        return copies().mapToLong(copy -> copy.runBytes() + copy.recentBytes()).sum();
    }

    long recentBytes() {
        return copies().mapToLong(CachedList::recentBytes).sum();
    }

    ListTable known() {
        return known;
    }

    /** The lists that are cached must be among them. */
    void know(List<LargeList> lists) {
        known = new ListTable(lists);
    }

    /** Null before the first. */
    @Nullable
    Notice latest() {
        return latest;
    }

    long forgottenThrough() {
        return forgottenThrough;
    }

    /** Since the last call. */
    synchronized long takeImportedRows() {
        long rows = importedRows;
        importedRows = 0;
        return rows;
    }

    /** The copy gets every edge above the notice that this returns. There must have been one. */
    synchronized Notice startFollowing(LargeList list, CachedList copy) {
        list.copy = copy;
        followed = new ListTable(
                Stream.concat(followed.all().stream(), Stream.of(list)).toList());
        return Objects.requireNonNull(latest);
    }

    synchronized void drop(LargeList list) {
        list.copy = null;
        followed = new ListTable(
                followed.all().stream().filter(LargeList::isCached).toList());
    }

    private CachedList.@Nullable View find(@Nullable LargeList list, long above, long through, boolean mayThin) {
        if (list == null) {
            return null;
        } else if (mayThin && list.mayBeThinned()) {
            count(Source.THINNED);
            return null;
        }
        list.read.addAndGet(PROBE_EDGES);
        // Read first: a copy that is still there afterwards has missed none of those notices.
        boolean isFollowed = through <= followedThrough;
        var copy = list.copy;
        var view = copy == null ? null : copy.above(above);
        count(view == null ? Source.NOT_CACHED : isFollowed ? Source.CACHE : Source.BEHIND);
        return isFollowed ? view : null;
    }

    private void follow(long position, long id, long payer, long payee, long amountMinor, long timeMicros) {
        long ref = Ref.of(position, keys.shard(id));
        var out = copyOf(payer, Direction.OUT);
        if (out != null) {
            out.add(payee, amountMinor, timeMicros, ref);
        }
        var in = copyOf(payee, Direction.IN);
        if (in != null) {
            in.add(payer, amountMinor, timeMicros, ref);
        }
        if (++unweighed == WEIGHED_EVERY) {
            unweighed = 0;
            shed();
        }
    }

    /** When edges come faster than the keeper seals them, the list with the most gives way. */
    private void shed() {
        if (recentBytes() > limits.recentBytes()) {
            followed.all().stream()
                    .max(Comparator.comparingLong(
                            list -> Objects.requireNonNull(list.copy).recentBytes()))
                    .ifPresent(this::drop);
        }
    }

    private @Nullable CachedList copyOf(long account, Direction direction) {
        var list = followed.get(account, direction);
        return list == null ? null : list.copy;
    }

    private Stream<CachedList> copies() {
        return followed.all().stream().flatMap(list -> Stream.ofNullable(list.copy));
    }

    private void count(Source source) {
        Objects.requireNonNull(probes.get(source)).increment();
    }
}
