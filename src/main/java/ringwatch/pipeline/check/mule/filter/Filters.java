package ringwatch.pipeline.check.mule.filter;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.cluster.ledger.ReferenceRows;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Reads;

/**
 * One node's account table and its filters, and the lock on changing them.
 *
 * <p>There is mostly one filter. Once much of it is stale, another is built from a higher floor to replace it. A check below
 * every floor has one built from a lower floor. There are never more than two, which is what the heap has room for. Once the
 * newer is complete, the older serves only the positions below the newer's floor, and follows no more events.
 */
public final class Filters {
    /** All that is stored. */
    record Image(long through, EntryLog.Image table, Filter.State state, EntryLog.Image filter) {}

    private static final int MAX_FILTERS = 2;

    /** A batch with more events is taken for part of an import, which no check follows closely. */
    private static final int MOST_LIVE_EVENTS = 1_000;

    private final Keys keys;
    private final Thresholds limits;
    private final Optional<FilterFiles> files;
    private final HeapAccount.Holding memory;

    private final SavedEvents.Sieve touchesMule = (_, payer, payee) -> watches(payer) || watches(payee);
    private final SavedEvents.Sieve bearsOnFilters = new Following();
    private final Consumer<Saved> follow = this::follow;
    private final Consumer<Saved> prefetch = this::prefetch;
    private volatile Notices notices;
    private volatile LinkGraph.Context context;
    private AccountLoader loader;
    /** Lowest floor first. Each change makes a new array. */
    private volatile Filter[] filters = {};

    /** The position that the node started from, or -1 before the first notice. */
    private volatile long start = -1;

    /** Null unless the node has started without a filter, and has no warm one yet. */
    private @Nullable NoticeTape tape;

    private @Nullable Runnable onCopyWanted;

    /** With no files, nothing is stored, and exemptions and countries are left on the shards. Indexing files takes seconds. */
    public Filters(Keys keys, Thresholds limits, Optional<FilterFiles> files, HeapAccount heap) {
        this(
                keys,
                limits,
                files,
                new HeapAccount.Holding(heap),
                files.flatMap(kept -> kept.read(limits)),
                Optional.empty());
    }

    /** One with an {@code heir} only makes an image ready for that one, and has its lock. */
    private Filters(
            Keys keys,
            Thresholds limits,
            Optional<FilterFiles> files,
            HeapAccount.Holding memory,
            Optional<Image> stored,
            Optional<Filters> heir) {
        this.memory = memory;
        this.notices = new Notices(heir.orElse(this));
        this.keys = keys;
        this.limits = limits;
        this.files = files;

        context = newContext(stored.map(Image::table).orElse(EntryLog.Image.empty(limits.chunkBits())));
        loader = newLoader();
        stored.ifPresent(image -> {
            notices.through = image.through;
            filters = new Filter[] {new Filter(context, image.state, image.filter)};
        });
    }

    /** Whether {@link #table} knows all mules at a position. */
    public boolean hasFlags(long position) {
        return start >= 0 && position <= notices.through && table().has(AccountTable.MULES);
    }

    /** The position through which {@link #table} knows all mules, or -1. */
    public long flagsThrough() {
        long through = notices.through;
        return hasFlags(through) ? through : -1;
    }

    public AccountTable table() {
        return context.table();
    }

    /** False only if the payee's row is certainly in none of the subject's high-risk countries, but for that of its IBAN. */
    public boolean rowMayBeHighRisk(Subject subject) {
        return !hasFlags(subject.position())
                || table().rowMayName(
                                keys.key(subject.transfer().payee()),
                                subject.policy().highRiskCountries());
    }

    /** Null until a filter covers the neighbours at the position. If none ever would, one is built. */
    public @Nullable MuleNeighbours neighboursAt(long position) {
        if (!hasFlags(position)) {
            return null;
        }
        Filter best = null;
        for (var filter : filters) {
            if (filter.graph.floor <= position && (best == null || isBetter(filter, best, position))) {
                best = filter;
            }
        }
        if (best == null) {
            notices.change(() -> reachBack(position));
            return null;
        }
        // Written only when they change, since every check thread passes here.
        if (best.graph.lastUsedNotice != notices.count || !best.graph.isAwaited) {
            best.graph.lastUsedNotice = notices.count;
            best.graph.isAwaited = true;
        }
        return MuleNeighbours.at(table(), best, position);
    }

    /** These are not announced yet, and some may prove void. It changes nothing but speed. */
    public void onSaved(List<Saved> events) {
        if (events.size() <= MOST_LIVE_EVENTS) {
            SavedEvents.sift(events, keys, touchesMule, prefetch);
        }
    }

