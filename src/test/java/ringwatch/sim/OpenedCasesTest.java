package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.serve.casework.CaseQueue;
import ringwatch.serve.casework.Rank;
import ringwatch.serve.query.Results.OpenedPage;

class OpenedCasesTest {
    private SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private Staff staff = new Staff(cluster);

    @Test
    void aCaseThatTheCopiesRememberAsClosedReturnsToItsPlaceInTheQueue() {
        var mule = Name.of("MULE");
        staff.save(null, new Event.Flagged(mule, Flag.MULE, false));
        cluster.save(IntStream.range(0, 5)
                .mapToObj(i -> new Transfer(Name.of("T" + i), Name.of("A" + i), mule, 100, 0, true, null))
                .toList());
        cluster.runFor(ofSeconds(1));
        var first = oldest().getFirst().alert();

        act(Action.Verb.CONFIRM, first.caseId(), 5);
        IntStream.range(0, 30).forEach(_ -> assertThat(oldest()).isEmpty());
        act(Action.Verb.REOPEN, first.caseId(), 0);

        assertThat(oldest()).map(CaseQueue.Row::alert).containsExactly(first);
    }

    @Test
    void aCaseThatIsOpenedFromAWeakAlertIsInTheFeed() {
        var weak = weakAlert();
        var opening = new Event.Acted(Action.opening(weak, "ana", 1, "why"));
        staff.save(null, opening);
        var page = staff.read(node -> node.results().openedCases(0, 10));
        staff.save(null, opening);

        assertThat(page.items()).map(StoredCase::first).containsExactly(weak);
        assertThat(staff.read(node -> node.results().openedCases(page.next(), 10))
                        .items())
                .isEmpty();
    }

    @Test
    void aForgottenCaseIsKnownToHaveFollowedACursorAfterItIsErased() {
        assertThatItsReaderIsTold();
    }

    private void assertThatItsReaderIsTold() {
        var weak = weakAlert();
        staff.save(null, new Event.Acted(Action.opening(weak, "ana", 1, "why")));
        var kept = staff.read(node -> node.results().openedCases(0, 10));
        assertThat(kept.forgotten()).isZero();

        cluster.retain(new Retention(2_000_000, 2_000_000));
        cluster.runFor(ofSeconds(60));

        assertThat(staff.<OpenedPage>read(node -> node.results().openedCases(0, 10)))
                .isEqualTo(new OpenedPage(List.of(), 0, weak.number()));
        assertThat(staff.read(node -> node.results().openedCases(kept.next(), 10))
                        .forgotten())
                .isZero();
    }

    @Test
    void soIsOneThatWasOpenedInFormat4() {
        cluster = SimulatedCluster.inFormat(4, 1);
        staff = new Staff(cluster);

        assertThatItsReaderIsTold();
    }

    private Alert weakAlert() {
        staff.save(null, Staff.rule(Rules.Field.STRONG_MIN_AMOUNT, 1000));
        for (int i = 0; i < 3; i++) {
            cluster.save(List.of(
                    new Transfer(Name.of("T" + i), Name.of("A" + i), Name.of("A" + (i + 1) % 3), 100, 0, true, null)));
        }
        cluster.runFor(ofSeconds(1));
        return staff.read(node -> node.results().alerts(0, 10)).items().getFirst();
    }

    private void act(Action.Verb verb, String caseId, long alertsThrough) {
        staff.save(
                null,
                new Event.Acted(
                        new Action(Action.Target.CASE, Name.of(caseId), verb, "ana", 1, "why", 0, alertsThrough)));
    }

    private List<CaseQueue.Row> oldest() {
        var filter = new CaseQueue.Filter(CaseQueue.View.OLDEST, List.of(Reason.MULE), 0, "ana", "");
        return staff.read(node -> node.casework().queue(filter, Rank.FIRST, 10)).items();
    }
}
