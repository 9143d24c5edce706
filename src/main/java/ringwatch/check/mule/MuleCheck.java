package ringwatch.check.mule;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.check.Check;
import ringwatch.cluster.Answers;
import ringwatch.cluster.Reads;
import ringwatch.graph.Edges;
import ringwatch.graph.Erased;
import ringwatch.graph.Facts;
import ringwatch.graph.Transfers;
import ringwatch.graph.reference.AccountState;
import ringwatch.graph.reference.Names;
import ringwatch.graph.reference.ReferenceData;
import ringwatch.model.Evidence;
import ringwatch.model.Keys;
import ringwatch.model.Saved;
import ringwatch.model.Subject;

/**
 * The reasons {@code mule} and {@code near_mule}, of which at most one holds.
 *
 * <p>It keeps the {@code background} of the last notice, and calls it later from any thread.
 */
public final class MuleCheck implements Check {
    /** A part of a hub's sketch is for the edges of so many pages. */
    private static final int PAGES_IN_A_PART = 32;

    private final Keys keys;
    private final Edges edges;
    private final Facts facts;
    private final Limits limits;
    private final ReferenceData reference;
    private final Filters filters;
    private final Optional<FilterFiles> files;
    private boolean started;

    /** One with no deadline to meet, which stores nothing and reads no crowd ahead. */
    public MuleCheck(Keys keys, Edges edges, Facts facts) {
        this(keys, edges, facts, Limits.foreseeing(0), Optional.empty());
    }

    public MuleCheck(Keys keys, Edges edges, Facts facts, FilterFiles files) {
        this(keys, edges, facts, Limits.DEFAULT, Optional.of(files));
    }

    MuleCheck(Keys keys, Edges edges, Facts facts, Limits limits, Optional<FilterFiles> files) {
        this.files = files;
        this.keys = keys;
        this.edges = edges;
        this.facts = facts;
        this.limits = limits;
        this.reference = new ReferenceData(keys, facts);
        this.filters = new Filters(keys, limits);
    }

    @Override
    public void serve(Answers answers) {
        var prober = new Prober(keys, edges, reference, filters, limits);
        answers.serve(Ask.Probe.class, Ask.Probed.class, (_, q) -> prober.answer(q));
        answers.serve(Ask.TransferAt.class, Ask.Leg.class, (shard, q) -> legAt(shard, q.position()));
        answers.serve(Ask.AnyTransferAt.class, Ask.AnyLeg.class, (shard, q) -> anyLegAt(shard, q.position()));
        answers.serve(
                Ask.AccountsOf.class,
                Names.class,
                (_, q) -> reference.accountsOf(q.customer(), q.from(), q.position()));
        answers.serve(
                Ask.IdentifiersOf.class,
                Names.class,
                (_, q) -> reference.identifiersOf(q.customer(), q.from(), q.span()));
        answers.serve(Ask.HoldersOf.class, Ask.Holders.class, (_, q) -> holders(q));
        answers.serve(Ask.Holds.class, Ask.Holding.class, (_, q) -> holding(q));
        answers.serve(Ask.Pause.class, Boolean.class, (_, _) -> true);
        answers.serve(Ask.MulesOf.class, Names.class, (shard, q) -> reference.mulesOf(shard, q.from(), q.span()));
        answers.serve(Ask.StateOf.class, AccountState.class, (_, q) -> reference.account(q.account(), q.span()));
        answers.serve(Ask.EdgesOf.class, Ask.Refs.class, (_, q) -> edgesOf(q));
        answers.serve(
                Ask.SketchOf.class,
                Sketch.Part.class,
                (_, q) -> Sketch.Part.read(edges, q, PAGES_IN_A_PART * limits.pageEdges()));
        answers.serve(Ask.CrowdsOf.class, Ask.Found.class, (shard, q) -> crowdsOf(shard, q.position()));
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        new MuleSearch(keys, new Guide(keys, filters, subject), limits.misledQuestions(), subject, done).start(reads);
    }

    @Override
    public void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        if (!started) {
            started = true;
            filters.start(through, files.flatMap(stored -> stored.read(through)));
        }
        filters.onAnnounced(through, events, background);
    }

    /**
     * Stores the filter, on a thread that may wait for the disk. A start can use it only if it is no older than the
     * checkpoint, so this comes between noting a checkpoint's position and writing it.
     */
    public void save() {
        files.ifPresent(stored -> filters.image().ifPresent(stored::save));
    }

    @Override
    public boolean isWarm() {
        return filters.isWarm();
    }

    /** About how many entries this node's filters hold. */
    public long filterSize() {
        return filters.size();
    }

    private Ask.Leg legAt(int shard, long position) {
        return Ask.Leg.of(Transfers.at(facts, shard, position).transfer(), position);
    }

    private Ask.AnyLeg anyLegAt(int shard, long position) {
        try {
            return new Ask.AnyLeg(legAt(shard, position));
        } catch (Erased _) {
            return new Ask.AnyLeg(null);
        }
    }

    private Ask.Holders holders(Ask.HoldersOf q) {
        var exempt = reference.exemption(q.identifier(), q.span().through());
        return new Ask.Holders(
                exempt,
                exempt.isSetFrom(q.span().from())
                        ? new Names(List.of(), null)
                        : reference.holdersOf(q.identifier(), q.from(), q.span(), limits.crowdHolders()));
    }

    private Ask.Holding holding(Ask.Holds q) {
        if (reference.exemption(q.identifier(), q.position()).set()) {
            return Ask.Holding.EXEMPT;
        }
        return reference.isHeldBy(q.identifier(), q.customer(), q.position()) ? Ask.Holding.HELD : Ask.Holding.NOT_HELD;
    }

    private Ask.Refs edgesOf(Ask.EdgesOf q) {
        if (EdgePage.degree(edges, q.account()) > limits.hubEdges()) {
            return new Ask.Refs(true, new long[0], null);
        }
        var page = EdgePage.read(edges, q.account(), q.from(), limits.pageEdges(), q.position());
        return new Ask.Refs(false, page.refs(), page.next());
    }

    /** The sample is rough, so it takes twice the holders that make a crowd. */
    private Ask.Found crowdsOf(int shard, long position) {
        var hubs = Arrays.stream(edges.busiest(shard, 1 + limits.hubEdges()))
                .mapToObj(key -> new Ask.Busy(
                        key,
                        EdgePage.degree(edges, key),
                        !reference.exemptAccounts(key, position).isEmpty()));
        return new Ask.Found(hubs.toList(), reference.widest(shard, 2 * limits.crowdHolders(), position));
    }
}
