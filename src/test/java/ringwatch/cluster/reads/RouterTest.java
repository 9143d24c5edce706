package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.reads.Fleet.Knock;
import ringwatch.cluster.reads.Fleet.Visit;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Shards.Sent;

/** Nine nodes in three groups. Node 3 asks about shard 0, whose copies are on nodes 0, 1 and 2, and its home copy is on 0. */
class RouterTest {
    private static final int SHARDS = 12;

    private final Fleet fleet = new Fleet(9, SHARDS, 1);
    private final Fleet.Node asker = fleet.nodes.get(3);
    private final Fleet.Node home = fleet.nodes.getFirst();
    private final List<Fleet.Node> copies = fleet.nodes.subList(0, 3);
    private final List<Long> waitedMillis = new ArrayList<>();
    private int asked;

    @ParameterizedTest
    @EnumSource(names = {"QUICK", "QUERY", "BACKGROUND"})
    void aCopyWorksOnAQuestionOnceHoweverLongItIsQueuedThere(Lane lane) {
        copies.forEach(copy -> loopOf(copy, lane).hold(true));
        askEachMillisecond(10, lane);
        fleet.run(120_000);
        copies.forEach(copy -> loopOf(copy, lane).hold(false));
        fleet.run(1000);

        assertThat(waitedMillis).hasSize(10);
        assertThat(copies).allSatisfy(copy -> assertThat(copy.worked).doesNotHaveDuplicates());
    }

    @Test
    void aQuestionPassesALoopThatHasAQueueButAReminderDoesNot() {
        var twoLoops = new Fleet(9, SHARDS, 2);
        var held = twoLoops.nodes.subList(0, 3);
        var reads = twoLoops.nodes.get(3).shards.quick().getFirst().reads(new Job(0));
        var answered = new ArrayList<Integer>();
        held.forEach(copy -> copy.quick.hold(true));
        for (int number = 0; number < 2; number++) {
            reads.ask(0, new Knock(number, Lane.QUICK), answered::add);
            twoLoops.run(2);
        }
        assertThat(answered).containsExactly(1);

        twoLoops.run(10_000);
        held.forEach(copy -> copy.quick.hold(false));
        twoLoops.run(100);

        assertThat(answered).containsExactly(1, 0);
        assertThat(twoLoops.nodes.get(3).shards.messagesSent(Sent.RETRY)).isZero();
        assertThat(held).allSatisfy(copy -> assertThat(copy.worked).doesNotHaveDuplicates());
    }

    @Test
    void questionsJoinAMessageUntilItsPacketLeavesOrItIsFull() {
        asker.openNanos = Nanos.micros(7500);
        askEachMillisecond(16, Lane.QUICK);
        fleet.run(20);

        assertThat(waitedMillis).hasSize(16).allMatch(millis -> millis <= 7);
        assertThat(asker.shards.messagesSent(Sent.FIRST)).isEqualTo(2);

        for (int i = 0; i < SocketDesk.MOST_QUESTIONS + 1; i++) {

            ask(new Job(0), Lane.QUICK);
            fleet.clock.runFor(Nanos.micros(100));
        }
        fleet.run(20);

        assertThat(asker.shards.messagesSent(Sent.FIRST)).isEqualTo(4);
        assertThat(home.worked).hasSize(asked).doesNotHaveDuplicates();
    }

    @Test
    void questionsThatJoinedALostMessageAreAskedAgain() {
        asker.openNanos = Nanos.millis(8);
        fleet.isCut = (from, to) -> from == asker.id && to == home.id;
        askEachMillisecond(5, Lane.QUICK);
        fleet.run(5);
        fleet.isCut = (_, _) -> false;
        fleet.run(100);

        assertThat(waitedMillis).hasSize(5);
    }

    @Test
    void noQuestionJoinsAMessageThatWasGivenUpBeforeItsPacketLeft() {
        fleet.isCut = (from, to) -> from == asker.id || to == asker.id;
        fleet.run(2000);
        asker.openNanos = Nanos.millis(25);
        var first = new Job(0);
        ask(first, Lane.QUICK);
        fleet.run(17);
        first.callOff();
        fleet.run(5);

        ask(new Job(0), Lane.QUICK);
        fleet.run(5);
        fleet.isCut = (_, _) -> false;
        fleet.run(5000);

        assertThat(waitedMillis).hasSize(1);
    }

