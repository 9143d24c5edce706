package ringwatch.tools.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.model.Reason.HIGH_RISK_FLOW;
import static ringwatch.base.model.Reason.MULE;
import static ringwatch.base.model.Reason.NEAR_MULE;
import static ringwatch.base.model.Reason.RING;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;

/** Both sides of each edge of each rule. A transfer's id is T and its position. */
class OracleTest {
    private final Oracle oracle = new Oracle();
    private long position;

    @ParameterizedTest
    @CsvSource({"800,2,true", "799,2,false", "1000,2,true", "1001,2,false", "900,1,false"})
    void aLegFollowsFrom80To100PercentAndStrictlyLater(long amount, long time, boolean ring) {
        pay("A", "B", 1000, 1);
        pay("B", "C", amount, time);
        assertThat(pay("C", "A", amount, 3).contains(RING)).isEqualTo(ring);
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,true", "8,true", "9,false"})
    void aRingHasThreeToEightLegs(int legs, boolean ring) {
        for (int i = 1; i < legs; i++) {
            pay("A" + i, "A" + (i + 1), 100, i);
        }
        assertThat(pay("A" + legs, "A1", 100, legs).contains(RING)).isEqualTo(ring);
    }

    @Test
    void anEarlyLegThatArrivesLastCompletesTheRingAndEarlierTransfersDoNotSeeIt() {
        pay("B", "C", 90, 2);
        pay("C", "A", 80, 3);
        assertThat(pay("A", "B", 100, 1)).containsExactly(RING);
        assertThat(oracle.reasons(2)).isEmpty();
        assertThat(fault(RING, "T3 T1 T2", "A B C", "", 3)).isEmpty();
        assertThat(fault(RING, "T1 T2 T3", "B C A", "", 3)).isPresent();
        assertThat(fault(RING, "T3 T1 T2", "B C A", "", 3)).isPresent();
        assertThat(fault(RING, "T3 T1 T2", "A B C", "", 2)).isPresent();
        assertThat(fault(RING, "T3 T1 T9", "A B C", "", 3)).isPresent();
    }

    @Test
    void aWalkThatPassesAnAccountTwiceIsNoRing() {
        pay("A", "B", 100, 1);
        pay("B", "C", 85, 2);
        pay("C", "B", 70, 3);
        pay("B", "D", 60, 4);
        assertThat(pay("D", "A", 50, 5)).isEmpty();
    }

    @Test
    void ringsObeyTheWindowAndTheExemptRuleInForceAtTheirPosition() {
        pay("A", "B", 100, 1);
        pay("B", "C", 100, 2);
        flag("B", Flag.EXEMPT_ACCOUNT, false);
        rules(new Rules(0, 10, Rules.NO_WINDOW, 2, false));
        assertThat(pay("C", "A", 100, 11)).containsExactly(RING);
        assertThat(pay("C", "A", 100, 12)).isEmpty();
        rules(new Rules(0, 10, Rules.NO_WINDOW, 2, true));
        assertThat(pay("C", "A", 100, 11)).isEmpty();
        assertThat(oracle.reasons(5)).containsExactly(RING);
    }

    @Test
    void nearnessReachesTwoStepsInEitherDirection() {
        flag("M", Flag.MULE, false);
        assertThat(pay("M", "A", 1, 1)).containsExactly(NEAR_MULE);
        assertThat(pay("B", "A", 1, 1)).containsExactly(NEAR_MULE);
        assertThat(pay("C", "B", 1, 1)).containsExactly(NEAR_MULE);
        assertThat(fault(NEAR_MULE, "T3 T2", "B A M", "", 3)).isEmpty();
        assertThat(fault(NEAR_MULE, "T3", "B A M", "", 3)).isPresent();
        assertThat(pay("X", "C", 1, 1)).isEmpty();
        assertThat(pay("A", "M", 1, 1)).containsExactly(MULE);
        assertThat(fault(MULE, "", "M", "", 0)).isEmpty();
        flag("M", Flag.MULE, true);
        assertThat(pay("A", "M", 1, 1)).isEmpty();
    }

    @Test
    void anExemptAccountIsNeitherNearNorAMiddle() {
        flag("M", Flag.MULE, false);
        flag("SHOP", Flag.EXEMPT_ACCOUNT, false);
        assertThat(pay("M", "SHOP", 1, 1)).isEmpty();
        assertThat(pay("SHOP", "A", 1, 1)).isEmpty();
        assertThat(fault(NEAR_MULE, "T4 T3", "A SHOP M", "", 4)).isPresent();
    }

    @Test
    void customersAndIdentifiersMakeStepsWhileTheyStand() {
        flag("M", Flag.MULE, false);
        save(new Event.Account(Name.of("M"), Name.of("mo"), null, null));
        save(new Event.Account(Name.of("A"), Name.of("ann"), null, null));
        save(new Event.Identifier(Name.of("mo"), Name.of("phone:1"), false));
        assertThat(pay("X", "A", 1, 1)).isEmpty();
        save(new Event.Identifier(Name.of("ann"), Name.of("phone:1"), false));
        assertThat(pay("X", "A", 1, 1)).containsExactly(NEAR_MULE);
        assertThat(fault(NEAR_MULE, "", "A M", "phone:1", 0)).isEmpty();
        assertThat(fault(NEAR_MULE, "", "A M", "customer:mo", 0)).isPresent();
        flag("phone:1", Flag.EXEMPT_IDENTIFIER, false);
        assertThat(pay("X", "A", 1, 1)).isEmpty();
        save(new Event.Account(Name.of("A"), Name.of("mo"), null, null));
        assertThat(pay("A", "B", 1, 1)).containsExactly(NEAR_MULE);
        assertThat(fault(NEAR_MULE, "T11", "B A M", "customer:mo", 11)).isEmpty();
    }

    @Test
    void aPayeeIsInACountryByItsRowItsIbanOrTheTransfer() {
        save(new Event.HighRisk("DE", false));
        save(new Event.Account(Name.of("C"), null, null, "DE"));
        pay("A", "B", 100, 1);
        assertThat(pay("B", "C", 90, 2)).containsExactly(HIGH_RISK_FLOW);
        assertThat(pay("B", "DE89370400440532013000", 90, 2)).containsExactly(HIGH_RISK_FLOW);
        assertThat(pay("B", "DE88370400440532013000", 90, 2)).isEmpty();
        save(new Event.Live(new Transfer(Name.of("U"), Name.of("B"), Name.of("D"), 90, 2, false, "DE")));
        assertThat(oracle.reasons(position)).containsExactly(HIGH_RISK_FLOW);
        save(new Event.HighRisk("DE", true));
        assertThat(pay("B", "C", 90, 2)).isEmpty();
    }

    @Test
    void aChainIsTracedBackAsFarAsTheRulesLetIt() {
        pay("A", "B", 100, 1);
        pay("B", "C", 100, 5);
        save(new Event.HighRisk("KP", false));
        save(new Event.Account(Name.of("B"), null, null, "KP"));
        save(new Event.Account(Name.of("K"), null, null, "KP"));
        assertThat(pay("C", "B", 100, 6)).isEmpty();
        assertThat(pay("C", "K", 100, 6)).containsExactly(HIGH_RISK_FLOW);
        assertThat(fault(HIGH_RISK_FLOW, "T1 T2 T7", "A B C K", "", 7)).isEmpty();
        assertThat(fault(HIGH_RISK_FLOW, "T2 T7", "B C K", "", 7)).contains("its chain goes back to T1");
        rules(new Rules(0, Rules.NO_WINDOW, 5, 3, false));
        assertThat(pay("C", "K", 100, 6)).containsExactly(HIGH_RISK_FLOW);
        assertThat(pay("C", "K", 100, 7)).isEmpty();
    }

    private List<Reason> pay(String payer, String payee, long amount, long time) {
        var id = Name.of("T" + (position + 1));
        save(new Event.Live(new Transfer(id, Name.of(payer), Name.of(payee), amount, time, false, null)));
        return oracle.reasons(position);
    }

    private void flag(String subject, Flag flag, boolean remove) {
        save(new Event.Flagged(Name.of(subject), flag, remove));
    }

    private void rules(Rules rules) {
        save(new Event.RulesChanged(rules, List.of(Rules.Field.values())));
    }

    private void save(Event event) {
        oracle.add(new Saved(++position, event));
    }

    private Optional<String> fault(Reason kind, String transfers, String accounts, String link, long highest) {
        var links = link.isEmpty() ? List.<String>of() : List.of(link);
        return oracle.fault(position, new Evidence(kind, names(transfers), names(accounts), links, highest));
    }

    private static List<Name> names(String text) {
        return Arrays.stream(text.split(" "))
                .filter(word -> !word.isEmpty())
                .map(Name::of)
                .toList();
    }
}
