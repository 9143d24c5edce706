package ringwatch.pipeline.check.mule.filter;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.store.reference.Span;

/**
 * The names that customers and identifiers link to some roots, level by level, each with the inner names that it was
 * reached from. It has every link that held at a position that it covers, and may have others.
 *
 * <p>A name that enters is read once from its shard, as of a notice no older than its entry, and follows events from its
 * entry on. So no event falls between the two.
 *
 * <p>It leaves out a second step that goes back through the link that made the first, since that leads only to other
 * neighbours. A wide identifier would otherwise list every holder as a way to the mule.
 *
 * <p>Once it is full, what lies beyond the neighbours goes to its {@link Overflow}. It then knows who may be linked, but not how.
 */
public final class LinkGraph {
    /** An entry's number is 0 unless it calls for reads. A root's is a position, above which it has followed the events. */
    private static final long READ = 1;

    /** A link that is said again is noticed only among so many of its name's newest. */
    private static final int REPEATS_LOOKED_AT = 8;

    private static final List<Level> STEP_STARTS = List.of(Level.MULE, Level.NEIGHBOUR);

    /**
     * What all graphs of a node share.
     *
     * @param mayMarkLegs whether every shard can find an account's transfers with any mule. Once true, it stays so
     */
    record Context(
            Keys keys,
            Thresholds limits,
            Notices notices,
            AccountTable table,
            ReadAhead prefetch,
            BooleanSupplier mayMarkLegs) {
        /** Beside the table and another of the same size. */
        long roomForAFilter() {
            return (limits.sharedBytes() - table.log().bytes()) / 2;
        }

        /** For a graph that is full at another size. */
        Context withRoom(int bytes) {
            return new Context(keys, limits.withMaxBytes(bytes), notices, table, prefetch, mayMarkLegs);
        }
    }

    /** A name at a level, and a relative that an event gives it. */
    record Link(Level level, Name name, Name relative) {
        /**
         * A mule's customer, or an identifier of that customer, if the event would give one. An identifier that ceases to be exempt gains all
         * its holders, and stands for them itself. Each can bring a crowd of neighbours.
         */
        static @Nullable Link towardsNeighbours(Event event) {
            return switch (event) {
                case Event.Account row
                when row.customer() != null ->
                    new Link(Level.MULE, row.account(), Objects.requireNonNull(row.customer()));
                case Event.Identifier given
                when !given.remove() -> new Link(Level.MULE_CUSTOMER, given.customer(), given.identifier());
                case Event.Flagged(Name identifier, Flag flag, boolean remove)
                when flag == Flag.EXEMPT_IDENTIFIER && remove ->
                    new Link(Level.MULE_IDENTIFIER, identifier, identifier);
                case Event.Payment _,
                        Event.Account _,
                        Event.Identifier _,
                        Event.Flagged _,
                        Event.HighRisk _,
                        Event.Numbered _,
                        Event.Setting _,
                        Event.Access _,
                        Event.Handling _,
                        Event.Upkeep _ -> null;
            };
        }
    }

    /** An entry's kind is its level, and its names are its own and then the inner one, if any. */
    public final EntryLog log;

    final long floor;
    final Overflow overflow;

    /** Cleared while another graph serves the checks. */
    volatile boolean isAwaited = true;

    /** While this holds, long reads rest between their waves. */
    BooleanSupplier isLeisurely = () -> false;

    volatile boolean isClosed;
    volatile long lastUsedNotice;

    private final Context context;
    private final Keys keys;
    private final Level first;
    private final Level last;
    private final LevelReads[] stages = new LevelReads[Level.LINKED.ordinal()];
    private final ObjIntConsumer<Stages> planRoot;
    private @Nullable Preparation preparation;

    /** Mules' identifiers whose exemption is about to end. Their holders are read and followed as if it had. */
    private final Set<Name> lifted = new HashSet<>();

    /** The reads that checks wait for. */
    final Stages needed = level -> stages[level.ordinal()];

