package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.serve.casework.CaseQueue.View;
import ringwatch.serve.casework.TimeoutQueue.LateCheck;
import ringwatch.serve.query.Results;
import ringwatch.store.MemoryFacts;

/** The queues and the feed against plain lists. */
class QueuesTest {
    private static final Name SOME = Name.of("T");
    private static final Map<View, Comparator<Alert>> ORDERS = Map.of(
            View.LARGEST,
                    Comparator.comparingLong(Alert::amountMinor).reversed().thenComparingLong(Alert::number),
            View.OLDEST, Comparator.comparingLong(Alert::number),
            View.NEWEST, Comparator.comparingLong(Alert::number).reversed());

    @Test
    void eachOpenCaseStandsOnceWhereItsFirstOpenAlertDoes() {
        for (int seed = 0; seed < 30; seed++) {
            var random = new SplittableRandom(seed);
            var office = new Office(seed, 1 + random.nextInt(8), new MemoryFacts());
            var open = new ArrayList<Alert>();
            for (int step = 0; step < 1500; step++) {
                var account = "A" + random.nextInt(1 + random.nextInt(200));
                open.add(office.alert(SOME, Office.ALL.get(random.nextInt(4)), account, 1 + random.nextInt(300)));
                if (random.nextInt(8) == 0) {
                    var id = open.get(random.nextInt(open.size())).caseId();
                    office.act(Target.CASE, Name.of(id), Verb.FALSE_ALARM);
                    open.removeIf(alert -> alert.caseId().equals(id));
                }
            }
            for (var view : List.of(View.LARGEST, View.OLDEST, View.NEWEST)) {
                var reasons = Office.ALL.subList(random.nextInt(4), 4);
                int least = random.nextInt(250);
                int limit = 1 + random.nextInt(200);
                var listed = new HashSet<String>();
                var expected = open.stream()
                        .filter(alert -> alert.amountMinor() >= least
                                && reasons.contains(alert.evidence().kind()))
                        .sorted(ORDERS.get(view))
                        .filter(alert -> listed.add(alert.caseId()))
                        .toList();

                var queue = office.queue(view, reasons, least, limit);

                assertThat(queue.complete()).isEqualTo(expected.size() <= limit);
                assertThat(queue.items())
                        .as("seed %d, %s", seed, view)
                        .map(CaseQueue.Row::alert)
                        .isEqualTo(expected.stream().limit(limit).toList());
            }
        }
    }

    @Test
    void closedAlertsAreWalkedOverOnlyOnce() {
        var office = new Office(1, 1, new MemoryFacts());
        IntStream.range(0, 5000)
                .mapToObj(i -> office.alert(SOME, Reason.MULE, "OLD" + i, 9).caseId())
                .forEach(id -> office.act(Target.CASE, Name.of(id), Verb.CONFIRM));
        var open = office.alert(SOME, Reason.MULE, "NEW", 1);

        for (var view : ORDERS.keySet()) {
            office.queue(view, List.of(Reason.MULE), 0, 50);
            long before = office.reads.questions();

            assertThat(office.queue(view, List.of(Reason.MULE), 0, 50).items())
                    .map(CaseQueue.Row::alert)
                    .containsExactly(open);
            assertThat(office.reads.questions() - before)
                    .as("one scan and one row")
                    .isEqualTo(2);
        }
    }

