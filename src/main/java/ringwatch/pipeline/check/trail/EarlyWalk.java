package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.grade.Grading;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Ref;
import ringwatch.store.Selection;

/**
 * The head start of the search for a strong ring. It walks at the base, and can only rule such a ring out. If it cannot, that search
 * runs from the notice. Owned by the loop where the head start began.
 *
 * <p>Why it is exact: each answer has all the edges of the one at the transfer's position. A shard's lacks the recent legs, which can
 * only make an account seem calmer, and every recent leg that fits is added as if it were calm. A cached list is a hub's, with too many
 * of those, so there they count as they will, and none that did may turn out void.
 */
final class EarlyWalk {
    /** At one account. Each would take a question. */
    private static final int MOST_UNWEIGHED_LEGS = 8;

    private final QuietReader.Stored reader;
    private final Subject atBase;
    private final NearestLegs nearest;
    private final Grading grading;
    private final HardSearches.Limits limits;

    private @Nullable Walk walk;

    /** It does no more work than any search may before its notice. */
    EarlyWalk(
            QuietReader.Stored reader,
            Subject atBase,
            NearestLegs nearest,
            Grading grading,
            HardSearches.Limits limits) {
        this.reader = reader;
        this.atBase = atBase;
        this.nearest = nearest;
        this.grading = grading;
        this.limits = limits;
    }

    /** Once the transfer is saved at this position. It does nothing if the strong search has begun, or is not needed. */
    void begin(long position, RecentLegs recent, Reads asOfBase) {
        if (grading.takeStrongSearch()) {
            walk = new Walk(position, recent);
            walk.start(asOfBase);
        }
    }

    void onAnnounced(Reads asOfNotice) {
        if (walk != null) {
            walk.announced = asOfNotice;
            walk.concludeIfDue();
        }
    }

    private final class Walk implements QuietReader, Turns.Giver, Turns {
        private final long position;
        private final RecentLegs recent;

        /** The positions of the recent legs that a cached list's answer rests on. */
        private final LongArrayList counted = new LongArrayList(0);

        private boolean hasFailed;
        private boolean hasEnded;
        private @Nullable List<Leg> ring;
        private @Nullable Reads announced;

        Walk(long position, RecentLegs recent) {
            this.position = position;
            this.recent = recent;
        }

        void start(Reads asOfBase) {
            var task = new Agenda.Task(this::addFirstMoves, () -> !hasFailed && !grading.hasEnded());
            new Agenda(this, atBase, task).start(asOfBase, _ -> end());
        }

        private void addFirstMoves(Agenda agenda) {
            var rules = atBase.policy().rules();
            var scope = Scope.of(atBase, rules.ringWindowMicros(), LongSets.emptySet(), reader.keys()::key);
            for (var calm : Calm.allFor(atBase)) {
                new QuietWalk(
                                this,
                                calm,
                                atBase,
                                scope,
                                nearest,
                                agenda,
                                limits.maxTrails(),
                                false,
                                new Strangers.Everywhere(),
                                this::onJoin)
                        .begin();
            }
        }

        @Override
        public Keys keys() {
            return reader.keys();
        }

        @Override
        public void ask(Agenda agenda, QuietLegs question, Consumer<QuietLegs.Found> then) {
            var known = reader.fromMemory(agenda, question, this::withRecent);
            if (known != null) {
                then.accept(unlessDoubtful(known, known.edges()));
                return;
            }
            var unweighed = new ArrayList<Edge>(0);
            question.bands().forEach(band -> unweighed.addAll(recent.within(band, position)));
            hasFailed |= unweighed.size() > MOST_UNWEIGHED_LEGS;
            if (!hasFailed) {
                agenda.ask(reader.keys().shard(question.account()), question, found -> {
                    unweighed.addAll(found.edges());
                    then.accept(unlessDoubtful(found, unweighed));
                });
            }
        }

        /** No transfer is read before the notice. */
        private QuietLegs.Found unlessDoubtful(QuietLegs.Found found, List<Edge> edges) {
            hasFailed |= !found.doubtful().isEmpty();
            return new QuietLegs.Found(edges, found.mayBeBusyLink(), List.of());
        }

        /** For the selections of one account. */
        private Function<Selection, List<Edge>> withRecent(Function<Selection, List<Edge>> cached) {
            var lists = new EnumMap<Direction, List<Edge>>(Direction.class);
            return selection -> {
                var band = selection.band();
                var _ = cached.apply(selection);
                var legs = lists.computeIfAbsent(
                        band.direction(),
                        direction -> recent.within(
                                new Edges.Band(
                                        band.account(),
                                        direction,
                                        1,
                                        Transfer.MAX_AMOUNT_MINOR,
                                        0,
                                        Transfer.MAX_TIME_MICROS),
                                position + 1));
                for (int i = 0; i < legs.size() && !selection.isComplete(); i++) {
                    var leg = legs.get(i);
                    selection.offer(leg.other(), leg.amountMinor(), leg.timeMicros(), leg.ref());
                }
                for (var edge : selection.edges()) {
                    if (Ref.position(edge.ref()) > atBase.position()) {
                        counted.add(Ref.position(edge.ref()));
                    }
                }
                return selection.edges();
            };
        }

        private void onJoin(Join join) {
            hasFailed = true;
            ring = join.legs();
        }

        private void end() {
            hasEnded = true;
            concludeIfDue();
        }

        private void concludeIfDue() {
            if (!hasEnded || announced == null) {
                return;
            } else if (!hasFailed && counted.longStream().noneMatch(recent::isVoid)) {
                grading.onNothingStrong();
                return;
            }
            var legs = ring;
            if (legs != null && legs.stream().noneMatch(leg -> recent.isVoid(Ref.position(leg.ref())))) {
                grading.tryShortCut(
                        position,
                        announced,
                        (judged, agenda) -> new Weighing(reader.keys(), judged, agenda, legs).asRing());
            }
            grading.searchAfterAll(position, announced);
        }

        @Override
        public long freeWork() {
            return limits.freeWork();
        }

        @Override
        public boolean isCrowded(Subject subject) {
            return true;
        }

        @Override
        public Turns open(Subject subject, Reads reads) {
            return this;
        }

        @Override
        public void next(long work, Consumer<Reads> goOn, Consumer<Reads> afresh) {
            hasFailed = true;
            end();
        }
    }
}
