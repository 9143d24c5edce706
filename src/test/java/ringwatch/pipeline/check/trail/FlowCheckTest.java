package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.pipeline.check.trail.RingCheckTest.names;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;

final class FlowCheckTest {
    private final Bank bank = new Bank();

    @BeforeEach
    void nameAHighRiskCountry() {
        bank.save(new Event.HighRisk("GB", false));
    }

    @Test
    void anyOneOfThreeSignsPutsThePayeeInTheCountry() {
        bank.save(new Event.Account(Name.of("ROW"), null, null, "GB"));
        bank.pay("A", "B", 100, 1);

        assertThat(bank.flow(bank.pay("B", "C", 90, 2, "GB"))).isPresent();
        assertThat(bank.flow(bank.pay("B", "ROW", 90, 2, "DE"))).isPresent();
        assertThat(bank.flow(bank.pay("B", "GB82WEST12345698765432", 90, 2))).isPresent();
        assertThat(bank.flow(bank.pay("B", "GB83WEST12345698765432", 90, 2))).isEmpty();
    }

    @Test
    void accountsCountryCountsAsItStoodAtTheTransfer() {
        bank.pay("A", "B", 100, 1);
        var before = bank.pay("B", "C", 90, 2);
        bank.save(new Event.Account(Name.of("C"), null, null, "GB"));
        var during = bank.pay("B", "C", 90, 2);
        bank.save(new Event.Account(Name.of("C"), null, null, null));
        var after = bank.pay("B", "C", 90, 2);

        assertThat(bank.flow(before)).isEmpty();
        assertThat(bank.flow(during)).isPresent();
        assertThat(bank.flow(after)).isEmpty();
    }

    @Test
    void chainIsTracedToItsOriginButNeverThroughThePayee() {
        bank.pay("D", "A", 100, 1);
        bank.pay("A", "B", 100, 2);
        bank.pay("B", "C", 90, 3);
        var last = bank.pay("C", "D", 81, 4, "GB");

        assertThat(bank.flow(last))
                .contains(new Evidence(
                        Reason.HIGH_RISK_FLOW,
                        names("T2", "T3", "T4"),
                        names("A", "B", "C", "D"),
                        List.of(),
                        last.position()));
    }

    @Test
    void theChainThatEndsSoonestIsCitedSinceEachLegCostsARound() {
        for (int leg = 1; leg <= 6; leg++) {
            bank.pay("A" + leg, "A" + (leg + 1), 100, leg);
        }
        bank.pay("ORIGIN", "A7", 100, 1);

        assertThat(bank.flow(bank.pay("A7", "END", 100, 9, "GB")).orElseThrow().accounts())
                .isEqualTo(names("ORIGIN", "A7", "END"));
    }

    @Test
    void evidenceStopsAtEightLegs() {
        for (int leg = 1; leg <= 11; leg++) {
            bank.pay("A" + leg, "A" + (leg + 1), 100, leg);
        }

        assertThat(bank.flow(bank.pay("A12", "END", 100, 12, "GB"))
                        .orElseThrow()
                        .transfers())
                .isEqualTo(names("T5", "T6", "T7", "T8", "T9", "T10", "T11", "T12"));
    }

    @Test
    void chainMustHaveEnoughLegsInsideTheWindow() {
        bank.save(Bank.rules(Rules.NO_WINDOW, 10, 3, false));
        bank.pay("A", "B", 100, 1);
        bank.pay("B", "C", 100, 5);

        assertThat(bank.flow(bank.pay("C", "D", 100, 11, "GB"))).isPresent();
        assertThat(bank.flow(bank.pay("C", "D", 100, 12, "GB"))).isEmpty();
    }
}
