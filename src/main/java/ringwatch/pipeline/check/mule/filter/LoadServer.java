package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.WhileHeld;
import ringwatch.store.Countries;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Erased;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.Transfers;
import ringwatch.store.reference.EventPage;
import ringwatch.store.reference.FlagState;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.ReferenceData;

/** Answers the questions of {@link LoadQuestions}. What all nodes ask is worked out once. Safe from any thread. */
public final class LoadServer {
    private record Page(int shard, ByteBuffer from, boolean exemptions, List<String> countries) {}

    private record Scan(long hub, int words) {}

    private final Edges edges;
    private final Facts facts;
    private final ReferenceData reference;
    private final Thresholds limits;
    private final WhileHeld<SharedAnswers> shared;

    /** {@code holdings} gives another object whenever the shards that this node holds have changed. */
    public LoadServer(Keys keys, Edges edges, Facts facts, Thresholds limits, Supplier<Object> holdings) {
        this.edges = edges;
        this.facts = facts;
        this.reference = new ReferenceData(keys, facts);
        this.limits = limits;
        this.shared = new WhileHeld<>(holdings, () -> new SharedAnswers(limits.idleNotices()));
    }

    public void serve(Answers answers) {
        answers.serve(
                LoadQuestions.CountryChanges.class,
                EventPage.class,
                (_, q) -> new EventPage(Countries.changesThrough(facts, q.position()), FactKey.NONE));
        answers.serve(
                LoadQuestions.MuleFlags.class,
                EventPage.class,
                (shard, q) -> reference.muleFlags(shard, q.from(), q.position(), pageNames(Question.Lane.SLOW)));
        answers.serve(LoadQuestions.AccountFacts.class, EventPage.class, this::accountFacts);
        answers.serve(
                LoadQuestions.Related.class,
                LoadQuestions.Relatives.class,
                (_, q) -> q.shared()
                        ? shared.get().answer(q, 0, 0, () -> relatives(q), LoadServer::weight)
                        : relatives(q));
        answers.serve(LoadQuestions.MuleEdges.class, LoadQuestions.Refs.class, (_, q) -> edgesOf(q));
        answers.serve(LoadQuestions.SketchPage.class, LoadQuestions.Words.class, (_, q) -> sketchPage(q));
        answers.serve(
                LoadQuestions.MuleLeg.class,
                LoadQuestions.KeptLeg.class,
                (shard, q) -> shared.get().answer(q, 0, 0, () -> legAt(shard, q.position()), _ -> 0));
    }

    /** By one thread. */
    public void onNotice() {
        shared.get().onNotice();
    }

    private EventPage accountFacts(int shard, LoadQuestions.AccountFacts q) {
        Predicate<Event> wanted = event -> event instanceof Event.Account row
                ? AccountTable.matters(row, q.countries()::contains)
                : q.exemptions();
        return shared.get()
                .answer(
                        new Page(shard, ByteBuffer.wrap(q.from()), q.exemptions(), q.countries()),
                        q.since(),
                        q.position(),
                        () -> reference.rowsAndExemptions(shard, q.from(), q.position(), pageNames(q.lane()), wanted),
                        page -> page.events().size());
    }

    private LoadQuestions.Relatives relatives(LoadQuestions.Related q) {
        var name = q.name();
        return switch (q.kind()) {
            case ACCOUNT -> {
                var state = reference.account(name, q.span());
                yield new LoadQuestions.Relatives(new Names(state.customers(), null), state.exempt());
            }
            case CUSTOMER ->
                new LoadQuestions.Relatives(reference.identifiersOf(name, q.from(), q.span()), FlagState.NEVER_SET);
            case IDENTIFIER -> {
                var exempt = reference.exemption(name, q.span().through());
                yield new LoadQuestions.Relatives(
                        exempt.isSetFrom(q.span().from())
                                ? new Names(List.of(), null)
                                : reference.holdersOf(name, q.from(), q.span(), pageNames(q.lane())),
                        exempt);
            }
            case HOLDER ->
                new LoadQuestions.Relatives(
                        reference.accountsOf(name, q.from(), q.span().through()), FlagState.NEVER_SET);
        };
    }

    private LoadQuestions.Refs edgesOf(LoadQuestions.MuleEdges q) {
        long degree = edges.degree(q.mule(), Direction.IN) + edges.degree(q.mule(), Direction.OUT);
        if (degree > Math.max(limits.muleEdges(), q.most())) {
            return new LoadQuestions.Refs(new long[0], Sketch.wordsFor(degree));
        }
        var refs = new LongArrayList();
        for (var direction : Direction.values()) {
            edges.scan(q.mule(), direction, q.position(), (_, _, _, ref) -> refs.add(ref));
        }
        return new LoadQuestions.Refs(refs.toLongArray(), 0);
    }

    private LoadQuestions.Words sketchPage(LoadQuestions.SketchPage q) {
        var scan = shared.get()
                .answer(
                        new Scan(q.hub(), q.words()),
                        q.since(),
                        q.position(),
                        () -> new SketchScan(edges.open(q.hub(), q.position()), q.words()),
                        _ -> q.words() / Long.SIZE);
        return new LoadQuestions.Words(scan.advance(Thresholds.LONG_STEP * limits.sliceEdges())
                .map(sketch -> sketch.page(q.page(), limits))
                .orElse(new long[0]));
    }

    private LoadQuestions.KeptLeg legAt(int shard, long position) {
        try {
            return new LoadQuestions.KeptLeg(
                    Leg.of(Transfers.at(facts, shard, position).transfer(), position));
        } catch (Erased _) {
            return new LoadQuestions.KeptLeg(null);
        }
    }

    private int pageNames(Question.Lane lane) {
        return lane == Question.Lane.QUICK ? limits.pageNames() : Thresholds.LONG_STEP * limits.pageNames();
    }

    private static int weight(LoadQuestions.Relatives relatives) {
        return relatives.page().names().size();
    }
}
