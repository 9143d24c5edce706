package ringwatch.pipeline.check.mule.filter;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.ReferenceRows;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Reads;

/** Feeds one node's account table and its {@link Generations} of filters from the log, stores them, and is the lock on changing them. */
public final class Filters {
    /** All that is stored. */
    record Image(long through, EntryLog.Image table, Filter.State state, EntryLog.Image filter) {}

    /** A batch with more events is taken for part of an import, which no check follows closely. */
    private static final int MOST_LIVE_EVENTS = 1_000;

    /** If one batch makes more new neighbours, each node reads their links itself. */
    public static final int MOST_TOLD_NEIGHBOURS = 8;

    private final Keys keys;
    private final Thresholds limits;
    private final Optional<FilterFiles> files;
    private final HeapAccount.Holding memory;
    private final BooleanSupplier mayMarkLegs;

    private final SavedEvents.Sieve touchesMule = (_, payer, payee) -> watches(payer) || watches(payee);
    private final SavedEvents.Sieve bearsOnFilters = new Following();
    private final Consumer<Saved> follow = this::follow;

    private final ConfirmedClaims claims = new ConfirmedClaims(() -> this.notices.changes);

    private volatile Notices notices;
    private volatile Generations generations;
    private AccountLoader loader;

    /** The position that the node started from, or -1 before the first notice. */
    private volatile long start = -1;

    /** Null unless the node has started without a filter, and has no warm one yet. */
    private @Nullable NoticeTape tape;

    private @Nullable Runnable onCopyWanted;
    private BooleanSupplier isToldOfNeighbours = () -> false;

    /** With no files, nothing is stored, and exemptions and countries are left on the shards. Indexing files takes seconds. */
    public Filters(
            Keys keys, Thresholds limits, Optional<FilterFiles> files, HeapAccount heap, BooleanSupplier mayMarkLegs) {
        this(
                keys,
                limits,
                files,
                new HeapAccount.Holding(heap),
                mayMarkLegs,
                files.flatMap(kept -> kept.read(limits)),
                Optional.empty());
    }

