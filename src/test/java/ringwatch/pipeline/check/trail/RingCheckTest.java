package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;

final class RingCheckTest {
    private final Bank bank = new Bank();

    @Test
    void earlyLegThatArrivesLastCompletesTheRingAndEvidenceIsInTimeOrder() {
        bank.pay("B", "C", 90, 2);
        var beforeTheRing = bank.pay("C", "A", 81, 3);
        var first = bank.pay("A", "B", 100, 1);

        assertThat(bank.ring(beforeTheRing)).isEmpty();
        assertThat(bank.ring(first))
                .contains(new Evidence(
                        Reason.RING, names("T3", "T1", "T2"), names("A", "B", "C"), List.of(), first.position()));
    }

    @Test
    void ringHasThreeToEightLegs() {
        for (int legs = 1; legs <= 9; legs++) {
            Subject last = null;
            for (int leg = 0; leg < legs; leg++) {
                last = bank.pay(legs + "-" + leg, legs + "-" + (leg + 1) % legs, 100, leg);
            }
            assertThat(bank.ring(last).isPresent()).as("%s legs", legs).isEqualTo(legs >= 3 && legs <= 8);
        }
    }

    @Test
    void walkThatRepeatsAnAccountIsNoRing() {
        bank.pay("D", "E", 100, 1);
        bank.pay("E", "F", 98, 2);
        bank.pay("F", "E", 96, 3);

        assertThat(bank.ring(bank.pay("E", "D", 94, 4))).isEmpty();
    }

    @Test
    @KnownBug(value = "Two accounts of a ring that share a key hide it", failsWith = "the ring under two keys")
    void ringIsFoundThoughItsAccountsShareAKey() {
        var twoKeys = new Bank(new Keys(1, 2, 1), Integer.MAX_VALUE, 1, Bank.LIMITS, DeadEnds.Limits.DEFAULT);
        twoKeys.pay("A", "B", 100, 1);
        twoKeys.pay("B", "C", 100, 2);

        assertThat(twoKeys.ring(twoKeys.pay("C", "A", 100, 3)))
                .as("the ring under two keys")
                .isPresent();
    }

    @Test
    void eightyPercentFollowsAndOneUnitLessDoesNot() {
        bank.pay("A", "B", 3395, 1);
        bank.pay("B", "C", 2716, 2);
        bank.pay("B", "D", 2715, 2);

        assertThat(bank.ring(bank.pay("C", "A", 2716, 3))).isPresent();
        assertThat(bank.ring(bank.pay("D", "A", 2715, 3))).isEmpty();
    }

    @Test
    void largestAmountsAndTheWholeRangeOfTimeWork() {
        bank.pay("A", "B", Transfer.MAX_AMOUNT_MINOR, 0);
        bank.pay("C", "A", Transfer.MAX_AMOUNT_MINOR, Transfer.MAX_TIME_MICROS);

        assertThat(bank.ring(bank.pay("B", "C", Transfer.MAX_AMOUNT_MINOR, 1))).isPresent();
        assertThat(bank.ring(bank.pay("B", "C", Transfer.MAX_AMOUNT_MINOR, 0))).isEmpty();
        assertThat(bank.ring(bank.pay("A", "B", Transfer.MAX_AMOUNT_MINOR, 0))).isPresent();
        assertThat(bank.ring(bank.pay("C", "A", Transfer.MAX_AMOUNT_MINOR, Transfer.MAX_TIME_MICROS)))
                .isPresent();
    }

    @Test
    void windowIncludesItsEnds() {
        bank.save(Bank.rules(10, Rules.NO_WINDOW, 2, false));
        bank.pay("A", "B", 100, 1);
        bank.pay("B", "C", 100, 2);

        assertThat(bank.ring(bank.pay("C", "A", 100, 11))).isPresent();
        assertThat(bank.ring(bank.pay("C", "A", 100, 12))).isEmpty();
    }

    @Test
    void ringGoesRoundAnExemptAccountWhenTheRulesSaySo() {
        bank.save(new Event.Flagged(Name.of("SHOP"), Flag.EXEMPT_ACCOUNT, false));
        bank.pay("A", "SHOP", 100, 1);
        bank.pay("SHOP", "D", 100, 2);
        var byDefault = bank.pay("D", "A", 100, 9);
        bank.save(Bank.rules(Rules.NO_WINDOW, Rules.NO_WINDOW, 2, true));
        var skipping = bank.pay("D", "A", 100, 9);
        bank.pay("A", "B", 100, 1);
        bank.pay("B", "C", 100, 2);
        bank.pay("C", "D", 100, 3);
        var withDetour = bank.pay("D", "A", 100, 9);

        assertThat(bank.ring(byDefault)).isPresent();
        assertThat(bank.ring(skipping)).isEmpty();
        assertThat(bank.ring(withDetour).orElseThrow().accounts()).isEqualTo(names("A", "B", "C", "D"));
    }

    /** The first trail to reach X came by Y, which the rest of the ring needs. A plain visited set drops the second. */
    @Test
    void laterTrailIsKeptWhenTheEarlierOneUsedAnAccountThatTheRingNeeds() {
        bank.pay("V", "Y", 200, 1);
        bank.pay("Y", "X", 160, 2);
        bank.pay("V", "Z", 200, 3);
        bank.pay("Z", "X", 160, 4);
        bank.pay("X", "Y", 128, 5);
        bank.pay("Y", "W", 110, 6);
        for (int i = 0; i < 5000; i++) {
            bank.pay("CROWD" + i, "U", 110, 10 + i);
        }
        bank.pay("W", "U", 110, 7);

        assertThat(bank.ring(bank.pay("U", "V", 100, 9000)).orElseThrow().accounts())
                .isEqualTo(names("V", "Z", "X", "Y", "W", "U"));
    }

    static List<Name> names(String... texts) {
        return Stream.of(texts).map(Name::of).toList();
    }
}
