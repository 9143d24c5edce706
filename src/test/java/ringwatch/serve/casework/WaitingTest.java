package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.MemoryFacts;

class WaitingTest {
    private static final List<List<Reason>> ROWS = List.of(
            List.of(),
            List.of(Reason.TIMEOUT),
            List.of(Reason.RING, Reason.MULE),
            List.of(Reason.MULE, Reason.TIMEOUT));
    private static final List<String> BANKS = List.of("", "n", "north");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 150, 300})
    void eachPaymentThatWaitsIsListedOnceWheneverTheUpgradeWas(int upgradeAt) {
        var random = new SplittableRandom(upgradeAt);
        var office = new Office(upgradeAt, 4, new MemoryFacts());
        var waiting = new ArrayList<String>();
        long oldThrough = 0;
        for (int i = 0; i < 300; i++) {
            office.format = i < upgradeAt ? 5 : 6;
            var reasons = ROWS.get(random.nextInt(ROWS.size()));
            var bank = BANKS.get(random.nextInt(BANKS.size()));
            var id = office.decided((bank.isEmpty() ? "T" : bank + ":T") + i, reasons.toArray(Reason[]::new));
            // Some that were saved before the upgrade are decided after it.
            oldThrough = upgradeAt > 0 && i < upgradeAt + 5 ? office.position : oldThrough;
            if (!reasons.isEmpty()) {
                waiting.add(id.toString());
            }
        }
        while (!waiting.isEmpty()) {
            for (var bank : BANKS) {
                assertThat(all(office, bank, oldThrough, 1 + random.nextInt(40)))
                        .containsExactlyInAnyOrderElementsOf(waiting.stream()
                                .filter(id -> bank.isEmpty() || id.startsWith(bank + ":"))
                                .toList());
            }
            for (int i = 0; i < 50 && !waiting.isEmpty(); i++) {
                office.reject(Name.of(waiting.remove(random.nextInt(waiting.size()))));
            }
        }
        assertThat(all(office, "", oldThrough, 10)).isEmpty();
    }

    @Test
    void aSearchPassesAnyNumberOfResolvedPaymentsWhileItsCallerWaits() {
        var office = new Office(1, 1, new MemoryFacts());
        for (int i = 0; i < 3 * ListMerge.MAX_STEPS + 1; i++) {
            office.reject(office.timeout("north:T" + i));
        }
        office.timeout("north:last");

        assertThat(office.waiting("north", 0, 0, 10, () -> false)).isInstanceOf(Read.Unavailable.class);
        assertThat(all(office, "north", 0, 10)).containsExactly("north:last");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2500})
    void aCensusCountsEachAlertAndStopOfItsSpanOnce(int upgradeAt) {
        var random = new SplittableRandom(upgradeAt);
        var office = new Office(upgradeAt, 2, new MemoryFacts());
        var all = new ArrayList<Census.Item>();
        long oldThrough = 0;
        for (int i = 0; i < 5000; i++) {
            office.format = i < upgradeAt ? 5 : 6;
            office.nowMicros = (i + random.nextInt(30)) * 1_000_000L;
            var reasons = ROWS.get(random.nextInt(ROWS.size()));
            var bank = BANKS.get(random.nextInt(BANKS.size()));
            var id = office.decided((bank.isEmpty() ? "T" : bank + ":T") + i, reasons.toArray(Reason[]::new));
            oldThrough = upgradeAt > 0 && i < upgradeAt + 5 ? office.position : oldThrough;
            reasons.stream()
                    .filter(reason -> reason != Reason.TIMEOUT)
                    .forEach(reason ->
                            all.add(new Census.Item(Census.Fate.OPEN, List.of(reason), bank, 1, office.nowMicros)));
            if (!reasons.isEmpty()) {
                all.add(new Census.Item(
                        i % 7 == 0 ? Census.Fate.REJECTED : Census.Fate.WAITING, reasons, bank, 1, office.nowMicros));
                if (i % 7 == 0) {
                    office.reject(id);
                }
            }
        }
        for (int i = 0; i < 10; i++) {
            long from = i < 2 ? 0 : random.nextLong(5000) * 1_000_000;
            var scope = new Census.Scope(
                    BANKS.get(i % BANKS.size()),
                    from,
                    from + (i < 2 ? 6000 : random.nextLong(3000)) * 1_000_000,
                    i % 4 == 1);
            var expected = all.stream()
                    .filter(item -> scope.has(item) && (!scope.onlyWaiting() || item.fate() == Census.Fate.WAITING));
            assertThat(tally(office.census(scope, oldThrough).stream())).isEqualTo(tally(expected));
        }
    }

    @ParameterizedTest
    @EnumSource(value = CaseQueue.View.class, names = "UNRESOLVED", mode = EnumSource.Mode.EXCLUDE)
    void thePagesOfAQueueHaveEachCaseOnceAndOnlyThoseOfTheBank(CaseQueue.View view) {
        var random = new SplittableRandom(view.name().length());
        var office = new Office(1, 3, new MemoryFacts());
        var ofNorth = new HashSet<String>();
        for (int i = 0; i < 400; i++) {
            var bank = BANKS.get(random.nextInt(BANKS.size()));
            var alert = office.alert(
                    office.timeout(bank + ":T" + i),
                    Office.ALL.get(random.nextInt(3)),
                    "A" + random.nextInt(60),
                    1 + random.nextInt(50));
            if (bank.equals("north")) {
                ofNorth.add(alert.caseId());
            }
            if (i % 2 == 0 && (view == CaseQueue.View.MINE || view == CaseQueue.View.CLOSED)) {
                office.act(
                        Action.Target.CASE,
                        Name.of(alert.caseId()),
                        view == CaseQueue.View.MINE ? Action.Verb.TAKE : Action.Verb.CONFIRM);
            }
        }
        var whole = casesOf(office, view, "", 200);

        assertThat(whole).hasSizeGreaterThan(30).doesNotHaveDuplicates().isEqualTo(casesOf(office, view, "", 7));
        assertThat(casesOf(office, view, "north", 7))
                .isEqualTo(casesOf(office, view, "north", 200))
                .containsExactlyInAnyOrderElementsOf(
                        whole.stream().filter(ofNorth::contains).toList());
    }

    @Test
    void aBankReleasesATimeoutOnlyAsWhatItsChecksMadeOfIt() {
        var office = new Office(1, 4, new MemoryFacts());
        var id = office.timeout("north:T1");
        var wish = new Action(Action.Target.TRANSFER, id, Action.Verb.RELEASE, "north", 1, "why", 0, 0);
        BiFunction<List<Decision>, Long, Optional<Action>> release = (left, checkedThrough) ->
                ResolutionRules.forBank(Rules.DEFAULT, Rules.DEFAULT, left, wish, office.standing(id, checkedThrough));
        var both = List.of(Decision.HOLD, Decision.REVIEW);

        assertThat(release.apply(both, 0L)).isEmpty();
        assertThat(release.apply(List.of(Decision.REVIEW), office.position)).isPresent();
        office.alert(id, Reason.RING, "A", 1);
        assertThat(release.apply(List.of(Decision.REVIEW), office.position)).isEmpty();
        assertThat(release.apply(both, office.position)).isPresent();

        var milder = Rules.DEFAULT.with(Reason.RING, Effect.REVIEW);
        var standing = office.standing(id, office.position);
        assertThat(ResolutionRules.forBank(milder, Rules.DEFAULT, List.of(Decision.REVIEW), wish, standing))
                .as("the rules of its row would have held it")
                .isEmpty();
        assertThat(ResolutionRules.forBank(Rules.DEFAULT, milder, List.of(Decision.REVIEW), wish, standing))
                .isPresent();
    }

    private static List<String> all(Office office, String bank, long oldThrough, int limit) {
        var ids = new ArrayList<String>();
        for (long after = 0; ; ) {
            var page = ((Read.Found<Results.Page<StoredTransfer>>)
                            office.waiting(bank, oldThrough, after, limit, () -> true))
                    .value();
            if (page.items().isEmpty()) {
                return ids;
            }
            page.items().forEach(item -> ids.add(item.payment().transfer().id().toString()));
            after = page.next();
        }
    }

    private static Map<Census.Item, Long> tally(Stream<Census.Item> items) {
        return items.collect(Collectors.groupingBy(item -> item, Collectors.counting()));
    }

    private static List<String> casesOf(Office office, CaseQueue.View view, String bank, int limit) {
        var ids = new ArrayList<String>();
        for (var start = Rank.FIRST; start != null; ) {
            var page = office.queue(new CaseQueue.Filter(view, Office.ALL, 0, "ana", bank), start, limit);
            page.items().forEach(row -> ids.add(row.state().id()));
            start = page.next();
        }
        return ids;
    }
}