    /** One with an {@code heir} only makes an image ready for that one, and has its lock. */
    private Filters(
            Keys keys,
            Thresholds limits,
            Optional<FilterFiles> files,
            HeapAccount.Holding memory,
            BooleanSupplier mayMarkLegs,
            Optional<Image> stored,
            Optional<Filters> heir) {
        this.memory = memory;
        this.mayMarkLegs = mayMarkLegs;
        this.notices = new Notices(heir.orElse(this));
        this.keys = keys;
        this.limits = limits;
        this.files = files;

        var context = newContext(stored.map(Image::table).orElse(EntryLog.Image.empty(limits.chunkBits())));
        generations = new Generations(context);
        loader = newLoader();
        stored.ifPresent(image -> {
            notices.through = image.through;
            notices.changes.onMissed(image.through);
            generations =
                    new Generations(context, new Filter(context, image.state, FilterImage.unpacked(image.filter)));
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
        return generations.table();
    }

    public ConfirmedClaims claims() {
        return claims;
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
        var best = generations.bestAt(position);
        if (best == null) {
            notices.change(() -> generations.reachBack(position));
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
        var neighbours = new ArrayList<Name>(0);
        siftIfLive(events, saved -> {
            var mule = Filter.muleOf(saved.event());
            if (mule != null) {
                readAhead(Level.MULE, mule, _ -> {});
            }
            addNewNeighbours(saved, neighbours);
        });
        if (neighbours.size() > MOST_TOLD_NEIGHBOURS || !isToldOfNeighbours.getAsBoolean()) {
            expectNeighbours(neighbours);
        }
    }

    /** Before the first notice. While this says so, the links of a few new neighbours are read here only if they have not come by their notice. */
    public void awaitToldNeighboursIf(BooleanSupplier areTold) {
        isToldOfNeighbours = areTold;
    }

    /** The accounts that these transfers would make neighbours of a mule, and whose links would then have to be read. */
    public List<Name> newNeighboursIn(List<Transfer> transfers) {
        var accounts = new ArrayList<Name>(0);
        for (var transfer : transfers) {
            addIfNewNeighbour(transfer.payer(), transfer.payee(), accounts);
            addIfNewNeighbour(transfer.payee(), transfer.payer(), accounts);
        }
        return accounts;
    }

    /** Begins to read their links. It changes nothing but speed. */
    public void expectNeighbours(List<Name> accounts) {
        expectNeighbours(accounts, _ -> {});
    }

    /** {@code then} gets each one's links, for other nodes. It is called under the lock. */
    public void expectNeighbours(List<Name> accounts, Consumer<List<ReadLinks>> then) {
        accounts.forEach(account -> readAhead(Level.NEIGHBOUR, account, then));
    }

    /** Takes links that another node has read. */
    public void adoptLinks(List<ReadLinks> reads) {
        notices.change(() -> generations.context.prefetch().adopt(reads));
    }

    public synchronized void onNotice(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        notices.background = background;
        if (start < 0) {
            begin(through);
        }
        if (isToldOfNeighbours.getAsBoolean()) {
            var neighbours = new ArrayList<Name>(0);
            siftIfLive(events, saved -> addNewNeighbours(saved, neighbours));
            expectNeighbours(neighbours);
        }
        take(through, events);
        notices.onTaken();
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

    /** The names that its overflow has yet to read go in one message, so they must be few. */
    synchronized Optional<Image> completeImage() {
        return generations
                .following()
                .filter(filter -> filter.isComplete() && !filter.graph.overflow.isBehind())
                .findFirst()
                .map(this::imageOf);
    }

    Footprint sizeOf(Image image) {
        return new Footprint(limits.maxBytes(), image.table.bytes(), image.filter.bytes());
    }

    boolean hasRoomFor(Footprint size) {
        return size.suits(limits);
    }

    /** Puts another node's image in the place of all that is here, and returns whether it did. Indexing it takes seconds, outside the lock. */
    boolean adopt(Image image) {
        var copy = new Filters(keys, limits, files, memory, mayMarkLegs, Optional.of(image), Optional.of(this));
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
        generations.all().forEach(Filter::close);
        // The copy reaches at least as far. So a check that reads these with no lock finds a table for any position
        // that it was promised.
        generations = copy.generations;
        notices = copy.notices;
        loader = newLoader();
        advance();
    }

    private void take(long through, List<Saved> events) {
        if (SavedEvents.lacksLegs(events)) {
            // The legs of mules are here, but not those of accounts whose flags are still on their way.
            generations.all().forEach(Filter::expectNoFlag);
        }
        long lastRow = SavedEvents.lastReferenceRowIn(events);
        notices.changes.onMissed(lastRow);
        SavedEvents.sift(events, keys, bearsOnFilters, follow);
        notices.lastReference = Math.max(notices.lastReference, lastRow);
        notices.isCurrent = through >= notices.through;
        notices.through = Math.max(through, notices.through);
    }

    private void advance() {
        if (notices.isCurrent) {
            loader.advance();
            generations.advance(start);
        }
        memory.resize(bytes());
    }

    /** For a check that waits. The reads that an import has put off go at once, since no further notice may ever come. */
    public void hurry() {
        if (notices.isBulk) {
            notices.change(() -> {
                notices.isBulk = false;
                generations.all().forEach(Filter::advance);
            });
        }
    }

    /** See {@link Filter#prepare}. What is left of an earlier preparation holds checks up from now on. */
    public void prepare(List<Event> events) {
        notices.change(() -> generations.following().forEach(filter -> filter.prepare(events)));
    }

    /** Whether checks would have to wait for reads if the event were saved unprepared, as far as this node knows the mules. */
    public boolean bringsNeighbours(Event event) {
        return generations.links(event) || Filter.muleOf(event) != null;
    }

    public synchronized boolean isPreparing() {
        return generations.following().anyMatch(filter -> filter.graph.isPreparing());
    }

    /** Whether the events flag a hub whose surroundings are still being read. Saved now, they would make every check dearer until then. */
    public synchronized boolean isReadingAround(List<Event> events) {
        Predicate<Name> isFlagged = hub -> events.stream().anyMatch(event -> hub.equals(Filter.muleOf(event)));
        return generations
                .following()
                .anyMatch(filter -> filter.graph.isAwaited && filter.legs.isReadingAround(isFlagged));
    }

    /** A node that starts was not prepared for the flags that it replays, and reads for those first. */
    public synchronized boolean isWarm() {
        return generations.following().anyMatch(filter -> filter.isWarm() && !filter.graph.holdsChecksUp());
    }

    /** About how much of the heap all this takes. */
    public long bytes() {
        return generations.bytes();
    }

    /** On a thread that may wait for the disk. */
    public void save() {
        files.ifPresent(stored -> image().ifPresent(image -> stored.save(image, limits.maxBytes())));
    }

    /** With the filter that reaches furthest back, of those that a start could use at once. */
    private synchronized Optional<Image> image() {
        return generations
                .following()
                .filter(Filter::isWarm)
                .findFirst()
                .or(() -> generations.following().findFirst())
                .map(this::imageOf);
    }

    private Image imageOf(Filter filter) {
        return new Image(
                notices.through,
                table().log().image(),
                filter.state(),
                filter.image().packed());
    }

    /** Files that are older than the node's start lack events that the log will not bring again. */
    private void begin(long through) {
        if (notices.through < through) {
            FilterFiles.reportNone(through);
            generations = new Generations(newContext(EntryLog.Image.empty(limits.chunkBits())));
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
        notices.changes.onMissed(notices.through);
        start = through;
    }

    private boolean watches(long account) {
        return generations.watches(account);
    }

    private void siftIfLive(List<Saved> events, Consumer<Saved> action) {
        if (events.size() <= MOST_LIVE_EVENTS) {
            SavedEvents.sift(events, keys, touchesMule, action);
        }
    }

    private void addNewNeighbours(Saved saved, List<Name> accounts) {
        if (saved.event() instanceof Event.Live live) {
            accounts.addAll(newNeighboursIn(List.of(live.transfer())));
        }
    }

    private void readAhead(Level level, Name account, Consumer<List<ReadLinks>> then) {
        notices.change(() -> {
            if (!generations.isEmpty()) {
                generations.context.prefetch().start(generations.newest().graph, level, account, then);
            }
        });
    }

    private void addIfNewNeighbour(Name mule, Name other, List<Name> accounts) {
        if (watches(keys.key(mule))) {
            synchronized (this) {
                var filter = generations.newest();
                if (filter.legs.keepsLegsOf(mule, notices.through) && !filter.graph.hasLeg(other)) {
                    accounts.add(other);
                }
            }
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
            case Event.Acted(var action) -> action.report() != null;
            case Event.Numbered _,
                    Event.RulesChanged _,
                    Event.RetentionChanged _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> false;
        };
        if (matters && saved.position() > notices.through) {
            if (!(saved.event() instanceof Event.Payment)) {
                notices.lastReference = saved.position();
                notices.cutoff = saved.event() instanceof Event.Forgot forgot ? forgot.cutoff() : notices.cutoff;
                table().add(saved);
                notices.changes.follow(saved);
            }
            generations.follow(saved);
        }
    }

    private LinkGraph.Context newContext(EntryLog.Image table) {
        return new LinkGraph.Context(
                keys,
                limits,
                notices,
                new AccountTable(keys, limits, table),
                new ReadAhead(keys, notices),
                mayMarkLegs);
    }

    private AccountLoader newLoader() {
        return new AccountLoader(keys, notices, table(), files.isPresent(), () -> generations.reachBack(start));
    }

    /** While no name is held, as in a first import, a row of reference data matters only for its country. Used under the lock. */
    private final class Following implements SavedEvents.Sieve {
        @Override
        public boolean mayMatter(long id, long payer, long payee) {
            return touchesMule.mayMatter(id, payer, payee);
        }

        @Override
        public IntPredicate among(ReferenceRows rows) {
            return generations.all().allMatch(Filter::isEmpty) ? rows.inCountry(table()::tracks) : _ -> true;
        }
    }
}