    @Test
    void whatIsRememberedAsClosedHidesNothingThatIsOpenedLater() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            var facts = new MemoryFacts();
            var office = new Office(seed, 2, facts);
            var cases = new ArrayList<>(List.of(office.ring("A")));
            var weak = new ArrayList<>(List.of(office.weakRing(SOME)));
            for (int step = 0; step < 600; step++) {
                var someCase = cases.get(random.nextInt(cases.size()));
                switch (random.nextInt(16)) {
                    case 0 -> weak.add(office.weakRing(SOME));
                    case 1 -> cases.add(office.open(weak.get(random.nextInt(weak.size()))));
                    case 2 -> office.act(Target.CASE, someCase, Verb.REOPEN);
                    case 3, 4, 5 ->
                        cases.add(Name.of(office.alert(
                                        SOME,
                                        Office.ALL.get(random.nextInt(2)),
                                        "A" + random.nextInt(9),
                                        1 + random.nextInt(9))
                                .caseId()));
                    default -> office.act(Target.CASE, someCase, Verb.FALSE_ALARM);
                }
                var view = View.values()[random.nextInt(3)];
                var afresh = new Office(seed, 2, facts);
                afresh.alerts = office.alerts;
                int least = seed < 10 ? 0 : 5 * random.nextInt(2);
                var cutoff = new Cutoff(step, 0, 0, 0, seed < 10 ? 0 : office.alerts / 2, 0, 0);
                office.cutoffs.add(cutoff);
                afresh.cutoffs.add(cutoff);

                assertThat(office.queue(view, Office.ALL, least, 200))
                        .as("seed %d, step %d", seed, step)
                        .isEqualTo(afresh.queue(view, Office.ALL, least, 200));
            }
        }
    }

    @Test
    void aHugeCaseHidesNoOtherAndOpensWithOneQuestion() {
        var office = new Office(1, 1, new MemoryFacts());
        var small = office.alert(SOME, Reason.MULE, "SMALL", 1);
        var transfer = office.timeout("T");
        var huge = office.alert(transfer, Reason.MULE, "HUGE", 9).caseId();
        IntStream.range(1, 100_000).forEach(_ -> office.alert(transfer, Reason.MULE, "HUGE", 9));

        assertThat(office.queue(View.LARGEST, Office.ALL, 0, 50).items())
                .map(row -> row.state().id() + " " + row.state().alerts())
                .containsExactly(huge + " 1000", small.caseId() + " 1");

        CaseFile.Page page =
                office.await(done -> office.reads.ask(0, new CaseFile.PageOf(huge, 0, office.alerts, 20), done));
        assertThat(page.alerts()).hasSize(20);
        assertThat(page.more()).isTrue();
    }

    @Test
    void openCasesOfAnySizeHideNoOtherAndAreWalkedOverOnlyOnce() {
        var office = new Office(1, 1, new MemoryFacts());
        office.alert(SOME, Reason.MULE, "BEFORE", 1);
        IntStream.range(0, 260_000).forEach(i -> office.alert(SOME, Reason.MULE, "HUGE" + i % 2, 2 + i));
        office.alert(SOME, Reason.MULE, "AFTER", 1);

        for (var view : ORDERS.keySet()) {
            var first = office.queue(view, List.of(Reason.MULE), 0, 50);
            long before = office.reads.questions();

            assertThat(first.items()).hasSize(4);
            assertThat(first.complete()).isTrue();
            assertThat(office.queue(view, List.of(Reason.MULE), 0, 50)).isEqualTo(first);
            assertThat(office.reads.questions() - before)
                    .as("one scan and four rows")
                    .isEqualTo(5);
        }
        assertThat(office.queue(View.OLDEST, List.of(Reason.RING), 0, 50)).isEqualTo(new Listing<>(List.of(), true));
    }

    @Test
    void aSearchThatReachesItsBoundSaysSoAndTheNextGoesOn() {
        var office = behindVeryManyClosedCases();

        assertThat(office.queue(View.LARGEST, Office.ALL, 0, 50).complete()).isFalse();
        assertThat(office.queue(View.LARGEST, Office.ALL, 0, 50).items()).hasSize(1);
    }

    @Test
    @KnownBug(
            value = "After a start, a queue behind very many closed cases needs several queries to be complete",
            failsWith = "cases on the first page")
    void theFirstQueryFindsACaseBehindAnyNumberOfClosedOnes() {
        assertThat(behindVeryManyClosedCases()
                        .queue(View.LARGEST, Office.ALL, 0, 50)
                        .items())
                .as("cases on the first page")
                .hasSize(1);
    }

    @Test
    void anAnalystsOldCaseIsReachedBehindAnyNumberOfLaterActions() {
        var office = new Office(1, 1, new MemoryFacts());
        var mine = office.alert(SOME, Reason.MULE, "MINE", 1).caseId();
        office.act(Target.CASE, Name.of(mine), Verb.TAKE);
        var closed = closeVeryManyCases(office);

        assertThat(office.queue(View.MINE, Office.ALL, 0, 50).complete()).isFalse();
        assertThat(office.queue(View.MINE, Office.ALL, 0, 50).complete()).isTrue();

        office.act(Target.CASE, Name.of(closed.get(1000)), Verb.TAKE);
        assertThat(office.queue(View.MINE, Office.ALL, 0, 50).items())
                .map(row -> row.alert().caseId())
                .containsExactly(closed.get(1000), mine);
    }

    private static Office behindVeryManyClosedCases() {
        var office = new Office(1, 1, new MemoryFacts());
        closeVeryManyCases(office);
        office.alert(SOME, Reason.MULE, "NEW", 1);
        return office;
    }

    private static List<String> closeVeryManyCases(Office office) {
        var cases = IntStream.range(0, 245_000)
                .mapToObj(i -> office.alert(SOME, Reason.MULE, "OLD" + i, 9).caseId())
                .toList();
        cases.forEach(id -> office.act(Target.CASE, Name.of(id), Verb.CONFIRM));
        return cases;
    }

    @Test
    @KnownBug(
            value = "A page of timeouts reads every case that cites its rows, and gets 503 if they are very many",
            failsWith = "questions for the page")
    void aPageOfMuchCitedTimeoutsDoesBoundedWork() {
        var office = new Office(1, 4, new MemoryFacts());
        var legs =
                IntStream.range(0, 500).mapToObj(i -> office.timeout("T" + i)).toList();
        legs.forEach(leg -> IntStream.range(0, 120).forEach(i -> office.ring(leg + "-" + i, leg)));

        office.timeouts(List.of(TimeoutQueue.LateCheck.values()), office.position, legs.size());

        assertThat(office.reads.questions()).as("questions for the page").isLessThan(3L * CitingCases.BUDGET);
    }

    @Test
    void timeoutsLeaveTheQueueAndJoinTheFeedOnceEach() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            var office = new Office(seed, 1 + random.nextInt(5), new MemoryFacts());
            var waiting = new ArrayList<Name>();
            var suspect = new HashSet<Name>();
            var resolved = new ArrayList<Long>();
            var followed = new ArrayList<Long>();
            long cursor = 0;
            for (int round = 0; round < 40; round++) {
                for (int i = random.nextInt(30); i > 0; i--) {
                    var id = office.timeout((random.nextBoolean() ? "north:" : "northern:") + office.position);
                    waiting.add(id);
                    if (random.nextInt(6) == 0) {
                        suspect.add(office.alert(id, Reason.RING, "A", 1).transfer());
                    }
                }
                for (int i = random.nextInt(30); i > 0 && !waiting.isEmpty(); i--) {
                    var id = waiting.remove(random.nextInt(waiting.size()));
                    long position = office.act(Target.TRANSFER, id, Verb.RELEASE);
                    office.act(Target.TRANSFER, id, random.nextBoolean() ? Verb.REJECT : Verb.NOTE);
                    if (id.toString().startsWith("north:")) {
                        resolved.add(position);
                    }
                }
                int limit = 1 + random.nextInt(40);
                assertThat(office.timeouts(List.of(LateCheck.CLEAN), office.position, limit)
                                .items())
                        .map(row -> row.standing().file().transfer().id())
                        .isEqualTo(waiting.stream()
                                .filter(id -> !suspect.contains(id))
                                .limit(limit)
                                .toList());
                cursor = follow(office, cursor, limit, followed);
            }
            follow(office, cursor, 10_000, followed);
            assertThat(followed).isEqualTo(resolved);
        }
    }

    @Test
    void aTimeoutWhoseCheckIsStillRunningIsNotClean() {
        var office = new Office(1, 3, new MemoryFacts());
        office.timeout("checked");
        office.timeout("unchecked");

        assertThat(office.timeouts(List.of(LateCheck.values()), 1, 10).items())
                .map(TimeoutQueue.Row::check)
                .containsExactly(LateCheck.CLEAN, LateCheck.RUNNING);
    }

    @Test
    void releasedTimeoutsAreWalkedOverOnlyOnce() {
        var office = new Office(1, 2, new MemoryFacts());
        IntStream.range(0, 10_000).forEach(i -> office.act(Target.TRANSFER, office.timeout("T" + i), Verb.RELEASE));
        office.timeout("last");
        office.timeouts(List.of(LateCheck.CLEAN), office.position, 10);
        long before = office.reads.questions();

        assertThat(office.timeouts(List.of(LateCheck.CLEAN), office.position, 10)
                        .items())
                .hasSize(1);
        assertThat(office.reads.questions() - before)
                .as(
                        "for each shard one for timeouts and one for confirmed legs, and for each end one for its flags and one for its notes")
                .isEqualTo(8);
    }

    @Test
    void aTimeoutWhosePayeeWasFlaggedSinceIsNotCleanAndHidesNoneThatIs() {
        var office = new Office(1, 3, new MemoryFacts());
        IntStream.range(0, 50).forEach(i -> office.timeout("bad" + i, "MULE"));
        var good = office.timeout("good", "SHOP");
        office.flag("MULE");

        assertThat(office.timeouts(List.of(LateCheck.CLEAN), office.position, 2).items())
                .map(row -> row.standing().file().transfer().id())
                .containsExactly(good);
        assertThat(office.timeouts(List.of(LateCheck.FLAGGED), office.position, 100)
                        .items())
                .hasSize(50);
        assertThat(office.objectionsTo(Name.of("bad0"), office.position)).containsExactly(Ground.PAYEE_FLAGGED);
        assertThat(office.objectionsTo(good, office.position)).isEmpty();
        assertThat(office.objectionsTo(good, 0)).containsExactly(Ground.STILL_CHECKING);
    }

    @Test
    void aClosedCaseIsListedAsUnresolvedAtItsFirstWaitingTransfer() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            var office = new Office(seed, 1 + random.nextInt(5), new MemoryFacts());
            var waiting = new ArrayList<Alert>();
            var closed = new HashSet<String>();
            for (int round = 0; round < 30; round++) {
                for (int i = random.nextInt(12); i > 0; i--) {
                    waiting.add(office.alert(
                            office.timeout("T" + office.position), Reason.MULE, "A" + random.nextInt(15), 1));
                    closed.remove(waiting.getLast().caseId());
                }
                for (int i = random.nextInt(12); i > 0 && !waiting.isEmpty(); i--) {
                    var alert = waiting.remove(random.nextInt(waiting.size()));
                    office.act(Target.CASE, Name.of(alert.caseId()), Verb.CONFIRM);
                    closed.add(alert.caseId());
                    office.act(Target.TRANSFER, alert.transfer(), Verb.REJECT);
                }
                var listed = new HashSet<String>();

                assertThat(office.queue(View.UNRESOLVED, Office.ALL, 0, 50).items())
                        .as("seed %d", seed)
                        .map(CaseQueue.Row::alert)
                        .containsExactlyInAnyOrderElementsOf(waiting.stream()
                                .filter(alert -> closed.contains(alert.caseId()) && listed.add(alert.caseId()))
                                .toList());
            }
        }
    }

    @Test
    void aSearchForWaitingTransfersThatGaveUpGoesOnTheNextTime() {
        var office = new Office(1, 2, new MemoryFacts());
        for (int i = 0; i < 25_000; i++) {
            office.act(
                    Target.TRANSFER,
                    office.alert(office.timeout("T" + i), Reason.MULE, "A", 1).transfer(),
                    Verb.REJECT);
        }
        var last = office.alert(office.timeout("last"), Reason.MULE, "A", 1);
        office.act(Target.CASE, Name.of(last.caseId()), Verb.CONFIRM);

        assertThat(office.queue(View.UNRESOLVED, Office.ALL, 0, 50).complete()).isFalse();
        assertThat(office.queue(View.UNRESOLVED, Office.ALL, 0, 50).items())
                .map(CaseQueue.Row::alert)
                .containsExactly(last);
    }

    private static long follow(Office office, long after, int limit, List<Long> positions) {
        Results.Page<History.Entry> page = office.await(
                done -> office.readers.resolutions.page(office.reads, "north", after, office.position, limit, done));
        page.items().forEach(entry -> positions.add(entry.position()));
        return page.next();
    }
}
