package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Decision;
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
    void aBankReleasesATimeoutOnlyAsWhatItsChecksMadeOfIt() {
        var office = new Office(1, 4, new MemoryFacts());
        var id = office.timeout("north:T1");
        var wish = new Action(Action.Target.TRANSFER, id, Action.Verb.RELEASE, "north", 1, "why", 0, 0);
        BiFunction<List<Decision>, Long, Optional<Action>> release = (left, checkedThrough) ->
                ResolutionRules.forBank(Rules.DEFAULT, left, wish, office.standing(id, checkedThrough));
        var both = List.of(Decision.HOLD, Decision.REVIEW);

        assertThat(release.apply(both, 0L)).isEmpty();
        assertThat(release.apply(List.of(Decision.REVIEW), office.position)).isPresent();
        office.alert(id, Reason.RING, "A", 1);
        assertThat(release.apply(List.of(Decision.REVIEW), office.position)).isEmpty();
        assertThat(release.apply(both, office.position)).isPresent();
    }

    private static List<String> all(Office office, String bank, long oldThrough, int limit) {
        var ids = new ArrayList<String>();
        for (long after = 0; ; ) {
            var page =
                    ((Read.Found<Results.Page<StoredTransfer>>) office.waiting(bank, oldThrough, after, limit)).value();
            if (page.items().isEmpty()) {
                return ids;
            }
            page.items().forEach(item -> ids.add(item.payment().transfer().id().toString()));
            after = page.next();
        }
    }
}
