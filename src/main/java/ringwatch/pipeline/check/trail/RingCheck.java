package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.pipeline.check.grade.Grading;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.pipeline.check.lists.Thinner;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/** Tells whether a transfer is a leg of a ring. */
public final class RingCheck implements Check {
    /** Most searches that find no ring end within so many rounds, and most of the rest before their notice. */
    private static final int ROUNDS_BEFORE_GRADING = 1;

    final LegCache cache = new LegCache();
    final DeadEnds deadEnds;

    private final Keys keys;
    private final ShardQuestions shards;
    private final HardSearches hard;
    private final ListCache lists;
    private final QuietReader.Stored quiet;

    /** The stores are this node's, for answering. A search reaches every shard through its {@link Reads}. */
    public RingCheck(Keys keys, Edges edges, Facts facts, HardSearches hard, ListCache lists, Exemptions exemptions) {
        this(keys, edges, facts, hard, lists, exemptions, DeadEnds.Limits.DEFAULT);
    }

    RingCheck(
            Keys keys,
            Edges edges,
            Facts facts,
            HardSearches hard,
            ListCache lists,
            Exemptions exemptions,
            DeadEnds.Limits limits) {
        this.quiet = new QuietReader.Stored(keys, lists, exemptions);
        this.lists = lists;
        this.keys = keys;
        this.shards = new ShardQuestions(keys, edges, facts, exemptions);
        this.hard = hard;
        this.deadEnds = new DeadEnds(keys, edges, limits);
    }

    public Thinner thinner() {
        return deadEnds;
    }

    @Override
    public void serve(Answers answers) {
        shards.serve(answers);
        shards.serveOnward(answers, deadEnds);
    }

    @Override
    public void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        deadEnds.onAnnounced(through, events, background);
        hard.onAnnounced(through, events, background);
        cache.tidy(work -> background.accept(_ -> work.run()));
    }

    @Override
    public void onForgot(Cutoff cutoff, Consumer<Consumer<Reads>> background) {
        deadEnds.onForgot(cutoff);
        background.accept(_ -> cache.forgetThrough(cutoff.edges()));
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        judge(subject, reads, _ -> {}, done);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Reason> onWeak, Consumer<Optional<Evidence>> done) {
        searchAndGrade(subject, new Reader(keys, subject, reads).withCache(lists), onWeak, done);
    }

    @Override
    public HeadStart headStart(Subject atBase, Reads reads) {
        var reader = Reader.ahead(keys, atBase, reads).withCache(lists);
        var early = new EarlySearch(reader);
        searchAndGrade(atBase, reader, early::onWeak, early::onEnded);
        return early;
    }

    private void searchAndGrade(
            Subject subject, Reader reader, Consumer<Reason> onWeak, Consumer<Optional<Evidence>> done) {
        var nearest = new NearestLegs();
        Grading.StrongSearch strongSearch =
                (judged, agenda) -> StrongRingSearch.begin(quiet, judged, nearest, agenda, hard.limits.maxTrails());
        // Only its accounts' names can tell whether a ring keeps off the exempt ones.
        Runnable ifWeak = subject.policy().rules().ringSkipsExempt() ? null : () -> onWeak.accept(Reason.RING);
        var grading = new Grading(subject, Reason.RING, hard, strongSearch, ifWeak, done);
        var early = new EarlyWalk(quiet, subject, nearest, grading, hard.limits);
        reader.gradeBy(new GradingCues(keys, grading, ROUNDS_BEFORE_GRADING, Weighing::asRing, early));
        search(subject, reader, nearest, List.of(), grading::onOrdinarySearchEnded);
    }

    private void search(
            Subject subject, Reader reader, NearestLegs nearest, List<Name> barred, Consumer<Optional<Evidence>> done) {
        var transfer = subject.transfer();
        if (!transfer.isLeg() || barred.contains(transfer.payer()) || barred.contains(transfer.payee())) {
            done.accept(Optional.empty());
            return;
        }
        var rules = subject.policy().rules();
        Consumer<Optional<Witness>> onEnd = found -> {
            if (found.isPresent() && rules.ringSkipsExempt()) {
                screen(found.get(), subject, reader, barred, done);
            } else {
                done.accept(found.map(Witness::asRing));
            }
        };
        Function<Graph, Search> searchIn = graph -> new RingSearch(
                Scope.of(subject, rules.ringWindowMicros(), barred, graph),
                knownLegs(graph, rules),
                nearest,
                hard.limits.maxTrails());
        var stored = new KeyedGraph(keys, reader, Ends.of(keys, subject), rules.ringSkipsExempt());
        new Pursuit(keys, subject, Reason.RING, reader, hard, searchIn, onEnd)
                .startIn(barred.isEmpty() ? stored : new ScreenedGraph(stored));
    }

    /** Known legs join keys, and may lead to accounts that have become exempt. */
    private KnownLegs knownLegs(Graph graph, Rules rules) {
        return graph instanceof KeyedGraph ? cache.legs(rules.ringSkipsExempt()) : new KnownLegs();
    }

    /** Shards lead no trail through an exempt account, but two trails may meet at one. Then the search starts again, where none can. */
    private void screen(
            Witness ring, Subject subject, Reader reader, List<Name> barred, Consumer<Optional<Evidence>> done) {
        var accounts = ring.payers();
        reader.describe(accounts, descriptions -> {
            var exempt = IntStream.range(0, accounts.size())
                    .filter(i -> descriptions.get(i).exempt())
                    .mapToObj(accounts::get)
                    .toList();
            if (exempt.isEmpty()) {
                done.accept(Optional.of(ring.asRing()));
            } else {
                search(
                        subject,
                        reader,
                        new NearestLegs(),
                        Stream.concat(barred.stream(), exempt.stream()).toList(),
                        done);
            }
        });
    }
}