    /** {@code planRoot} may add more reads for an entry of the first level. */
    LinkGraph(
            Context context,
            Level first,
            Level last,
            long floor,
            FilterImage image,
            int[] doneBelow,
            ObjIntConsumer<Stages> planRoot) {
        this.context = context;
        this.keys = context.keys;
        this.first = first;
        this.last = last;
        this.floor = floor;
        this.log = new EntryLog(MuleLegs.KINDS, image.entries());
        this.overflow = new Overflow(context, this, image.overflow());
        this.planRoot = planRoot;
        lastUsedNotice = context.notices.count;
        Arrays.setAll(stages, i -> newStage(needed, i < doneBelow.length ? doneBelow[i] : 0));
        for (int entry = 0; entry < log.end(); entry = log.after(entry)) {
            int level = log.kind(entry);
            if (level < last.ordinal() && log.number(entry) != 0 && entry >= stages[level].doneBelow) {
                stages[level].queue(entry);
            }
        }
    }

    /** Whether it has all of a level, and of the inner ones, as they stood at a position. */
    public boolean covers(Level level, long position) {
        return hasRead(level, position) && position >= floor && !isLeftOut(level);
    }

    /** Whether the levels beyond the neighbours may lack entries. Ask after {@link #covers}. */
    public boolean isFull() {
        return log.end() >= context.limits.maxBytes();
    }

    /** Whether the name has an entry or a mark at the level. */
    public boolean mayHave(Level level, Name name) {
        long key = keys.key(name);
        return has(level, key, name) || (level.compareTo(Level.NEIGHBOUR) >= 0 && overflow.mayHave(level, key));
    }

    /** Whether waiting for the last level would take more than a few rounds. */
    public boolean isLagging() {
        return hasLongReads() || isLeftOut(last);
    }

    boolean hasLongReads() {
        for (var stage : stages) {
            if (stage.isLong) {
                return true;
            }
        }
        return overflow.reads.isLong;
    }

    /** Whether checks have to wait for long reads. */
    boolean holdsChecksUp() {
        return Arrays.stream(stages, 0, Level.NEIGHBOUR.ordinal()).anyMatch(stage -> stage.isLong);
    }

    public int newest(Level level, Name name) {
        return log.newest(level.ordinal(), keys.key(name), name);
    }

    /** The name from which an entry's own was reached, or null for a root and for the far end of a transfer. */
    public @Nullable Name inner(int entry) {
        return log.nameCount(entry) > 1 ? log.name(entry, 1) : null;
    }

    boolean hasRead(Level level, long position) {
        return position <= (level == Level.LINKED ? overflow.reads : stages[level.ordinal() - 1]).covered;
    }

    boolean has(Level level, long key, Name name) {
        return log.newest(level.ordinal(), key, name) != EntryLog.NONE;
    }

    /** Has a name read, whether or not it was before. It follows the events above {@code since}. */
    void read(Level level, Name name, long since) {
        read(needed, level, name, since);
    }

    /** Has roots read, and the far ends of links, that no check needs yet. They follow the events from now on. */
    void prepare(List<Name> roots, List<Link> links) {
        if (preparation != null) {
            preparation.handOverFrom(first);
        }
        var ahead = new Preparation(needed, via -> newStage(via, log.end()));
        preparation = ahead;
        roots.forEach(root -> read(ahead, first, root, context.notices.through));
        for (var coming : links) {
            if (coming.level != Level.MULE_IDENTIFIER) {
                link(ahead, coming.level, coming.name, coming.relative);
            } else if (lifted.add(coming.name)) {
                read(ahead, coming.level, coming.name, 0);
            }
        }
        advance();
    }

    boolean isPreparing() {
        return preparation != null && preparation.isReading();
    }

    /** Checks need a root that was prepared, from the event that is being followed on. */
    void need(Name root) {
        onReached(needed, first, root);
    }

    /** Whether the account has entered as the far end of a mule's transfer. */
    boolean hasLeg(Name account) {
        return hasEntry(Level.NEIGHBOUR, account, null, Integer.MAX_VALUE);
    }

    void enter(Stages via, Level level, Name name, @Nullable Name inner) {
        onReached(via, level, name);
        if (level.compareTo(last) > 0 || isLeftOut(level) || hasEntry(level, name, inner, REPEATS_LOOKED_AT)) {
            return;
        } else if (level.isOptional() && isFull()) {
            overflow.enter(level, name);
        } else {
            addEntry(via, level, name, inner);
        }
        if (level == Level.NEIGHBOUR && inner != null) {
            enter(via, Level.NEIGHBOUR_CUSTOMER, inner, name);
        } else if (inner == null ? level == Level.NEIGHBOUR_HOLDER : level == Level.MULE_HOLDER) {
            linkLeftOutIdentifiers(via, name);
        }
    }

