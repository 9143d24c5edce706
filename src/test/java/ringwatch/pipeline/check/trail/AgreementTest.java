package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.tools.oracle.Oracle;

/** Compares both checks with the brute-force oracle on every transfer of seeded small graphs. */
final class AgreementTest {
    /** A graph has about 60 transfers. {@code -Dgraphs=20000} makes over a million checks of each kind. */
    private static final int GRAPHS = Integer.getInteger("graphs", 3000);

    private final Map<String, Long> seen = new ConcurrentSkipListMap<>();

    @Test
    void agreesUnderAllRules() {
        IntStream.range(0, GRAPHS).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4));
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.compare(_ -> true);
        });

        System.out.println("Compared with the oracle: " + seen);
        for (int legs = 3; legs <= 8; legs++) {
            assertThat(seen).containsKey("HIGH_RISK_FLOW of " + legs);
            for (int place = 1; place <= legs; place++) {
                assertThat(seen).containsKey("RING of " + legs + " at " + place);
            }
        }
    }

    @Test
    void agreesWhileOldLegsLeaveTheGraph() {
        IntStream.range(0, GRAPHS / 3).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4));
            trial.keptPositions = 10L + seed % 80;
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.compare(_ -> true);
        });

        assertThat(seen).containsKey("RING of 5 at 5");
    }

    @Test
    void agreesWhileListsAreCachedAndForgotten() {
        long hits = IntStream.range(0, GRAPHS / 3)
                .parallel()
                .mapToLong(seed -> {
                    var trial = new Trial(seed, new Keys(seed, 4));
                    trial.cachesLists = true;
                    trial.isGraded = seed % 5 < 2;
                    trial.keptPositions = seed % 2 == 0 ? 20L + seed % 160 : Long.MAX_VALUE;
                    trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
                    trial.compare(_ -> true);
                    return trial.bank.lists.cache.probes(ListCache.Source.CACHE);
                })
                .sum();

        assertThat(hits).isGreaterThan(50L * GRAPHS);
        assertThat(seen).containsKeys("RING of 8 at 4", "strong RING of 5 at 3", "weak RING of 5 at 3");
    }

    /** Peers and files may bring any leg that was ever announced: a later one, a forgotten one, one of an exempt account. */
    @Test
    void agreesWhenItHasBeenToldOfEveryLeg() {
        IntStream.range(0, GRAPHS / 3).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4));
            trial.keptPositions = 20L + seed % 160;
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.tellOfEveryLeg();
            trial.compare(_ -> true);
        });

        assertThat(seen).containsKey("RING of 5 at 5");
    }

    @Test
    void agreesWhenAccountsShareKeysWithThoseOfAnotherGraph() {
        IntStream.range(0, GRAPHS / 6).parallel().forEach(seed -> {
            var keys = new Keys(seed, 4, 6);
            var trial = new Trial(seed, keys);
            trial.addGraph(namesInKeyOrder(keys, "A"), false);
            trial.addGraph(namesInKeyOrder(keys, "B"), false);
            trial.compare(_ -> true);
        });

        assertThat(seen).containsKey("RING of 5 at 5");
    }

    @Test
    void withOnlyTwoKeysEvidenceIsStillTrueAndTheSearchByNameMissesNothing() {
        IntStream.range(0, GRAPHS / 6).parallel().forEach(seed -> {
            var keys = new Keys(seed, 2, 1);
            var trial = new Trial(seed, keys);
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.compare(subject -> keys.key(subject.transfer().payer())
                    == keys.key(subject.transfer().payee()));
        });

        assertThat(seen).containsKey("RING of 5 at 5");
    }

    @Test
    void agreesOnStrengthWhereNearlyAllAccountsAreTrusted() {
        IntStream.range(0, GRAPHS / 2).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4));
            trial.isGraded = true;
            IntStream.range(0, 40)
                    .filter(_ -> trial.random.nextInt(4 + seed % 8) > 0)
                    .forEach(n -> trial.save(new Event.Flagged(Name.of("A" + n), Flag.TRUSTED, false)));
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.compare(_ -> true);
        });

        assertThat(seen).containsKeys("strong RING of 8 at 8", "weak RING of 3 at 3");
    }

    @Test
    void agreesOnStrengthWhileTransfersAreRejectedAndForgotten() {
        IntStream.range(0, GRAPHS).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4));
            trial.isGraded = true;
            trial.keptPositions = seed % 4 == 0 ? 20L + seed % 160 : Long.MAX_VALUE;
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.compare(_ -> true);
        });

        System.out.println("Compared with the oracle: " + seen);
        for (int legs = 3; legs <= 8; legs++) {
            assertThat(seen).containsKeys("strong HIGH_RISK_FLOW of " + legs, "weak HIGH_RISK_FLOW of " + legs);
            for (int place = 1; place <= legs; place++) {
                var ring = "RING of " + legs + " at " + place;
                assertThat(seen).containsKeys("strong " + ring, "weak " + ring);
            }
        }
    }

    @Test
    void agreesOnStrengthWherePaymentsAreAlsoImported() {
        IntStream.range(0, GRAPHS / 3).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4));
            trial.isGraded = true;
            trial.hasTwins = true;
            trial.cachesLists = seed % 4 == 1;
            trial.keptPositions = seed % 4 == 0 ? 40L + seed % 160 : Long.MAX_VALUE;
            trial.addGraph(Stream.iterate(0, n -> n + 1).map(n -> "A" + n), true);
            trial.compare(_ -> true);
        });

        assertThat(seen).containsKeys("strong RING of 5 at 3", "weak RING of 5 at 3", "strong HIGH_RISK_FLOW of 4");
    }

    /** Accounts that share a key look busier than they are, so a finding may pass for weak. */
    @Test
    void strongEvidenceIsTrueWhenAccountsShareKeys() {
        IntStream.range(0, GRAPHS / 3).parallel().forEach(seed -> {
            var keys = new Keys(seed, 4, 6);
            var trial = new Trial(seed, keys);
            trial.isGraded = true;
            trial.mayUnderrate = true;
            trial.addGraph(namesInKeyOrder(keys, "A"), false);
            trial.addGraph(namesInKeyOrder(keys, "B"), false);
            trial.compare(_ -> true);
        });

        assertThat(seen).containsKeys("strong RING of 5 at 5", "strong HIGH_RISK_FLOW of 4");
    }

    /** The n-th name has the n-th key, whatever the prefix. */
    private static Stream<String> namesInKeyOrder(Keys keys, String prefix) {
        return Stream.iterate(0L, n -> n + 1)
                .map(n -> Stream.iterate(0, i -> i + 1)
                        .map(i -> prefix + i)
                        .filter(name -> keys.key(Name.of(name)) >>> (Long.SIZE - 6) == n)
                        .findFirst()
                        .orElseThrow());
    }

    private final class Trial {
        private final int seed;
        private final SplittableRandom random;
        private final Bank bank;
        private final Oracle oracle = new Oracle();
        private final List<Subject> subjects = new ArrayList<>();

        private boolean isGraded;
        private boolean hasTwins;
        private boolean cachesLists;
        private boolean mayUnderrate;
        private long keptPositions = Long.MAX_VALUE;

        Trial(int seed, Keys keys) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            int mostEdges = random.nextInt(3) == 0 ? Integer.MAX_VALUE : random.nextInt(1, 3);
            int exaggeration = random.nextBoolean() ? 1 : 1000;
            long maxTrails = random.nextInt(4) == 0 ? random.nextInt(30) : Bank.LIMITS.maxTrails();
            var limits = seed % 3 == 0 ? Bank.allHard(maxTrails) : Bank.unhindered(maxTrails);
            bank = new Bank(keys, mostEdges, exaggeration, limits, DeadEnds.Limits.DEFAULT);
            save(new Event.HighRisk(Bank.RISKY, false));
        }

        void addGraph(Stream<String> allNames, boolean withExemptions) {
            var graph = new SmallGraph(random, isGraded);
            if (isGraded) {
                save(graph.anyGradedRules());
            }
            var names = allNames.limit(graph.accounts).toList();
            for (var payment : graph.payments) {
                if (random.nextInt(12) == 0) {
                    changeTheWorld(graph, Name.of(names.get(random.nextInt(names.size()))), withExemptions);
                }
                var transfer = new Transfer(
                        Name.of("T" + (subjects.size() + 1)),
                        Name.of(names.get(payment.payer())),
                        Name.of(names.get(payment.payee())),
                        payment.amount(),
                        payment.time(),
                        false,
                        random.nextInt(4) == 0 ? null : Bank.RISKY);
                var subject = pay(
                        hasTwins
                                ? Graded.anyCopies(
                                        random,
                                        transfer,
                                        graph.payments
                                                .get(random.nextInt(graph.payments.size()))
                                                .time())
                                : List.of(new Event.Live(transfer)));
                subjects.add(subject);
                if (cachesLists && random.nextInt(3) == 0) {
                    bank.cacheLists(random.nextInt(100));
                }
                if (isGraded && random.nextInt(2 + seed % 7) == 0) {
                    save(Graded.anyAction(random, subjects.get(random.nextInt(subjects.size()))));
                }
                if (subject.position() > keptPositions && random.nextInt(5) == 0) {
                    save(new Event.Forgot(
                            new Cutoff(subject.position() + 1, subject.position() - keptPositions, 0, 0, 0, 0, 0)));
                }
            }
        }

        private Subject pay(List<Event.Payment> copies) {
            var live = new ArrayList<Subject>();
            for (var copy : copies) {
                var saved = bank.save(copy);
                oracle.add(saved);
                if (copy instanceof Event.Live) {
                    live.add(bank.graph.subjectOf(saved));
                }
            }
            return live.getFirst();
        }

        void tellOfEveryLeg() {
            for (var subject :
                    subjects.stream().filter(one -> one.transfer().isLeg()).toList()) {
                var leg = Leg.of(bank.graph.keys(), subject.position(), subject.transfer());
                for (var heading : Heading.values()) {
                    bank.rings.cache.add(
                            List.of(new CachedLeg(false, heading, leg, 1), new CachedLeg(true, heading, leg, 1)));
                }
            }
        }

        /** Judges only now and in any order, so that a check must ignore later transfers, stored or remembered. */
        void compare(Predicate<Subject> mustBeExact) {
            Collections.shuffle(subjects, random);
            for (var subject : subjects) {
                seen.merge("checks", 1L, Long::sum);
                var reasons = oracle.reasons(subject.position());
                if (cachesLists) {
                    bank.lists.step(random.nextInt(10));
                }
                var ring = bank.ring(subject);
                var flow = bank.flow(subject);
                if (mustBeExact.test(subject)) {
                    compare(subject, ring, reasons.contains(Reason.RING));
                    compare(subject, flow, reasons.contains(Reason.HIGH_RISK_FLOW));
                } else {
                    ring.ifPresent(_ -> compare(subject, ring, reasons.contains(Reason.RING)));
                }
            }
        }

        private void compare(Subject subject, Optional<Evidence> found, boolean holds) {
            assertThat(found.isPresent())
                    .as("seed %s, %s: %s", seed, subject, found)
                    .isEqualTo(holds);
            found.filter(evidence -> !(mayUnderrate && evidence.weak())).ifPresent(evidence -> {
                assertThat(oracle.fault(subject.position(), evidence))
                        .as("seed %s, %s: %s", seed, subject, evidence)
                        .isEmpty();
                var legs = evidence.transfers();
                var place = " at " + (legs.indexOf(subject.transfer().id()) + 1);
                seen.merge(
                        (subject.policy().rules().graded() ? evidence.strength() + " " : "") + evidence.kind() + " of "
                                + legs.size() + (evidence.kind() == Reason.RING ? place : ""),
                        1L,
                        Long::sum);
            });
        }

        private void changeTheWorld(SmallGraph graph, Name account, boolean withExemptions) {
            switch (random.nextInt(withExemptions ? 3 : 2)) {
                case 0 ->
                    save(
                            isGraded
                                    ? graph.anyGradedRules()
                                    : Bank.rules(
                                            graph.anyWindow(),
                                            graph.anyWindow(),
                                            random.nextInt(2, 9),
                                            random.nextBoolean()));
                case 1 -> save(new Event.Account(account, null, null, random.nextBoolean() ? Bank.RISKY : "DE"));
                default -> save(new Event.Flagged(account, Flag.EXEMPT_ACCOUNT, random.nextInt(4) == 0));
            }
        }

        private void save(Event event) {
            oracle.add(bank.save(event));
        }
    }
}