    @Test
    void aMessageAndItsReminderWaitForTheNoticeOfAQuestionThatJoinedIt() {
        asker.openNanos = Nanos.millis(4);
        ask(new Job(0), Lane.QUICK);
        fleet.run(1);
        ask(new Job(7), Lane.QUICK);
        fleet.run(35);

        assertThat(copies).allSatisfy(copy -> assertThat(copy.worked).isEmpty());
        assertThat(asker.shards.messagesSent(Sent.PING)).isPositive();
        assertThat(asker.shards.messagesSent(Sent.RETRY)).isZero();

        home.copies.setWrittenIndex(7);
        fleet.run(1);

        assertThat(waitedMillis).hasSize(2);
    }

    @Test
    void answersThatWouldOverfillOneFrameAllArrive() {
        var reads = asker.shards.quick().getFirst().reads(new Job(0));
        var sizes = new ArrayList<Integer>();

        for (int i = 0; i < 5; i++) {
            reads.ask(0, new Fleet.Fill(15 << 20), answer -> sizes.add(answer.length));
        }
        fleet.run(100);

        assertThat(sizes).hasSize(5).containsOnly(15 << 20);
    }

    @Test
    void backgroundWorkThatNeverEndsDelaysNoQuery() {
        copies.forEach(copy -> copy.background.hold(true));
        askEachMillisecond(1000, Lane.BACKGROUND);
        askEachMillisecond(10, Lane.QUERY);

        assertThat(waitedMillis).hasSize(10).containsOnly(0L);
    }

    @Test
    void aQueryStaysAtHomeUntilItIsTooWideForThatCopy() {
        assertThat(sharesOfAQuery(2, 256)).containsExactly(256, 0, 0);
        var shares = sharesOfAQuery(2, 3000);
        assertThat(shares).allMatch(share -> share > 750);
        assertThat(shares.stream().mapToInt(share -> share).sum()).isEqualTo(3000);
    }

    @Test
    void aWideQueryStaysAtHomeWhereCoresAreFew() {
        assertThat(sharesOfAQuery(1, 3000)).containsExactly(3000, 0, 0);
    }

    private static List<Integer> sharesOfAQuery(int quickLoops, int questions) {
        var nine = new Fleet(9, SHARDS, quickLoops);
        var reads = nine.nodes.get(3).shards.quick().getFirst().reads(new Job(0));
        IntStream.range(0, questions).forEach(number -> reads.ask(0, new Knock(number, Lane.QUERY), _ -> {}));
        nine.run(20);
        return nine.nodes.subList(0, 3).stream().map(copy -> copy.worked.size()).toList();
    }

    @Test
    void groupsThatWaitForTheSameNodeTakeTurns() {
        var five = new Fleet(5, SHARDS, 1);
        var reads = five.nodes.getFirst().shards.quick().getFirst().reads(new Job(0));
        var answered = new ArrayList<Integer>();

        for (int number = 0; number < 40_000; number++) {
            reads.ask(0, new Knock(number, Lane.BACKGROUND), answered::add);
        }
        reads.ask(SHARDS - 1, new Knock(-1, Lane.BACKGROUND), answered::add);
        five.run(100);

        assertThat(answered).hasSize(40_001);
        assertThat(answered.indexOf(-1)).isLessThan(10_000);
    }

    @Test
    void queriesThatWereGivenUpDoNotPileUpAtAStuckCopy() {
        copies.forEach(copy -> copy.query.hold(true));
        for (int i = 0; i < 2000; i++) {
            var job = new Job(0);
            ask(job, Lane.QUERY);
            fleet.run(10);
            job.callOff();
        }
        copies.forEach(copy -> copy.query.hold(false));
        fleet.run(1000);

        assertThat(copies).allSatisfy(copy -> assertThat(copy.worked).hasSizeLessThanOrEqualTo(16));
    }

    @ParameterizedTest
    @EnumSource(names = {"QUICK", "QUERY", "BACKGROUND"})
    void aLostMessageAndALostReplyAreBothMadeGood(Lane lane) {
        for (var lost : List.of(asker, home)) {
            fleet.isCut = (from, _) -> from == lost.id;
            askEachMillisecond(1, lane);
            fleet.isCut = (_, _) -> false;
            fleet.run(200);
        }

        assertThat(waitedMillis).hasSize(2);
    }

    @Test
    void aFewSlowQuestionsAllGoToAnotherCopy() {
        home.quick.hold(true);
        askEachMillisecond(10, Lane.QUICK);
        fleet.run(25);

        assertThat(waitedMillis).hasSize(10).allMatch(millis -> millis <= 20);
    }

    @Test
    void whenManyAreSlowOnlyABurstAndThenThreeInAHundredAreHedged() {
        for (int i = 0; i < 200; i++) {
            copies.forEach(copy -> copy.quick.hold(true));
            askEachMillisecond(25, Lane.QUICK);
            copies.forEach(copy -> copy.quick.hold(false));
            askEachMillisecond(175, Lane.QUICK);
        }

        assertThat(waitedMillis).hasSize(asked);
        assertThat(asker.shards.messagesSent(Sent.HEDGE)).isBetween(500L, 100L + asked * 31L / 1000);
        assertThat(asker.shards.messagesSent(Sent.RETRY)).isZero();
    }