    private void addEntry(Stages via, Level level, Name name, @Nullable Name inner) {
        // The customer of a neighbour by a link is known without its row.
        boolean isRead =
                level != last && (level == Level.NEIGHBOUR ? inner == null : newest(level, name) == EntryLog.NONE);
        int entry = inner == null
                ? log.add(level.ordinal(), keys.key(name), isRead ? READ : 0, name)
                : log.add(level.ordinal(), keys.key(name), isRead ? READ : 0, name, inner);
        if (isRead) {
            via.at(level).queue(entry);
        }
    }

    /** Returns whether the event may have made something here stale. */
    boolean follow(Saved saved) {
        boolean isStale = false;
        for (int i = 0; i < STEP_STARTS.size() && log.end() > 0; i++) {
            isStale |= follow(STEP_STARTS.get(i), saved);
        }
        return isStale;
    }

    /** Sends the reads that are due, and notes how far each level is complete. */
    void advance() {
        if (!context.notices.isCurrent || isClosed) {
            return;
        }
        boolean wasBehind = overflow.isBehind();
        advanceLevels(wasBehind);
        overflow.advance(stages[stages.length - 1].covered);
        if (wasBehind && !overflow.isBehind()) {
            advance();
        }
    }

    /** Long reads rest while the overflow is behind, which bounds the names that they queue there. */
    private void advanceLevels(boolean longReadsRest) {
        if (preparation != null && !longReadsRest) {
            preparation.advance(log.end());
        }
        long covered = context.notices.through;
        for (int i = first.ordinal(); i < last.ordinal(); i++) {
            boolean isOptional = Level.of(i + 1).isOptional();
            if (!(longReadsRest && stages[i].isLong)) {
                stages[i].advance(
                        covered, log.end(), isAwaited && !isOptional, isOptional && stages[i].covered >= floor);
            }
            covered = stages[i].covered;
            // What checks can do without does not compete with what they wait for.
            if (Level.of(i + 1) == Level.NEIGHBOUR && stages[i].isLong) {
                return;
            }
        }
    }

    int[] doneBelow() {
        return IntStream.range(0, stages.length)
                .map(i -> Math.min(stages[i].doneBelow, preparation == null ? log.end() : preparation.doneBelow(i)))
                .toArray();
    }

    private LevelReads newStage(Stages via, int doneBelow) {
        return new LevelReads(context, this, doneBelow, entry -> plan(via, entry));
    }

    private void read(Stages via, Level level, Name name, long since) {
        onReached(via, level, name);
        via.at(level).queue(log.add(level.ordinal(), keys.key(name), Math.max(READ, since), name));
    }

    private void onReached(Stages via, Level level, Name name) {
        if (preparation != null) {
            preparation.onReached(via, level, keys.key(name));
        }
    }

    private boolean follow(Level accounts, Saved saved) {
        var customers = accounts.outer();
        var identifiers = customers.outer();
        var holders = identifiers.outer();
        return switch (saved.event()) {
            case Event.Account row -> {
                var customer = row.customer();
                boolean isStale = spreads(accounts, row.account());
                if (customer != null
                        && isStale
                        && (accounts == Level.MULE
                                || hasLeg(row.account())
                                || overflow.mayHave(accounts, keys.key(row.account())))) {
                    link(needed, accounts, row.account(), customer);
                }
                if (customer != null && spreads(holders, customer)) {
                    link(needed, holders, customer, row.account());
                }
                yield isStale;
            }
            case Event.Identifier(Name customer, Name identifier, boolean remove) -> {
                if (!remove && spreads(customers, customer)) {
                    link(needed, customers, customer, identifier);
                }
                boolean isHere = spreads(identifiers, identifier);
                if (!remove
                        && isHere
                        && (isLifted(identifiers, identifier)
                                || !context.table.isExemptIdentifier(identifier, saved.position()))) {
                    link(needed, identifiers, identifier, customer);
                }
                yield remove && isHere;
            }
            case Event.Flagged(Name identifier, Flag flag, boolean remove)
            when flag == Flag.EXEMPT_IDENTIFIER && spreads(identifiers, identifier) -> {
                if (remove && isLifted(identifiers, identifier)) {
                    lifted.remove(identifier);
                    onReached(needed, identifiers, identifier);
                } else if (remove) {
                    // Its holders were passed over while it was exempt.
                    read(identifiers, identifier, 0);
                }
                yield !remove;
            }
            case Event.Payment _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> false;
        };
    }

