package ringwatch.pipeline.check.mule.filter;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;

/**
 * The surroundings of all that were mules at any position since a floor: their neighbours, and whoever is linked to those.
 * It may say yes wrongly, but never no for a position that it covers. It only grows, so it is replaced once much is stale.
 */
public final class Filter {
    /**
     * What a stored filter needs besides its entries.
     *
     * @param doneBelow for each level, the address at which its unfinished reads begin
     * @param soundBytes the size of its entries before any was stale
     * @param staleBytes about how much removed flags have made stale
     * @param lastRemoval the position of the last event that may have made any stale
     */
    record State(long floor, int[] doneBelow, long soundBytes, long staleBytes, long lastRemoval) {
        static State from(long floor) {
            return new State(floor, new int[0], 0, 0, 0);
        }
    }

    /** Reading about this many bytes of entries anew costs as much as a question in vain. */
    private static final int BYTES_FOR_A_QUESTION = 64;

    private static final int WIDE_IDENTIFIERS_KEPT = 64;

    /** A flag is expected for this many times {@link Thresholds#idleNotices}, far longer than its request can take. */
    private static final int IDLE_SPANS_EXPECTED = 16;

    public final LinkGraph graph;
    public final MuleLegs legs;

    private final LinkGraph.Context context;
    private final KeySieve muleKeys = new KeySieve();
    private final LongAdder misled = new LongAdder();
    /** Each change makes a new one. */
    private volatile Map<Name, LinkGraph> wide = Map.of();

    private final Expected<Name> expected = new Expected<>();
    private final Expected<LinkGraph.Link> expectedLinks = new Expected<>();

    private long soundBytes;
    private long staleBytes;
    private long lastRemoval;
    private int mules;
    private boolean wasComplete;
    private volatile boolean hasCaughtUp;

    /** A neighbour that was marked before it was known to be exempt misleads searches, as a stale entry does. */
    private boolean knowsExemptions;

    Filter(LinkGraph.Context context, State state, FilterImage image) {
        this.context = context;
        graph = new LinkGraph(context, Level.MULE, Level.LINKED, state.floor, image, state.doneBelow, this::planMule);
        legs = new MuleLegs(context, graph);
        soundBytes = state.soundBytes;
        staleBytes = state.staleBytes;
        lastRemoval = state.lastRemoval;
        knowsExemptions = context.table().has(AccountTable.EXEMPTIONS);
        var log = graph.log;
        for (int entry = 0; entry < log.end(); entry = log.after(entry)) {
            if (log.kind(entry) == Level.MULE.ordinal()) {
                mules++;
                muleKeys.add(log.key(entry));
            }
        }
    }

    /** Whether it has stopped following the log. What it covers stays right. */
    public boolean isClosed() {
        return graph.isClosed;
    }

    /** Counts the questions that a search spent on leads that came to nothing. */
    public void onMisled(int questions) {
        misled.add(questions);
    }

    /**
     * The holders of a wide identifier and their accounts, as a graph whose last level is {@link Level#NEIGHBOUR}. The first
     * call has them read, so that no search lists them.
     */
    public LinkGraph holdersOf(Name identifier) {
        var holders = wide.get(identifier);
        if (holders == null) {
            context.notices().change(() -> addWide(identifier));
            return holdersOf(identifier);
        }
        holders.lastUsedNotice = context.notices().count;
        return holders;
    }

    /** Whether {@link #holdersOf} has been called for it. */
    public boolean isWide(Name identifier) {
        return wide.containsKey(identifier);
    }

    /** Whether it has once read the levels that spare a check all but two reads. */
    boolean isWarm() {
        return graph.hasRead(Level.NEIGHBOUR_IDENTIFIER, graph.floor);
    }

    boolean isComplete() {
        return graph.hasRead(Level.LINKED, graph.floor);
    }

    /** Whether it can take another's place: unless checks wait for it, it has also read what came while it was built. */
    boolean hasCaughtUp() {
        return hasCaughtUp || (graph.isAwaited && isComplete());
    }

