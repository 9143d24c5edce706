package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

final class HardSearchesTest {
    private static final long DAY = 86_400_000_000L;

    private Bank bank = new Bank();
    private final SplittableRandom random = new SplittableRandom(8);
    private final List<Subject> ended = new ArrayList<>();
    private final Set<Subject> inRings = new HashSet<>();
    private boolean calledOff;

    private final Reads reads = new Reads() {
        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            bank.graph.reads().ask(shard, question, answer -> unlessCalledOff(() -> then.accept(answer)));
        }

        @Override
        public void slowly(Consumer<Reads> rest) {
            bank.graph.reads().slowly(_ -> unlessCalledOff(() -> rest.accept(this)));
        }

        @Override
        public boolean isCalledOff() {
            return calledOff;
        }
    };

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void searchThatStartsAfreshEndsWithTheRightAnswer(boolean hasRing) {
        var subject = crowds("", 20_000, hasRing);

        assertThat(bank.ring(subject).isPresent()).isEqualTo(hasRing);
        assertThat(bank.hard.totals()).containsEntry(Subject.HUB, 1L);
    }

    @Test
    @KnownBug(
            value =
                    "A ring between two accounts with 600,000 partners each alerts after more than 5 s, even on an idle cluster",
            failsWith = "time of the search")
    void aLargeSearchFitsFiveSecondsAtThePaceOfHardSearches() {
        var _ = bank.ring(crowds("", 600_000, true)).orElseThrow();

        assertThat(Duration.ofNanos(bank.work() * HardSearches.NANOS_PER_WORK))
                .as("time of the search")
                .isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void oneProofEndsAllPaymentsBetweenTwoGroups() {
        groups(100, 20_000);
        begin(Stream.generate(() -> crossing(100)).limit(500).toList());
        runUntilEnded(500);

        assertThat(inRings).isEmpty();
        assertThat(bank.work()).isLessThan(500 * 5000);

        long work = bank.work();
        assertThat(bank.ring(crossing(100))).isEmpty();
        assertThat(bank.work() - work).isLessThan(1000);
    }

    @Test
    void proofFollowsItsRegionToNewAccountsAndEndsAtThePaymentBack() {
        groups(100, 20_000);
        assertThat(bank.ring(crossing(100))).isEmpty();
        bank.pay("B1", "NEW-B", 5000, DAY + 1);
        bank.pay("NEW-A", "A1", 5000, DAY + 3);
        var beforeTheWayBack = bank.pay("A1", "B1", 5000, DAY + 4);
        long work = bank.work();
        assertThat(bank.ring(crossing(100))).isEmpty();
        assertThat(bank.work() - work).isLessThan(100_000);

        bank.pay("B2", "NEW-A", 5000, DAY / 2);
        bank.pay("NEW-A", "A2", 5000, DAY / 2 + 1);

        assertThat(bank.ring(bank.pay("A3", "B3", 4000, 2 * DAY))).isPresent();
        assertThat(bank.ring(beforeTheWayBack)).isEmpty();
    }

    @Test
    void sendersThatNoLongerNeedTheirProofsMakeRoomForOneThatDoes() {
        groups(100, 20_000);
        for (int sender = 0; sender < 8; sender++) {
            bank.sendAs("bank" + sender);
            var name = "S" + sender;
            for (int i = 0; i < 3000; i++) {
                bank.pay(name + "V", name + "PAYEE" + i, 100, i);
                bank.pay(name + "PAYER" + i, name + "U", 100, 6000 + i);
            }
            begin(Stream.generate(() -> closing(name, 3000)).limit(50).toList());
            runUntilEnded(50 * (sender + 1));
        }
        long work = bank.work();

        bank.sendAs("last");
        begin(Stream.generate(() -> crossing(100)).limit(500).toList());
        runUntilEnded(900);

        assertThat(bank.work() - work).isLessThan(500 * 5000);
    }

    @Test
    void anotherSendersHardSearchOvertakesAFloodOfThem() {
        bank.sendAs("flood");
        crowds("F", 3000, false);
        begin(Stream.generate(() -> closing("F", 3000)).limit(100).toList());
        bank.sendAs("other");
        var other = crowds("O", 10_000, true);
        begin(List.of(other));

        runWhile(() -> !ended.contains(other));

        assertThat(inRings).containsExactly(other);
        assertThat(ended).hasSizeLessThan(20);
    }

    @Test
    void sendersSmallSearchOvertakesItsOwnLargeOnes() {
        crowds("L", 40_000, false);
        var small = crowds("S", 9000, true);
        begin(Stream.generate(() -> closing("L", 40_000)).limit(3).toList());
        runWhile(() -> bank.work() < 600_000);
        begin(List.of(small));

        runUntilEnded(1);

        assertThat(ended).containsExactly(small);
    }

    @Test
    void aRingThatIsCheapToFindWaitsForNoSearchThatHasProvedLarge() {
        assertThat(bank.ring(crowds("ALONE", 1500, true))).isPresent();
        assertThat(bank.hard.totals()).as("alone it is not hard").isEmpty();
        assertThat(bank.work()).isGreaterThan(16_384);
        crowds("L", 40_000, false);
        var cheap = crowds("C", 1500, true);
        begin(Stream.generate(() -> closing("L", 40_000)).limit(40).toList());
        runWhile(() -> bank.work() < 1_000_000);
        begin(List.of(cheap));

        runWhile(() -> !ended.contains(cheap));

        assertThat(inRings).containsExactly(cheap);
        assertThat(ended).containsExactly(cheap);
    }

    /** Hard searches do ten million units in five seconds. */
    @Test
    void aCheapRingAlertsInTimeBehindABurstThatNoRefusalCouldStop() {
        crowds("L", 10_000, false);
        var cheap = crowds("C", 1500, true);
        begin(Stream.generate(() -> closing("L", 10_000)).limit(200).toList());
        runWhile(() -> bank.hard.status().stream().mapToInt(HardChecks::count).sum() < 200);
        begin(List.of(cheap));

        runWhile(() -> !ended.contains(cheap) && bank.work() < 10_000_000);

        assertThat(inRings).containsExactly(cheap);
    }

    /** The accounts at its ends have as many partners as those of the burst. */
    @Test
    void aCheapRingAlertsInTimeBehindABurstOfSearchesThatLookAlike() {
        crowds("L", 10_000, false);
        var cheap = crowdsWithAnEarlyRing("C");
        begin(Stream.generate(() -> closing("L", 10_000)).limit(200).toList());
        runWhile(() -> bank.hard.status().stream().mapToInt(HardChecks::count).sum() < 200);
        begin(List.of(cheap));

        runWhile(() -> !ended.contains(cheap) && bank.work() < 10_000_000);

        assertThat(inRings).containsExactly(cheap);
    }

    /** Only its search tells this ring from the burst, in which no account comes twice. */
    @Test
    @KnownBug(
            value =
                    "A cheap ring alerts after more than 5 s behind a burst of its bank's hard searches that look no larger",
            failsWith = "rings found in time")
    void aCheapRingAlertsInTimeBehindSuchABurstBetweenEverNewAccounts() {
        crowds("L", 10_000, false);
        crowdsWithAnEarlyRing("C");
        var cheap = closingThroughNewAccounts("C", 0);
        begin(IntStream.range(0, 200)
                .mapToObj(pair -> closingThroughNewAccounts("L", pair))
                .toList());
        runWhile(() -> bank.hard.status().stream().mapToInt(HardChecks::count).sum() < 200);
        begin(List.of(cheap));

        runWhile(() -> !ended.contains(cheap) && bank.work() < 10_000_000);

        assertThat(inRings).as("rings found in time").containsExactly(cheap);
    }

    /** Each takes some milliseconds of a check loop, and ends before the next begins. */
    @Test
    void aStreamOfSearchesThatEachFitIsChargedToItsSender() {
        crowds("M", 1500, false);

        for (int i = 0; i < 200; i++) {
            assertThat(bank.ring(closing("M", 1500))).isEmpty();
        }

        // Each counts as several ordinary transfers, and admission shares by that.
        assertThat(bank.hard.takeWork().values()).singleElement().matches(work -> work > 4 * 200);
    }

    /** Alone, each of the small ones would fit beside the ordinary checks. */
    @Test
    void searchesRightBehindAHardOneLeaveTheChecksLoopsEarlyButOnlyItsSenders() {
        crowds("L", 200_000, false);
        crowds("S", 1500, true);
        bank.sendAs("other");
        var others = closing("S", 1500);
        bank.sendAs("burst");
        var rightBehind = closing("S", 1500);
        var later = closing("S", 1500);
        begin(List.of(closing("L", 200_000)));
        runWhile(() -> bank.hard.totals().isEmpty());

        begin(List.of(rightBehind, others));
        runUntilEnded(2);
        assertThat(bank.hard.totals()).isEqualTo(Map.of("burst", 2L));

        runWhile(() -> bank.work() < 1_500_000);
        begin(List.of(later));
        runUntilEnded(3);
        assertThat(bank.hard.totals()).isEqualTo(Map.of("burst", 2L));
        assertThat(inRings).containsExactlyInAnyOrder(others, rightBehind, later);
    }

    @Test
    void aRingBetweenLargeCrowdsCanBeCheapToFind() {
        assertThat(bank.ring(crowdsWithAnEarlyRing("C"))).isPresent();
        assertThat(bank.ring(closingThroughNewAccounts("C", 0))).isPresent();
        assertThat(bank.hard.totals()).isEmpty();
    }

    @Test
    void largeSearchesThatRestBehindTheirSendersFloodsKeepNoLeaseFromAnotherSender() {
        crowds("L", 40_000, false);
        for (var sender : List.of("one", "two")) {
            bank.sendAs(sender);
            begin(Stream.generate(() -> closing("L", 40_000)).limit(150).toList());
        }
        runWhile(() -> bank.work() < 3_000_000);
        bank.sendAs("third");
        var third = crowds("T", 10_000, true);
        long work = bank.work();
        begin(List.of(third));

        runWhile(() -> !ended.contains(third) && bank.work() - work < 10_000_000);

        assertThat(inRings).containsExactly(third);
    }

    /** The levels are scaled down, so that all three searches reach the last. */
    @Test
    void aVeryLargeSearchDoesNotWaitForTwoFarLargerOnesOfOtherSenders() {
        bank = new Bank(new Keys(1, 8), Integer.MAX_VALUE, 1, Bank.allHard(500_000), DeadEnds.Limits.DEFAULT);
        var larger = new ArrayList<Subject>();
        for (var sender : List.of("one", "two")) {
            bank.sendAs(sender);
            larger.add(crowds(sender, 40_000, true));
        }
        bank.sendAs("third");
        var third = crowds("T", 1000, true);
        begin(larger);
        runWhile(() -> bank.work() < 100_000);
        begin(List.of(third));

        runUntilEnded(3);

        assertThat(ended).startsWith(third);
        assertThat(inRings).hasSize(3);
    }

    @Test
    void aSearchThatHasLostItsLeaseStillFindsItsRing() {
        crowds("L", 10_000, false);
        var large = new ArrayList<Subject>();
        for (var sender : List.of("one", "two")) {
            bank.sendAs(sender);
            large.add(crowds(sender, 80_000, true));
        }
        begin(large);
        runWhile(() -> bank.work() < 2_000_000);
        for (var sender : List.of("one", "two")) {
            bank.sendAs(sender);
            begin(Stream.generate(() -> closing("L", 10_000)).limit(40).toList());
        }
        bank.sendAs("third");
        var third = crowds("T", 20_000, true);
        begin(List.of(third));

        runUntilEnded(83);

        assertThat(ended.stream().filter(inRings::contains))
                .startsWith(third)
                .containsAll(large)
                .hasSize(3);
    }

    @Test
    void aSenderIsOverItsQuotaBeforeItsCheapRingsWouldWaitTooLong() {
        crowds("L", 40_000, false);
        begin(Stream.generate(() -> closing("L", 40_000)).limit(50).toList());

        runWhile(() -> bank.work() < 2_000_000 && bank.hard.status().stream().noneMatch(HardChecks::overQuota));

        assertThat(bank.hard.status()).singleElement().matches(HardChecks::overQuota);
    }

    @Test
    void onlyTheSenderWhoseSearchesBackUpIsOverItsQuotaAndOnlyWhileTheyDo() {
        bank.sendAs("flood");
        crowds("F", 3000, false);
        begin(Stream.generate(() -> closing("F", 3000)).limit(1100).toList());
        bank.sendAs("other");
        begin(List.of(crowds("O", 40_000, false)));

        runWhile(() -> bank.hard.status().size() < 2);
        assertThat(bank.hard.status().stream().filter(HardChecks::overQuota))
                .extracting(HardChecks::sender)
                .containsExactly("flood");

        calledOff = true;
        runWhile(() -> !bank.hard.status().isEmpty());
        calledOff = false;
        bank.sendAs("flood");
        assertThat(bank.ring(crowds("N", 10_000, true))).isPresent();
    }

    @Test
    void searchesTakeOnlyWhatTheHeapCanSpareAndStillAllEnd() {
        long free = HeapBudget.accountBytes(4L << 30) - HeapBudget.muleCheckBytes(4L << 30);
        new HeapAccount.Holding(bank.heap).resize(bank.heap.bytes() - free);
        var least = new AtomicLong(free);
        bank.heap.whenTaken(() -> least.accumulateAndGet(bank.heap.freeBytes(), Math::min));
        begin(IntStream.range(0, 8)
                .mapToObj(sender -> {
                    bank.sendAs("bank" + sender);
                    return crowds("S" + sender, 40_000, true);
                })
                .toList());

        runUntilEnded(8);

        assertThat(inRings).hasSize(8);
        long firstLeases =
                IntStream.range(0, 4).mapToLong(Bank.LIMITS::leaseBytes).sum();
        assertThat(least.get()).isPositive().isBetween(free - firstLeases, free - 1);
    }

    @Test
    void sendersBeyondTheFirstFewShareOneShare() {
        crowds("F", 3000, false);
        begin(IntStream.range(0, 200)
                .mapToObj(sender -> {
                    bank.sendAs("bank" + sender);
                    return closing("F", 3000);
                })
                .toList());

        runWhile(() -> bank.hard.status().stream().mapToInt(HardChecks::count).sum() < 150);

        assertThat(bank.hard.status())
                .hasSizeLessThanOrEqualTo(HardChecks.MOST_SENDERS)
                .anyMatch(hard -> hard.sender().equals(HardChecks.OTHERS));
    }

    /** Each side comes to the one leg between the crowds last of all. With the wrong amount it closes no ring, but spoils any proof. */
    private Subject crowds(String name, int size, boolean hasRing) {
        for (int i = 0; i < size; i++) {
            bank.pay(name + "V", name + "PAYEE" + i, 100, i);
            bank.pay(name + "PAYER" + i, name + "U", 100, 2L * size + i);
        }
        bank.pay(name + "PAYEE" + (size - 1), name + "PAYER0", hasRing ? 100 : 1000, size);
        return closing(name, size);
    }

    private Subject crowdsWithAnEarlyRing(String name) {
        crowds(name, 10_000, false);
        bank.pay(name + "PAYEE300", name + "PAYER9700", 100, 10_000);
        return closing(name, 10_000);
    }

    private Subject closing(String name, int size) {
        return bank.pay(name + "U", name + "V", 100, 3L * size);
    }

    private Subject closingThroughNewAccounts(String name, int pair) {
        bank.pay(name + "V" + pair, name + "V", 100, 0);
        bank.pay(name + "U", name + "U" + pair, 100, 30_000);
        return bank.pay(name + "U" + pair, name + "V" + pair, 100, 30_001);
    }

    private void groups(int accounts, int transfers) {
        for (var group : List.of("A", "B")) {
            for (int i = 0; i < transfers; i++) {
                bank.pay(
                        group + random.nextInt(accounts),
                        group + random.nextInt(accounts),
                        random.nextInt(4000, 6001),
                        random.nextLong(DAY));
            }
        }
    }

    private Subject crossing(int accounts) {
        return bank.pay("A" + random.nextInt(accounts), "B" + random.nextInt(accounts), 5000, 2 * DAY);
    }

    private void begin(List<Subject> subjects) {
        bank.graph.announce();
        subjects.forEach(subject -> bank.rings.judge(subject, reads, found -> {
            ended.add(subject);
            found.ifPresent(_ -> inRings.add(subject));
        }));
    }

    private void runUntilEnded(int checks) {
        runWhile(() -> ended.size() < checks);
    }

    private void runWhile(BooleanSupplier condition) {
        while (condition.getAsBoolean()) {
            bank.graph.background().runRound();
            assertThat(bank.graph.reads().runRound()).as("something still runs").isTrue();
        }
    }

    private void unlessCalledOff(Runnable step) {
        if (!calledOff) {
            step.run();
        }
    }
}
