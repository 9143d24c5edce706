package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.store.Edges;

/** A search says that there is nothing only when it has run out of trails, however its rounds were planned. */
final class NothingFoundTest {
    private static final Keys KEYS = new Keys(1, 8);

    @Test
    void everyRingIsFoundThoughListsComeAndGoBetweenAnyTwoLooksAtTheCache() {
        int rings = 0;
        for (int seed = 0; seed < 200; seed++) {
            var random = new SplittableRandom(seed);
            var bank = new Bank();
            for (var payment : new SmallGraph(random).payments) {
                var subject = bank.pay("A" + payment.payer(), "A" + payment.payee(), payment.amount(), payment.time());
                if (subject.transfer().isLeg()) {
                    boolean isRing = bank.ring(subject).isPresent();
                    rings += isRing ? 1 : 0;

                    assertThat(search(bank, subject, random::nextBoolean, () -> false)
                                    .isPresent())
                            .as("seed %d, %s", seed, subject.transfer())
                            .isEqualTo(isRing);
                }
            }
        }
        assertThat(rings).isGreaterThan(500);
    }

    @Test
    void aSearchThatStopsWithOpenTrailsFailsAndClearsNobody() {
        var bank = new Bank();
        bank.pay("A", "B", 100, 1);
        bank.pay("B", "C", 100, 2);
        var closing = bank.pay("C", "A", 100, 3);

        assertThatThrownBy(() -> search(bank, closing, () -> false, () -> true)).hasMessageContaining("no open trail");
    }

    private static Optional<Evidence> search(
            Bank bank, Subject subject, BooleanSupplier isCached, BooleanSupplier stops) {
        Function<Graph, Search> searchIn = graph -> {
            var scope = Scope.of(subject, Rules.NO_WINDOW, List.of(), graph);
            return new Disturbed(
                    new RingSearch(scope, new KnownLegs(), new NearestLegs(), Bank.LIMITS.maxTrails()),
                    isCached,
                    stops);
        };
        return bank.graph.judge(new BareSearch(searchIn), subject);
    }

    private record BareSearch(Function<Graph, Search> searchIn) implements Check {
        @Override
        public void serve(Answers answers) {}

        @Override
        public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
            var reader = new Reader(KEYS, subject, reads);
            Consumer<Optional<Witness>> onEnd = found -> done.accept(found.map(Witness::asRing));
            new Pursuit(KEYS, subject, Reason.RING, reader, Bank.neverHard(KEYS), searchIn, onEnd)
                    .startIn(new KeyedGraph(KEYS, reader, Ends.of(KEYS, subject), false));
        }
    }

    private record Disturbed(Search search, BooleanSupplier seemsCached, BooleanSupplier stops) implements Search {
        @Override
        public List<Probe> nextRound(int mostWork, Predicate<Trail> isCached) {
            return stops.getAsBoolean() ? List.of() : search.nextRound(mostWork, _ -> seemsCached.getAsBoolean());
        }

        @Override
        public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
            search.absorb(probes, slices);
        }

        @Override
        public long workLeft() {
            return search.workLeft();
        }

        @Override
        public boolean isExhausted() {
            return search.isExhausted();
        }

        @Override
        public Optional<List<Leg>> witness() {
            return search.witness();
        }
    }
}
