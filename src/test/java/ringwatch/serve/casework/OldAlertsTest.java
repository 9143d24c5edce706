package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Currency;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.node.upgrade.EarlierIndexes;
import ringwatch.serve.casework.Surroundings.Count;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.MemoryFacts;

/** What is said of an alert once others have buried it, or a retention has forgotten what it rested on. */
class OldAlertsTest {
    private final Office office = new Office(1, 3, new MemoryFacts());

    @ParameterizedTest
    @CsvSource({"3600000000, no longer show", "3600000001, over an hour apart"})
    void theOneAccountThatStillLooksBusyIsNamedOnlyIfItMakesTheRingWeak(long apartMicros, String expected) {
        var ids = List.of(
                office.timeout("1", "A", "B", 1),
                office.timeout("2", "B", "C", 2),
                office.timeout("3", "C", "A", 2 + apartMicros));
        var legs = ids.stream().map(this::fileOf).toList();
        var ring = new Evidence(
                Reason.RING, ids, Stream.of("A", "B", "C").map(Name::of).toList(), List.of(), 3, true);
        var exhibit = new CaseFile.Exhibit(
                new Alert(1, ids.getLast(), 3, 1, ring, 3, 1),
                legs.getLast(),
                legs,
                List.of(),
                new Grading(Rules.DEFAULT, List.of(Name.of("C")), List.of(), false));

        assertThat(StrengthSentence.of(exhibit, Currency.getInstance("EUR"))).contains(expected);
    }

    @Test
    void aStrongRingThroughAnAccountIsFoundBehindAMillionAlerts() {
        var leg = office.timeout("leg", "A", "MIDDLE");
        office.ring("MIDDLE", leg);
        office.alerts += 1_000_000;

        assertThat(alertsOfPayee(leg, Cutoff.NONE).exhibits()).hasSize(1);
    }

    @Test
    void soIsAWeakOne() {
        var leg = office.timeout("leg", "B", "A");
        office.weakRing(leg);
        office.alerts += 1_000_000;

        assertThat(alertsOfPayee(leg, Cutoff.NONE).exhibits()).hasSize(1);
    }

    @Test
    void soIsAWeakOneOfFormat4() {
        var leg = office.timeout("leg", "B", "A");
        office.alertOfFormat4(leg, "A");
        office.alerts += 1_000_000;
        var shards = new BitSet();
        shards.set(0, office.keys.shards());

        new EarlierIndexes(office.keys, office.facts, 0, Long.MAX_VALUE).addTo(shards);

        assertThat(alertsOfPayee(leg, Cutoff.NONE).exhibits()).hasSize(1);
    }

    @Test
    void theLatestAreFoundAcrossTheWholeFeedAndOnlyIndexedAlertsCountAsSearched() {
        var leg = office.timeout("leg", "B", "A");
        office.alertOfFormat4(leg, "ELSEWHERE");
        var rings = new ArrayList<Alert>();
        for (int i = 0; i < 90; i++) {
            rings.add(office.weakRing(leg));
            office.alerts += 1_000_000;
        }

        var page = alertsOfPayee(leg, Cutoff.NONE);

        assertThat(page.exhibits())
                .map(CaseFile.Exhibit::alert)
                .isEqualTo(rings.reversed().subList(0, 20));
        assertThat(page.searched()).isEqualTo(3000);
        assertThat(alertsOfPayee(leg, new Cutoff(1, 0, 0, 0, 1, 0, 0)).searched())
                .isEqualTo(office.alerts - 1);
    }

    @Test
    void noAccountIsSaidToHaveHadNoAlertOnceSomeAreForgotten() {
        var leg = office.timeout("leg");
        office.alerts = 5;

        assertThat(alertsOfPayee(leg, Cutoff.NONE)).isEqualTo(new AccountAlerts.Page(List.of(), 5, true));
        assertThat(alertsOfPayee(leg, new Cutoff(1, 0, 0, 0, 2, 0, 0)))
                .isEqualTo(new AccountAlerts.Page(List.of(), 3, false));
    }

    private AccountAlerts.Page alertsOfPayee(Name id, Cutoff cutoff) {
        var file = fileOf(id);
        var payer = new Surroundings.Neighbour(account(file.transfer().payer()), Count.of(1), false, file);
        var paidBy = new Surroundings.Group(Surroundings.Tie.PAID_BY, Count.of(1), List.of(payer));
        var around = new Surroundings(account(file.transfer().payee()), null, List.of(paidBy));
        var moment = new Inquiries.Moment(office.position, office.position, 0, false, office.alerts, cutoff);
        return office.await(done -> office.readers.accountAlerts.find(office.reads, around, moment, done));
    }

    private static Surroundings.Thing account(Name name) {
        return new Surroundings.Thing(Surroundings.Kind.ACCOUNT, name);
    }

    private TransferFile fileOf(Name id) {
        return office.standing(id, office.position).file();
    }
}