    @Test
    void anOldCheckIsHedgedEarly() {
        var job = oldJob();
        home.quick.hold(true);
        ask(job, Lane.QUICK);
        fleet.run(7);

        assertThat(waitedMillis).containsExactly(5L);
    }

    @Test
    void aCheckThatHurriesIsHedgedEarlyWhateverItsAge() {
        var job = new Job(0);
        asker.shards.quick().getFirst().reads(job).hurry();
        home.quick.hold(true);
        ask(job, Lane.QUICK);
        fleet.run(7);

        assertThat(waitedMillis).containsExactly(5L);
    }

    @Test
    void aReadThatAllChecksWaitForIsHedgedHoweverManyWereBefore() {
        var job = new Job(0);
        asker.shards.quick().getFirst().reads(job).hurry();
        for (int i = 0; i < 500; i++) {
            home.quick.hold(i % 2 == 1);
            ask(job, Lane.QUICK);
            fleet.run(14);
            home.quick.hold(false);
            fleet.run(1);
            for (int quick = 0; quick < 8; quick++) {
                ask(job, Lane.QUICK);
                fleet.run(1);
            }
        }

        assertThat(waitedMillis).hasSize(asked).allMatch(millis -> millis < 14);
    }

    @Test
    void aQuestionAtLeisureIsNotHedgedEarlyHoweverOldItsCheck() {
        var reads = asker.shards.quick().getFirst().reads(oldJob()).atLeisure();
        home.quick.hold(true);
        reads.ask(0, new Knock(0, Lane.QUICK), _ -> {});
        fleet.run(12);

        assertThat(asker.shards.messagesSent(Sent.HEDGE)).isZero();
    }

    @Test
    void whenAllChecksAreOldOnlyABurstAndThenFourInAHundredAreHedgedEarly() {
        var job = oldJob();
        for (int i = 0; i < 2000; i++) {
            copies.forEach(copy -> copy.quick.hold(true));
            ask(job, Lane.QUICK);
            fleet.run(8);
            copies.forEach(copy -> copy.quick.hold(false));
            fleet.run(2);
        }

        assertThat(waitedMillis).hasSize(asked);
        assertThat(asker.shards.messagesSent(Sent.HEDGE)).isBetween(150L, 100L + asked * 4L / 100);
    }

    @Test
    void urgencyHasABudgetWhichTheChecksWithLeastTimeLeftGetFirst() {
        var urgent = new ArrayList<Long>();
        long[] leftMillis = {0};
        asker.shards.onWaits((wait, _) -> {
            if (wait == Shards.Wait.URGENT_TRIP) {
                urgent.add(leftMillis[0]);
            }
        });
        for (int i = 0; i < 20_000; i++) {
            leftMillis[0] = i % 10 == 0 ? 20 : i % 10 == 1 ? -5 : 70;
            var job = new Job(0);
            job.dueBy(fleet.clock.nowNanos() + Nanos.millis(leftMillis[0]));
            ask(job, Lane.QUICK);
            fleet.clock.runFor(Nanos.micros(500));
        }

        assertThat(urgent).hasSizeBetween(9000, 9360).doesNotContain(-5L);
        assertThat(urgent).filteredOn(millis -> millis == 20).hasSize(2000);
    }

    @Test
    void theBudgetDoesNotHoldForACopyThatIsGone() {
        fleet.isCut = (from, to) -> from == home.id || to == home.id;
        for (int i = 0; i < 200; i++) {
            ask(new Job(0), Lane.QUICK);
            fleet.clock.runFor(Nanos.micros(10));
        }
        fleet.run(200);

        assertThat(waitedMillis).hasSize(200);
        assertThat(asker.shards.messagesSent(Sent.RETRY)).isPositive();
    }

    @Test
    void aCopyWhoseWriterLagsIsLeftAloneUntilItHasCaughtUp() {
        copies.stream().skip(1).forEach(copy -> copy.copies.setWrittenIndex(1));
        for (int i = 0; i < 2000; i++) {
            ask(new Job(1), Lane.QUICK);
            fleet.run(1);
        }
        assertThat(waitedMillis).hasSize(2000).allMatch(millis -> millis <= 20);
        assertThat(asker.shards.messagesSent(Sent.HEDGE)).isLessThanOrEqualTo(20);
        assertThat(home.worked).isEmpty();

        home.copies.setWrittenIndex(1);
        askEachMillisecond(100, Lane.QUICK);

        assertThat(home.worked).hasSizeGreaterThan(80);
    }