    /** Whether it makes checks dearer, and is not merely stale. */
    boolean isDear() {
        return legs.haveOutgrownSketches() || legs.haveNeedlessHubs() || graph.overflow.lacksLinks;
    }

    boolean watches(long account) {
        return muleKeys.mayHave(account) && graph.log.newest(Level.MULE.ordinal(), account) != EntryLog.NONE;
    }

    /** Takes a mule that was flagged before the filter began. */
    void addMule(Name mule) {
        if (!graph.has(Level.MULE, context.keys().key(mule), mule)) {
            readMule(mule, context.notices().through);
        }
    }

    /** The link by which the event would lead on from a mule, if any. */
    LinkGraph.@Nullable Link linkOf(Event event) {
        var link = LinkGraph.Link.towardsNeighbours(event);
        return link != null && graph.spreads(link.level(), link.name()) ? link : null;
    }

    /** Begins to read the neighbours that events are about to give to mules, new or old. No check waits for that until they are saved. */
    void prepare(List<Event> events) {
        var links = events.stream()
                .flatMap(event -> Stream.ofNullable(linkOf(event)))
                .filter(link -> expectedLinks.add(link, context.notices().count, graph.log.end()))
                .toList();
        var unread = events.stream()
                .flatMap(event -> Stream.ofNullable(muleOf(event)))
                .filter(account -> !context.table().isMule(account, context.notices().through))
                .filter(account -> expected.add(account, context.notices().count, graph.log.end()))
                .toList();
        if (!unread.isEmpty() || !links.isEmpty()) {
            unread.forEach(this::count);
            graph.prepare(unread, links);
        }
    }

    /** The account that the event flags as a mule, if any. */
    static @Nullable Name muleOf(Event event) {
        return event instanceof Event.Flagged(Name mule, Flag flag, boolean remove) && flag == Flag.MULE && !remove
                ? mule
                : null;
    }

    /** The account table has taken the event already. */
    void follow(Saved saved) {
        graph.overflow.following(() -> take(saved));
    }

    private void take(Saved saved) {
        long position = saved.position();
        switch (saved.event()) {
            case Event.Payment payment -> {
                var leg = Leg.of(payment.transfer(), position);
                legs.follow(leg.payer(), leg.payee(), leg, expected::has);
                legs.follow(leg.payee(), leg.payer(), leg, expected::has);
            }
            case Event.Flagged(Name mule, Flag flag, boolean remove)
            when flag == Flag.MULE -> {
                boolean wasMule = context.table().isMule(mule, position - 1);
                if (!remove && expected.remove(mule)) {
                    graph.need(mule);
                } else if (!remove && !wasMule) {
                    readMule(mule, position);
                } else if (remove && wasMule) {
                    onMuleGone(position);
                }
            }
            case Event.Flagged(Name account, Flag flag, boolean remove)
            when flag == Flag.EXEMPT_ACCOUNT
                    && !remove
                    && graph.overflow.mayHave(Level.NEIGHBOUR, context.keys().key(account)) -> lastRemoval = position;
            case Event.Forgot _ -> lastRemoval = position;
            case Event.Account _,
                    Event.Identifier _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.RulesChanged _,
                    Event.RetentionChanged _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> {
                var _ = expectedLinks.remove(LinkGraph.Link.towardsNeighbours(saved.event()));
                lastRemoval = graph.follow(saved) ? position : lastRemoval;
                legs.followLinks(saved);
                if (!wide.isEmpty()) {
                    wide.values().forEach(holders -> holders.follow(saved));
                }
            }
        }
    }

    /** Such a mule is then read again when its flag comes. */
    void expectNoFlag() {
        while (expected.removeOneBefore(Long.MAX_VALUE)) {
            onMuleGone(context.notices().through);
        }
    }

    boolean isEmpty() {
        return graph.log.end() == 0 && wide.isEmpty();
    }

