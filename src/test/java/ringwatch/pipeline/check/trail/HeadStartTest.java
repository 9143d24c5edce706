package ringwatch.pipeline.check.trail;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.store.Edges.Slice.STRIDE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.LogTail;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.tools.oracle.Oracle;

/** Searches that begin before their transfers are announced give the oracle's answers at the transfers' own positions. */
final class HeadStartTest {
    private static final int GRAPHS = Integer.getInteger("graphs", 3000);

    /** Every account with a few payments is thinned. */
    private static final DeadEnds.Limits EAGER = new DeadEnds.Limits(1, 1, 3, 1000, 1);

    private final Set<String> seen = new ConcurrentSkipListSet<>();

    @Test
    void agreesWithRecentAndVoidLegsAtEveryPlace() {
        IntStream.range(0, GRAPHS).parallel().forEach(seed -> new Trial(seed, new Keys(seed, 4), true).run());

        for (int legs = 3; legs <= 8; legs++) {
            for (int place = 1; place <= legs; place++) {
                assertThat(seen).contains("RING of " + legs + " with a recent leg at " + place);
            }
            assertThat(seen).contains("HIGH_RISK_FLOW of " + legs + " with a recent leg at 1");
        }
        assertThat(seen).contains("outdated");
    }

    /** Void legs make no account busy, and a rejection counts though it lies above the base. */
    @Test
    void agreesOnStrength() {
        IntStream.range(0, GRAPHS / 2).parallel().forEach(seed -> new Trial(seed, new Keys(seed, 4), true, true).run());

        assertThat(seen)
                .contains("strong RING", "weak RING", "strong HIGH_RISK_FLOW", "weak HIGH_RISK_FLOW", "told weak");
    }