    /** A leader dies, and the other two copies learn of its last notice only later, one of them much later. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDeadCopyHoldsUpNoQuestionWhileTheOthersCatchUp(int caughtUp) {
        fleet.isCut = (from, to) -> from == home.id || to == home.id;
        ask(new Job(1), Lane.QUICK);
        fleet.run(50);
        copies.get(caughtUp).copies.setWrittenIndex(1);
        fleet.run(15);

        assertThat(waitedMillis).hasSize(1);
    }

    @Test
    void aSlowCopyLosesItsShareAndGetsItBack() {
        long usualNanos = home.sendNanos;
        home.sendNanos += Nanos.millis(10);
        askEachMillisecond(1000, Lane.QUICK);
        home.worked.clear();
        askEachMillisecond(10_000, Lane.QUICK);
        assertThat(home.worked).hasSizeLessThan(100);

        home.sendNanos = usualNanos;
        askEachMillisecond(3000, Lane.QUICK);
        home.worked.clear();
        askEachMillisecond(1000, Lane.QUICK);
        assertThat(home.worked).hasSize(1000);
    }

    @Test
    void aBusyLinksWaitForPacketsSendsNoQuestionToAnIdleOne() {
        home.sendNanos += Nanos.millis(12);
        home.heldMicros = 12_000;
        askEachMillisecond(2000, Lane.QUICK);

        assertThat(home.worked).hasSize(2000);
    }

    @Test
    void whenAllCopiesAreEquallySlowQuestionsStayAtHome() {
        copies.forEach(copy -> copy.sendNanos = Nanos.millis(8));
        askEachMillisecond(10_000, Lane.QUICK);

        assertThat(home.worked).hasSizeGreaterThan(9700);
    }

    @Test
    void aRoundIsOneQuestionAndOneMessageForEachGroup() {
        assertThat(visitAllShards()).containsExactlyInAnyOrderElementsOf(allShards());
        assertThat(asker.shards.questionsSent()).isEqualTo(3);
        assertThat(asker.shards.messagesSent(Sent.FIRST)).isEqualTo(3);
    }

    @Test
    void aGroupIsAnsweredThoughEachCopyLacksAnotherOfItsShards() {
        int[] ofGroup = fleet.ledger.placement().shardsOf(home.id).stream().toArray();
        copies.forEach(copy -> copy.lose(ofGroup[copy.id]));

        assertThat(visitAllShards()).containsExactlyInAnyOrderElementsOf(allShards());
    }

    /** A group's askers cannot always be dealt out evenly to its three copies. */
    @Test
    void everyNodeIsHomeToAboutAsManyShards() {
        for (int count : new int[] {5, 6, 7, 8, 9, 10, 11, 32}) {
            var placement = Ledgers.of(count, 240).placement();
            var homeTo = new int[count];
            for (int node = 0; node < count; node++) {
                var groups = new Groups(placement, node);
                IntStream.range(0, 240).forEach(shard -> homeTo[groups.of(shard).copies()[0]]++);
            }

            assertThat(IntStream.of(homeTo))
                    .as("%d nodes", count)
                    .allMatch(shards -> Math.abs(shards - 240) <= 240 * 3 / count);
        }
    }

    private List<Integer> visitAllShards() {
        var visited = new ArrayList<Integer>();
        asker.shards
                .quick()
                .getFirst()
                .reads(new Job(0))
                .askGroups(IntStream.range(0, SHARDS).toArray(), Visit::new, (items, seen) -> {
                    assertThat(seen).isEqualTo(items);
                    IntStream.of(items).forEach(visited::add);
                });
        fleet.run(100);
        return visited;
    }

    private static List<Integer> allShards() {
        return IntStream.range(0, SHARDS).boxed().toList();
    }

    private Job oldJob() {
        var job = new Job(0);
        asker.shards.quick().getFirst().run(job, _ -> {});
        fleet.run(50);
        return job;
    }

    private void askEachMillisecond(int count, Lane lane) {
        for (int i = 0; i < count; i++) {
            ask(new Job(0), lane);
            fleet.run(1);
        }
    }

    private void ask(Job job, Lane lane) {
        long askedNanos = fleet.clock.nowNanos();
        asker.shards
                .quick()
                .getFirst()
                .reads(job)
                .ask(
                        0,
                        new Knock(asked++, lane),
                        _ -> waitedMillis.add((fleet.clock.nowNanos() - askedNanos) / Nanos.millis(1)));
    }

    private static Fleet.HeldLoop loopOf(Fleet.Node node, Lane lane) {
        return lane == Lane.QUICK ? node.quick : lane == Lane.QUERY ? node.query : node.background;
    }
}