    void advance() {
        long longAgo = context.notices().count
                - (long) IDLE_SPANS_EXPECTED * context.limits().idleNotices();
        while (expected.removeOneBefore(longAgo) || expectedLinks.removeOneBefore(longAgo)) {
            onMuleGone(context.notices().through);
        }
        if (!knowsExemptions && context.table().has(AccountTable.EXEMPTIONS)) {
            knowsExemptions = true;
            lastRemoval = graph.isFull() ? context.notices().through : lastRemoval;
        }
        graph.advance();
        legs.advance(expected::has);
        if (!wide.isEmpty()) {
            wide.values().forEach(LinkGraph::advance);
        }
        if (lastRemoval <= graph.floor || (!wasComplete && soundBytes == 0)) {
            soundBytes = isComplete() ? graph.log.end() : 0;
        }
        wasComplete = isComplete();
        hasCaughtUp |= wasComplete && !graph.hasLongReads() && !legs.isReadingAround(_ -> true);
    }

    /**
     * The floor of a filter that is worth building in its place, or -1. All growth since the first removal is suspect, but not yet that
     * for a change which is still to be saved: the new filter would lack it.
     */
    long betterFloor() {
        var cutoff = context.notices().cutoff;
        if (wasComplete && isDear() && context.notices().through > graph.floor) {
            return context.notices().through;
        } else if (wasComplete
                && cutoff.since() > graph.floor
                && legs.areHalfForgotten(cutoff.edges())
                && graph.log.end() / 2 > context.limits().slackBytes()) {
            return cutoff.since();
        }
        int end = Math.min(expected.endBefore(graph.log.end()), expectedLinks.endBefore(graph.log.end()));
        long waste = end - soundBytes + staleBytes + BYTES_FOR_A_QUESTION * misled.sum();
        boolean isWorth = lastRemoval > graph.floor
                && wasComplete
                && waste > soundBytes / 2 + context.limits().slackBytes();
        return isWorth ? lastRemoval : -1;
    }

    void close() {
        graph.isClosed = true;
        legs.close();
        wide.values().forEach(holders -> holders.isClosed = true);
    }

    State state() {
        return new State(graph.floor, graph.doneBelow(), soundBytes, staleBytes, lastRemoval);
    }

    FilterImage image() {
        return new FilterImage(graph.log.image(), graph.overflow.image());
    }

    long bytes() {
        long bytes = graph.log.bytes() + graph.overflow.bytes() + legs.hubBytes();
        for (var holders : wide.values()) {
            bytes += holders.log.bytes();
        }
        return bytes;
    }

    private void readMule(Name mule, long since) {
        count(mule);
        graph.read(Level.MULE, mule, since);
    }

    private void count(Name mule) {
        mules++;
        muleKeys.add(context.keys().key(mule));
    }

    private void onMuleGone(long position) {
        staleBytes += graph.log.end() / Math.max(1, mules);
        lastRemoval = position;
    }

    private void planMule(Stages via, int entry) {
        legs.plan(via, entry);
    }

    private void addWide(Name identifier) {
        var kept = new LinkedHashMap<>(wide);
        if (kept.size() >= WIDE_IDENTIFIERS_KEPT) {
            kept.values().removeIf(holders -> {
                holders.isClosed = context.notices().count - holders.lastUsedNotice
                        > context.limits().idleNotices();
                return holders.isClosed;
            });
        }
        kept.computeIfAbsent(identifier, _ -> {
            var empty = FilterImage.empty(context.limits().chunkBits());
            var holders = new LinkGraph(
                    context, Level.MULE_IDENTIFIER, Level.NEIGHBOUR, graph.floor, empty, new int[0], (_, _) -> {});
            holders.isClosed = isClosed();
            holders.read(Level.MULE_IDENTIFIER, identifier, 0);
            holders.advance();
            return holders;
        });
        wide = kept;
    }
}