    public synchronized void onNotice(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        notices.background = background;
        if (start < 0) {
            begin(through);
        }
        take(through, events);
        if (tape != null) {
            tape.add(through, events);
            tape = isWarm() ? null : tape;
        }
        notices.count = notices.count + 1;
        notices.isBulk = events.size() > MOST_LIVE_EVENTS && events instanceof SavedEvents packed && packed.isBulk();
        advance();
    }

    /** Before the first notice. The task must not wait. */
    void whenCopyIsWanted(Runnable task) {
        onCopyWanted = task;
    }

    /** The position that another node's image must reach to be of use here, for as long as any would be. */
    synchronized OptionalLong wantsCopyThrough() {
        return tape == null || isWarm() ? OptionalLong.empty() : OptionalLong.of(tape.after());
    }

    synchronized Optional<Image> completeImage() {
        return following().filter(Filter::isComplete).findFirst().map(this::imageOf);
    }

    Footprint sizeOf(Image image) {
        return new Footprint(limits.maxBytes(), image.table.bytes(), image.filter.bytes());
    }

    boolean hasRoomFor(Footprint size) {
        return size.suits(limits);
    }

    /** Puts another node's image in the place of all that is here, and returns whether it did. Indexing it takes seconds, outside the lock. */
    boolean adopt(Image image) {
        var copy = new Filters(keys, limits, files, memory, Optional.of(image), Optional.of(this));
        boolean[] isAdopted = {false};
        notices.change(() -> {
            isAdopted[0] = wantsCopyThrough().orElse(Long.MAX_VALUE) <= image.through;
            if (isAdopted[0]) {
                takeOver(copy, Objects.requireNonNull(tape));
            }
        });
        return isAdopted[0];
    }

    private void takeOver(Filters copy, NoticeTape missed) {
        copy.notices.background = notices.background;
        copy.notices.count = notices.count;
        copy.notices.lastReference = copy.notices.through;
        copy.take(missed.after(), List.of());
        missed.notices().forEach(notice -> copy.take(notice.through(), notice.events()));
        tape = null;
        loader.stop();
        Stream.of(filters).forEach(Filter::close);
        // The copy reaches at least as far. So a check that reads these with no lock finds a table for any position
        // that it was promised.
        context = copy.context;
        filters = copy.filters;
        notices = copy.notices;
        loader = newLoader();
        advance();
    }

    private void take(long through, List<Saved> events) {
        if (SavedEvents.lacksLegs(events)) {
            // The legs of mules are here, but not those of accounts whose flags are still on their way.
            Stream.of(filters).forEach(Filter::expectNoFlag);
        }
        SavedEvents.sift(events, keys, bearsOnFilters, follow);
        notices.lastReference = Math.max(notices.lastReference, SavedEvents.lastReferenceRowIn(events));
        notices.isCurrent = through >= notices.through;
        notices.through = Math.max(through, notices.through);
    }

    private void advance() {
        if (notices.isCurrent) {
            loader.advance();
            if (filters.length == 0) {
                reachBack(start);
            }
            shed();
            for (var filter : filters) {
                filter.advance();
            }
            renew();
        }
        memory.resize(bytes());
    }

    /** For a check that waits. The reads that an import has put off go at once, since no further notice may ever come. */
    public void hurry() {
        if (notices.isBulk) {
            notices.change(() -> {
                notices.isBulk = false;
                Stream.of(filters).forEach(Filter::advance);
            });
        }
    }

    /** See {@link Filter#prepare}. What is left of an earlier preparation holds checks up from now on. */
    public void prepare(List<Event> events) {
        notices.change(() -> following().forEach(filter -> filter.prepare(events)));
    }

    /** Whether checks would have to wait for reads if the event were saved unprepared, as far as this node knows the mules. */
    public boolean bringsNeighbours(Event event) {
        for (var filter : filters) {
            if (filter.linkOf(event) != null) {
                return true;
            }
        }
        return Filter.muleOf(event) != null;
    }

    public synchronized boolean isPreparing() {
        return following().anyMatch(filter -> filter.graph.isPreparing());
    }

    /** A node that starts was not prepared for the flags that it replays, and reads for those first. */
    public synchronized boolean isWarm() {
        return following().anyMatch(filter -> filter.isWarm() && !filter.graph.holdsChecksUp());
    }

    /** About how much of the heap all this takes. */
    public long bytes() {
        long bytes = table().log().bytes();
        for (var filter : filters) {
            bytes += filter.bytes();
        }
        return bytes;
    }

    /** On a thread that may wait for the disk. */
    public void save() {
        files.ifPresent(stored -> image().ifPresent(image -> stored.save(image, limits.maxBytes())));
    }

    /** With the filter that reaches furthest back, of those that a start could use at once. */
    private synchronized Optional<Image> image() {
        return following()
                .filter(Filter::isWarm)
                .findFirst()
                .or(() -> following().findFirst())
                .map(this::imageOf);
    }