    @Test
    void agreesOnStrengthWherePaymentsAreAlsoImported() {
        IntStream.range(0, GRAPHS / 6).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4), true, true);
            trial.hasTwins = true;
            trial.cachesLists = seed % 4 == 0;
            trial.run();
        });

        assertThat(seen).contains("strong RING", "weak RING", "told weak");
    }

    /** The cache is at the base when a search begins, and beyond it once the notice has come. */
    @Test
    void agreesWhileListsAreCached() {
        IntStream.range(0, GRAPHS / 3).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4), true, seed % 5 == 0);
            trial.cachesLists = true;
            trial.run();
            Stream.of(ListCache.Source.values())
                    .filter(source -> trial.bank.lists.cache.probes(source) > 0)
                    .forEach(source -> seen.add(source.name()));
        });

        assertThat(seen).contains("CACHE", "NOT_CACHED", "THINNED", "RING of 8 with a recent leg at 4");
    }

    /** A cached list counts its recent legs, so a void one could make its account seem busy. */
    @Test
    void agreesOnStrengthWhileListsAreCached() {
        IntStream.range(GRAPHS, GRAPHS + GRAPHS / 3).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4), true, true);
            trial.cachesLists = true;
            trial.run();
        });

        assertThat(seen).contains("strong RING", "weak RING");
    }

    @Test
    void aWeakRingNeedsNoReadAfterItsNotice() {
        var bank = new Bank();
        bank.save(Graded.change(Graded.DEFAULTS));
        bank.pay("A", "B", 100, DAYS.toMicros(1));
        long base = bank.pay("B", "C", 100, DAYS.toMicros(3)).position();
        for (int i = 0; i <= Graded.DEFAULTS.busyLimit(); i++) {
            base = bank.pay("B", "SHOP" + i, 100, DAYS.toMicros(2)).position();
        }
        bank.graph.announce();
        var closing = bank.pay("C", "A", 100, DAYS.toMicros(4));
        var start = runAhead(bank, bank.rings, closing, base);
        bank.graph.announce();
        var verdicts = new ArrayList<Optional<Evidence>>();

        start.judge(closing, bank.graph.reads(), verdicts::add);

        assertThat(verdicts).hasSize(1);
        assertThat(verdicts.getFirst().orElseThrow().weak()).isTrue();
    }

    /** Every guess is made before the recent legs are known, and before a void one is. */
    @Test
    void agreesWhenGuessesGetFarAheadOfTheLog() {
        IntStream.range(0, GRAPHS / 2).parallel().forEach(seed -> {
            var trial = new Trial(seed, new Keys(seed, 4), true, seed % 5 == 0);
            trial.roundsUnsaved = Rules.MAX_LEGS;
            trial.cachesLists = seed % 7 == 0;
            trial.run();
        });

        assertThat(seen).contains("RING of 8 with a recent leg at 4");
    }

    @Test
    void thinSidesAreListedWhileTheTransferIsBeingSaved() {
        var bank = new Bank();
        long base = 0;
        for (int leg = 0; leg < 7; leg++) {
            base = bank.pay("A" + leg, "A" + (leg + 1), 100, leg + 1).position();
        }
        bank.graph.announce();
        var closing = bank.pay("A7", "A0", 100, 8);
        var reads = bank.graph.reads();
        var start = bank.rings.headStart(new Subject(base, closing.transfer(), closing.policy()), reads);
        finish(bank);
        long probesBeforeSaving = bank.edges.probes;

        var tail = new LogTail(bank.graph.keys());
        tail.onSaved(List.of(new Saved(closing.position(), new Event.Live(closing.transfer()))));
        start.onSaved(closing.position(), tail.above(base), reads);
        reads.runRound();
        bank.graph.announce();
        var verdicts = new ArrayList<Optional<Evidence>>();
        start.judge(closing, reads, verdicts::add);

        assertThat(verdicts.getFirst().orElseThrow().transfers()).hasSize(8);
        assertThat(bank.edges.probes).isEqualTo(probesBeforeSaving);
    }

    @Test
    void withOnlyTwoKeysEvidenceIsStillTrue() {
        IntStream.range(0, GRAPHS / 6).parallel().forEach(seed -> new Trial(seed, new Keys(seed, 2, 1), false).run());

        assertThat(seen).contains("RING of 4 with a recent leg at 2");
    }

    @Test
    void ringOfOldLegsNeedsNoReadAfterItsNotice() {
        var bank = new Bank();
        bank.pay("A", "B", 100, 1);
        long base = bank.pay("B", "C", 100, 2).position();
        bank.graph.announce();
        var closing = bank.pay("C", "A", 100, 3);

        var start = runAhead(bank, bank.rings, closing, base);
        bank.graph.announce();
        var verdicts = new ArrayList<Optional<Evidence>>();
        start.judge(closing, bank.graph.reads(), verdicts::add);

        assertThat(verdicts).hasSize(1);
        assertThat(verdicts.getFirst().orElseThrow().highestPosition()).isEqualTo(closing.position());
    }

    @ParameterizedTest
    @CsvSource({"RING, A0", "HIGH_RISK_FLOW, ABROAD"})
    void eightStrongLegsNeedOneRoundAfterTheirNotice(Reason kind, String lastPayee) {
        var bank = new Bank();
        bank.save(Graded.change(Graded.DEFAULTS));
        long base = bank.save(new Event.HighRisk(Bank.RISKY, false)).position();
        for (int leg = 0; leg < 7; leg++) {
            base = bank.pay("A" + leg, "A" + (leg + 1), 100, DAYS.toMicros(leg)).position();
        }
        bank.graph.announce();
        var last = bank.pay("A7", lastPayee, 100, DAYS.toMicros(7), Bank.RISKY);
        var start = runAhead(bank, kind == Reason.RING ? bank.rings : bank.flows, last, base);

        bank.graph.announce();
        var verdicts = new ArrayList<Optional<Evidence>>();
        start.judge(last, bank.graph.reads(), verdicts::add);
        bank.graph.reads().runRound();

        assertThat(verdicts).hasSize(1);
        assertThat(verdicts.getFirst().orElseThrow().weak()).isFalse();
        assertThat(verdicts.getFirst().orElseThrow().transfers()).hasSize(8);
    }

    @Test
    void wideSearchWaitsForItsNotice() {
        var bank = new Bank();
        long base = 0;
        for (int i = 0; i < 5000; i++) {
            bank.pay("FRIEND" + i, "PAYER", 100, 10 + i);
            base = bank.pay("PAYEE", "SHOP" + i, 100, 10 + i).position();
        }
        bank.graph.announce();
        var subject = bank.pay("PAYER", "PAYEE", 100, 1_000_000);

        var start = runAhead(bank, bank.rings, subject, base);
        assertThat(bank.work()).isBetween(256L, 2 * Bank.LIMITS.freeWork());

        bank.graph.announce();
        var verdicts = new ArrayList<Optional<Evidence>>();
        start.judge(subject, bank.graph.reads(), verdicts::add);
        finish(bank);
        assertThat(verdicts).containsExactly(Optional.empty());
    }

    /** A third of the flood is older than the base, and three legs share each time, or all share one. */
    @ParameterizedTest
    @CsvSource({"FORWARD, 100", "BACKWARD, 100", "FORWARD, 1", "BACKWARD, 1"})
    void floodOfRecentLegsIsListedOnceAndInShortSlices(Heading heading, int times) {
        var bank = new Bank();
        var tail = new LogTail(bank.graph.keys());
        var batch = new ArrayList<Saved>();
        for (int i = 0; i < 300; i++) {
            int time = 10 + i * 37 % times;
            var leg = heading == Heading.FORWARD
                    ? bank.pay("HUB", "A" + i, 100, time)
                    : bank.pay("A" + i, "HUB", 100, time);
            batch.add(new Saved(leg.position(), new Event.Live(leg.transfer())));
        }
        tail.onSaved(batch);
        bank.graph.announce(100);
        var overlay = new Overlay(tail.above(100), 301);
        long hub = bank.graph.keys().key(Name.of("HUB"));

        var listed = new ArrayList<Long>();
        var band = heading.band(hub, 100, 100, Heading.DAWN, Transfer.MAX_TIME_MICROS);
        for (long remaining = 1; remaining > 0; ) {
            var slice = overlay.on(new Wanted(band, 32), bank.graph.edges().slice(band, 32, 100));
            assertThat(slice.edges().length / STRIDE).isLessThanOrEqualTo(64);
            IntStream.range(0, slice.edges().length / STRIDE).forEach(i -> listed.add(slice.edges()[i * STRIDE]));
            band = band.beyond(slice.cut());
            remaining = slice.remaining();
        }

        assertThat(listed).hasSize(300).doesNotHaveDuplicates();
    }

    private static HeadStart runAhead(Bank bank, Check check, Subject subject, long base) {
        var reads = bank.graph.reads();
        var tail = new LogTail(bank.graph.keys());
        var start = check.headStart(new Subject(base, subject.transfer(), subject.policy()), reads);
        tail.onSaved(List.of(new Saved(subject.position(), new Event.Live(subject.transfer()))));
        start.onSaved(subject.position(), tail.above(base), reads);
        finish(bank);
        return start;
    }

    private static void finish(Bank bank) {
        while (bank.graph.reads().runRound()) {
            bank.graph.background().runRound();
        }
    }

    /** Refuses questions about anything above a position. */
    private record UpTo(long position, Reads reads) implements Reads {
        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            long asked = switch (question) {
                case Listing listing -> listing.position();
                case Listing.Onward onward -> onward.listing().position();
                case ShardQuestions.TransferAt at -> at.position();
                case ShardQuestions.Describe describe -> describe.position();
                case ShardQuestions.ExemptAmong among -> among.position();
                case QuietLegs quiet -> quiet.position();
                default -> throw new AssertionError(question);
            };
            assertThat(asked).isLessThanOrEqualTo(position);
            reads.ask(shard, question, then);
        }

        @Override
        public void after(long delayNanos, Consumer<Reads> rest) {
            reads.after(delayNanos, _ -> rest.accept(this));
        }

        @Override
        public void slowly(Consumer<Reads> rest) {
            throw new AssertionError("A hard search has left its base");
        }
    }

    /** One graph's transfers, in bunches that begin together, are saved together and share a notice. */
    private final class Trial {
        private record Begun(
                Reason kind,
                Subject subject,
                HeadStart start,
                List<Reason> toldWeak,
                List<Optional<Evidence>> verdicts) {}

        private final int seed;
        private final boolean isExact;
        private final boolean isGraded;
        private final List<Subject> paid = new ArrayList<>();
        private final SplittableRandom random;
        private final SmallGraph graph;
        private final Bank bank;
        private final LogTail tail;
        private final Oracle oracle = new Oracle();
        private final List<Long> voids = new ArrayList<>();
        private final List<Name> recentIds = new ArrayList<>();
        private long lastPosition;
        private boolean hasTwins;
        private boolean cachesLists;
        private int roundsUnsaved;

        Trial(int seed, Keys keys, boolean isExact) {
            this(seed, keys, isExact, false);
        }

        Trial(int seed, Keys keys, boolean isExact, boolean isGraded) {
            this.isGraded = isGraded;
            this.seed = seed;
            this.isExact = isExact;
            random = new SplittableRandom(seed);
            graph = new SmallGraph(random, isGraded);
            int mostEdges = random.nextInt(3) == 0 ? Integer.MAX_VALUE : random.nextInt(1, 3);
            long maxTrails = random.nextInt(4) == 0 ? random.nextInt(30) : Bank.LIMITS.maxTrails();
            var limits = seed % 3 == 0 ? Bank.allHard(maxTrails) : Bank.unhindered(maxTrails);
            bank = new Bank(keys, mostEdges, random.nextBoolean() ? 1 : 1000, limits, EAGER);
            tail = new LogTail(keys);
            save(new Event.HighRisk(Bank.RISKY, false));
            if (isGraded) {
                save(graph.anyGradedRules());
            }
        }

        void run() {
            for (int from = 0, to; from < graph.payments.size(); from = to) {
                to = Math.min(graph.payments.size(), from + random.nextInt(1, 25));
                bank.graph.announce();
                for (int tick = 0; cachesLists && tick < 5; tick++) {
                    bank.cacheLists(random.nextInt(60));
                }
                long base = lastPosition;
                var subjects = saveAll(graph.payments.subList(from, to));
                judge(base, subjects);
                subjects.stream()
                        .map(Subject::transfer)
                        .filter(_ -> hasTwins && random.nextBoolean())
                        .forEach(paid -> save(new Event.History(paid.under(Name.of("south:" + paid.id())))));
            }
        }

        private List<Subject> saveAll(List<SmallGraph.Payment> payments) {
            var subjects = new ArrayList<Subject>();
            voids.clear();
            recentIds.clear();
            for (var payment : payments) {
                if (random.nextInt(4) == 0) {
                    saveVoid(graph.payments.get(random.nextInt(graph.payments.size())));
                }
                if (random.nextInt(30) == 0) {
                    changeTheWorld();
                }
                var subject = bank.pay(
                        "A" + payment.payer(),
                        "A" + payment.payee(),
                        payment.amount(),
                        payment.time(),
                        random.nextInt(4) == 0 ? null : Bank.RISKY);
                onSaved(new Saved(subject.position(), new Event.Live(subject.transfer())));
                subjects.add(subject);
                paid.add(subject);
                if (isGraded && random.nextInt(5) == 0) {
                    save(Graded.anyAction(random, paid.get(random.nextInt(paid.size()))));
                }
                recentIds.add(subject.transfer().id());
            }
            return subjects;
        }

        private void judge(long base, List<Subject> subjects) {
            if (!tail.reaches(base)) {
                seen.add("outdated");
                return;
            }
            var atBase = new UpTo(base, bank.graph.reads());
            var begun = new ArrayList<Begun>();
            for (var subject : subjects) {
                begin(bank.rings, Reason.RING, subject, atBase, begun);
                begin(bank.flows, Reason.HIGH_RISK_FLOW, subject, atBase, begun);
            }
            runRounds(roundsUnsaved + random.nextInt(3));
            begun.forEach(one -> one.start.onSaved(one.subject.position(), tail.above(base), atBase));
            runRounds(random.nextInt(12));
            tail.onAnnounced(voids.stream().mapToLong(position -> position).toArray());
            bank.graph.announce();
            begun.forEach(
                    one -> one.start.judge(one.subject, bank.graph.reads(), one.toldWeak::add, one.verdicts::add));
            finish(bank);
            begun.forEach(this::compare);
        }

        private void begin(Check check, Reason kind, Subject subject, UpTo reads, List<Begun> begun) {
            var start = check.headStart(new Subject(reads.position, subject.transfer(), subject.policy()), reads);
            if (start != null) {
                begun.add(new Begun(kind, subject, start, new ArrayList<>(), new ArrayList<>()));
            }
        }

        private void compare(Begun one) {
            long position = one.subject.position();
            assertThat(one.verdicts).as("seed %s, %s", seed, one.subject).hasSize(1);
            var found = one.verdicts.getFirst();
            if (isExact && !one.toldWeak.isEmpty()) {
                seen.add("told weak");
                assertThat(one.toldWeak).containsExactly(one.kind);
                assertThat(found.map(Evidence::weak)).as("seed %s", seed).contains(true);
            }
            if (isExact) {
                assertThat(found.isPresent())
                        .as("seed %s, %s: %s", seed, one.subject, found)
                        .isEqualTo(oracle.reasons(position).contains(one.kind));
            }
            found.ifPresent(evidence -> {
                assertThat(evidence.highestPosition()).isEqualTo(position);
                if (isExact || one.kind == Reason.RING) {
                    assertThat(oracle.fault(position, evidence))
                            .as("seed %s, %s: %s", seed, one.subject, evidence)
                            .isEmpty();
                }
                if (one.subject.policy().rules().graded()) {
                    seen.add(evidence.strength() + " " + one.kind);
                }
                var legs = evidence.transfers();
                for (int i = 0; i < legs.size(); i++) {
                    if (recentIds.contains(legs.get(i))
                            && !legs.get(i).equals(one.subject.transfer().id())) {
                        seen.add(one.kind + " of " + legs.size() + " with a recent leg at " + (i + 1));
                    }
                }
            });
        }

        private void runRounds(int rounds) {
            for (int round = 0; round < rounds; round++) {
                bank.graph.reads().runRound();
                bank.graph.background().runRound();
            }
        }

        /** The log shows a transfer, where the graph gets no leg. */
        private void saveVoid(SmallGraph.Payment like) {
            lastPosition = bank.save(new Event.TokenRevoked("")).position();
            var transfer = new Transfer(
                    Name.of("T1"),
                    Name.of("A" + like.payer()),
                    Name.of("A" + like.payee()),
                    like.amount(),
                    like.time(),
                    false,
                    null);
            tail.onSaved(List.of(new Saved(lastPosition, new Event.Live(transfer))));
            voids.add(lastPosition);
        }

        private void changeTheWorld() {
            var account = Name.of("A" + random.nextInt(graph.accounts));
            save(
                    switch (random.nextInt(5)) {
                        case 0 ->
                            isGraded
                                    ? graph.anyGradedRules()
                                    : Bank.rules(
                                            graph.anyWindow(),
                                            graph.anyWindow(),
                                            random.nextInt(2, 9),
                                            random.nextBoolean());
                        case 1 -> new Event.Flagged(account, Flag.EXEMPT_ACCOUNT, random.nextInt(4) == 0);
                        case 2 -> new Event.Forgot(new Cutoff(lastPosition + 1, lastPosition / 4, 0, 0, 0, 0, 0));
                        default -> new Event.Account(account, null, null, random.nextBoolean() ? Bank.RISKY : "DE");
                    });
        }

        private void save(Event event) {
            onSaved(bank.save(event));
        }

        private void onSaved(Saved saved) {
            lastPosition = saved.position();
            oracle.add(saved);
            tail.onSaved(List.of(saved));
        }
    }
}