    private boolean isLifted(Level level, Name name) {
        return level == Level.MULE_IDENTIFIER && lifted.contains(name);
    }

    /** Takes a relative of a name at a level. */
    private void link(Stages via, Level level, Name name, Name relative) {
        if (level != Level.NEIGHBOUR_CUSTOMER || isFull() || isNearWithout(name, relative)) {
            enter(via, level.outer(), relative, name);
        }
        if (level.kind() == Level.Kind.ACCOUNT) {
            enter(via, level.outer().outer().outer(), relative, null);
        }
    }

    /** Whether a customer has a neighbour of a mule by a transfer, or through another identifier than this one. */
    private boolean isNearWithout(Name customer, Name identifier) {
        for (int entry = newest(Level.MULE_HOLDER, customer);
                entry != EntryLog.NONE;
                entry = log.older(entry, customer)) {
            if (log.nameCount(entry) > 1 && !log.hasName(entry, 1, identifier)) {
                return true;
            }
        }
        return hasEntry(Level.NEIGHBOUR_HOLDER, customer, null, Integer.MAX_VALUE);
    }

    /** A customer has one more way to a mule. Only while it had one identifier at most could that be left out. */
    private void linkLeftOutIdentifiers(Stages via, Name customer) {
        int entry = newest(Level.MULE_HOLDER, customer);
        for (int left = 2; left > 0 && entry != EntryLog.NONE; entry = log.older(entry, customer)) {
            var identifier = inner(entry);
            if (identifier != null) {
                link(via, Level.NEIGHBOUR_CUSTOMER, customer, identifier);
                left--;
            }
        }
    }

    boolean spreads(Level level, Name name) {
        return level.compareTo(last) < 0 && mayHave(level, name);
    }

    private void plan(Stages via, int entry) {
        var level = Level.of(log.kind(entry));
        list(via, level, log.name(entry, 0), null);
        if (level == first) {
            planRoot.accept(via, entry);
        }
    }

    private void list(Stages via, Level level, Name name, @Nullable Name from) {
        if (!isLeftOut(level.outer())) {
            readRelatives(
                    via.at(level), stages[level.ordinal()], level, name, from, found -> take(via, level, name, found));
        }
    }

    /** Reads a page in the pass of {@code via}, for the positions that {@code stage} has yet to cover. */
    void readRelatives(
            LevelReads via,
            LevelReads stage,
            Level level,
            Name name,
            @Nullable Name from,
            Consumer<LoadQuestions.Relatives> then) {
        var ahead = from == null ? context.prefetch.find(level.kind(), name, span(stage, level, name)) : null;
        var known = ahead == null ? null : ahead.answer();
        if (ahead == null) {
            via.add(
                    keys.shard(name),
                    lane -> new LoadQuestions.Related(level.kind(), name, from, span(stage, level, name), lane, true),
                    then);
        } else if (known == null) {
            via.await(ahead::whenAnswered, then);
        } else {
            then.accept(known);
        }
    }

    private void take(Stages via, Level level, Name name, LoadQuestions.Relatives found) {
        var flag = level.kind() == Level.Kind.ACCOUNT ? Flag.EXEMPT_ACCOUNT : Flag.EXEMPT_IDENTIFIER;
        context.table.add(flag, name, found.exempt());
        found.page().names().forEach(relative -> link(via, level, name, relative));
        if (found.page().next() != null) {
            via.at(level).slowDown();
            list(via, level, name, found.page().next());
        }
    }

    /** Positions that are covered already cannot need what is read now. Only a span from before its exemption gives an identifier's holders. */
    private Span span(LevelReads stage, Level level, Name name) {
        long through = context.notices.lastReference;
        return new Span(isLifted(level, name) ? 0 : Math.min(through, Math.max(floor, stage.covered + 1)), through);
    }

    /** Among so many of the name's newest. */
    private boolean hasEntry(Level level, Name name, @Nullable Name inner, int most) {
        int entry = newest(level, name);
        for (int i = 0; i < most && entry != EntryLog.NONE; i++, entry = log.older(entry, name)) {
            if (inner == null ? log.nameCount(entry) == 1 : log.hasName(entry, 1, inner)) {
                return true;
            }
        }
        return false;
    }

    private boolean isLeftOut(Level level) {
        return level.isOptional() && overflow.lacksLinks;
    }
}