    private Image imageOf(Filter filter) {
        return new Image(notices.through, table().log().image(), filter.state(), filter.graph.log.image());
    }

    /** Files that are older than the node's start lack events that the log will not bring again. */
    private void begin(long through) {
        if (notices.through < through) {
            FilterFiles.reportNone(through);
            filters = new Filter[0];
            context = newContext(EntryLog.Image.empty(limits.chunkBits()));
            loader = newLoader();
            notices.through = through;
            if (onCopyWanted != null && through > 0) {
                tape = new NoticeTape(through, limits.maxBytes());
                onCopyWanted.run();
            }
        }
        if (notices.through == 0) {
            table().onLoaded(AccountTable.MULES);
            table().onLoaded(AccountTable.EXEMPTIONS);
        }
        notices.lastReference = notices.through;
        start = through;
    }

    private boolean watches(long account) {
        for (var filter : filters) {
            if (filter.watches(account)) {
                return true;
            }
        }
        return false;
    }

    private void prefetch(Saved saved) {
        if (saved.event() instanceof Event.Live live) {
            prefetch(live.transfer().payer(), live.transfer().payee());
            prefetch(live.transfer().payee(), live.transfer().payer());
        } else if (saved.event() instanceof Event.Flagged(Name mule, Flag flag, boolean remove)
                && flag == Flag.MULE
                && !remove
                && filters.length > 0) {
            notices.change(() -> context.prefetch().start(filters[filters.length - 1].graph, Level.MULE, mule));
        }
    }

    private void prefetch(Name mule, Name other) {
        if (watches(keys.key(mule))) {
            notices.change(() -> {
                var filter = filters[filters.length - 1];
                if (filter.legs.keepsLegsOf(mule, notices.through)) {
                    context.prefetch().start(filter.graph, Level.NEIGHBOUR, other);
                }
            });
        }
    }

    private void follow(Saved saved) {
        boolean matters = switch (saved.event()) {
            case Event.Payment payment ->
                payment.transfer().isLeg()
                        && touchesMule.mayMatter(
                                0,
                                keys.key(payment.transfer().payer()),
                                keys.key(payment.transfer().payee()));
            case Event.Account _, Event.Identifier _, Event.Flagged _, Event.HighRisk _, Event.Forgot _ -> true;
            default -> false;
        };
        if (matters && saved.position() > notices.through) {
            if (!(saved.event() instanceof Event.Payment)) {
                notices.lastReference = saved.position();
                table().add(saved);
                context.prefetch().follow(saved.event());
            }
            for (int i = firstFollowing(); i < filters.length; i++) {
                filters[i].follow(saved);
            }
        }
    }

    private Stream<Filter> following() {
        return Stream.of(filters).skip(firstFollowing());
    }

    private int firstFollowing() {
        return isOlderReplaced() ? 1 : 0;
    }

    /** It then lacks events, so it must never outlast the newer. */
    private boolean isOlderReplaced() {
        return filters.length == MAX_FILTERS && filters[1].isComplete();
    }

    /** For one with a higher floor than the other. */
    private static boolean isBetter(Filter filter, Filter other, long position) {
        return filter.isComplete()
                || (filter.graph.covers(Level.NEIGHBOUR, position)
                        && !other.graph.hasRead(Level.NEIGHBOUR, other.graph.floor));
    }

    /** While the newer of two is being built, the check has to wait and ask again. */
    private void reachBack(long position) {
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
        var filter = new Filter(context, Filter.State.from(floor), EntryLog.Image.empty(limits.chunkBits()));
        filter.graph.isAwaited = isAwaited;
        table().forEachMuleSince(floor, filter::addMule);
        filter.advance();
        return filter;
    }

    private void dropOldest() {
        filters[0].close();
        filters = Arrays.copyOfRange(filters, 1, filters.length);
    }

    private LinkGraph.Context newContext(EntryLog.Image table) {
        return new LinkGraph.Context(
                keys, limits, notices, new AccountTable(keys, limits, table), new ReadAhead(keys, notices));
    }

    private AccountLoader newLoader() {
        return new AccountLoader(keys, notices, table(), files.isPresent(), () -> reachBack(start));
    }

    /** While no name is held, as in a first import, a row of reference data matters only for its country. Used under the lock. */
    private final class Following implements SavedEvents.Sieve {
        @Override
        public boolean mayMatter(long id, long payer, long payee) {
            return touchesMule.mayMatter(id, payer, payee);
        }

        @Override
        public IntPredicate among(ReferenceRows rows) {
            boolean followsNames =
                    !context.prefetch().isEmpty() || !Stream.of(filters).allMatch(Filter::isEmpty);
            return followsNames ? _ -> true : rows.inCountry(table()::tracks);
        }
    }
}
