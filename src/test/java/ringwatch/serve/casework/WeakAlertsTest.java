package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.serve.casework.CaseQueue.View;
import ringwatch.serve.casework.TimeoutQueue.LateCheck;
import ringwatch.store.MemoryFacts;
import ringwatch.store.Table;

class WeakAlertsTest {
    private final MemoryFacts facts = new MemoryFacts();
    private final Office office = new Office(1, 3, facts);

    @Test
    void aTimeoutWithOnlyAWeakAlertIsCleanAndSoIsItsLegUntilACaseIsOpened() {
        var leg = office.timeout("leg");
        var weak = office.weakRing(leg);
        assertThat(listed(LateCheck.CLEAN)).containsExactly(leg, weak.transfer());
        assertThat(queue(View.LARGEST, 10)).isEmpty();

        var opened = office.open(weak);
        office.open(weak);

        assertThat(listed(LateCheck.FLAGGED)).containsExactly(leg);
        assertThat(listed(LateCheck.SUSPECT)).containsExactly(weak.transfer());
        assertThat(queue(View.OLDEST, 10)).containsExactly(opened);
        office.act(Target.CASE, opened, Verb.CONFIRM);
        assertThat(List.of(leg, weak.transfer()))
                .allSatisfy(id ->
                        assertThat(office.objectionsTo(id, office.position)).containsExactly(Ground.CONFIRMED_FRAUD));
        assertThat(queue(View.UNRESOLVED, 10)).containsExactly(opened);
    }

    @Test
    void aTimeoutWithAWeakAlertIsNotCleanWhileItsOtherChecksRun() {
        var weak = office.weakRing(office.timeout("leg"));

        assertThat(office.objectionsTo(weak.transfer(), weak.position() - 1)).containsExactly(Ground.STILL_CHECKING);
    }

    @Test
    void aCaseThatWasOpenedWhileABackupRanIsNoneAfterItsRestore() {
        var leg = office.timeout("leg");
        var weak = office.weakRing(leg);

        facts.write(OpenedCases.factsOf(office.keys, office.position + 1, weak).stream()
                .filter(fact -> fact.table() != Table.OPENED_ALERTS)
                .toList());

        assertThat(queue(View.LARGEST, 10)).isEmpty();
        assertThat(office.standing(leg, office.position).cases()).isEmpty();
    }

    @Test
    void theNewestCasesAreFoundHoweverManyWeakAlertsLieBetweenThem() {
        var cases = new ArrayList<Name>();
        for (int i = 0; i < 4000; i++) {
            cases.add(office.ring("dense" + i));
        }
        for (int i = 0; i < 3; i++) {
            office.alerts += 1_000_000_000;
            cases.add(office.ring("sparse" + i));
            cases.add(office.open(office.weakRing(office.timeout("leg" + i))));
        }

        assertThat(queue(View.NEWEST, 50)).isEqualTo(cases.reversed().subList(0, 50));
    }

    private List<Name> queue(View view, int limit) {
        return office.queue(view, Office.ALL, 0, limit).items().stream()
                .map(row -> Name.of(row.state().id()))
                .toList();
    }

    private List<Name> listed(LateCheck check) {
        return office.timeouts(List.of(check), office.position, 10).items().stream()
                .map(row -> row.standing().file().transfer().id())
                .toList();
    }
}
