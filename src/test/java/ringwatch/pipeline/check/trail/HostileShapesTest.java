package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;

/** Graphs with vast numbers of chains. The work of a check must follow the number of transfers, not that of chains. */
final class HostileShapesTest {
    private static final long AMOUNT = 100_000;
    private static final long NOW = 4_000_000;

    private Bank bank = bankWithRoomFor(Bank.LIMITS.maxTrails());
    private final SplittableRandom random = new SplittableRandom(5);

    @Test
    void layersOfEqualAmounts() {
        layers(14, 7, 10_000, _ -> AMOUNT);
        assertNoRingWithin(60_000);
    }

    @Test
    void layersOfVariedAmounts() {
        layers(14, 7, 100_000, _ -> AMOUNT + random.nextInt(30_000));
        assertNoRingWithin(1_000_000);
    }

    @Test
    void layersOfAmountsThatRiseWithTime() {
        layers(5, 5, 100_000, time -> AMOUNT + time % 100_000 / 8 + (7 - time / 100_000) * 13_000);
        assertNoRingWithin(2_500_000);
    }

    @Test
    void twoCliquesOfVariedAmounts() {
        for (var clique : new String[] {"L", "R"}) {
            for (int i = 0; i < 50_000; i++) {
                bank.pay(any(clique, 100), any(clique, 100), AMOUNT + random.nextInt(30_000), during(200_000, 800_000));
            }
        }
        for (int i = 0; i < 80; i++) {
            bank.pay("V", any("L", 20), 130_000, during(1000, 1000));
            bank.pay(any("R", 20), "U", AMOUNT, during(2_000_000, 1000));
        }
        assertNoRingWithin(2_500_000);
    }

    @Test
    void clusterThatIsEnteredAndLeftThroughOneAccount() {
        for (int i = 0; i < 20_000; i++) {
            bank.pay(any("C", 200), any("C", 200), 120_000, during(200_000, 800_000));
        }
        for (int i = 0; i < 200; i++) {
            bank.pay("GATE", "C" + i, 120_000, during(1000, 1000));
            bank.pay("C" + i, "GATE", 120_000, during(2_000_000, 1000));
        }
        for (int i = 0; i < 2; i++) {
            bank.pay("V", "IN" + i, 150_000, 5);
            bank.pay("IN" + i, "GATE", 140_000, 10);
            bank.pay("GATE", "OUT" + i, 105_000, 3_000_000);
            bank.pay("OUT" + i, "U", 105_000, 3_000_001);
        }
        assertNoRingWithin(200);
    }

    @Test
    void pingPongOfFallingAmounts() {
        pingPong(new String[][] {{"V", "A"}, {"A", "B"}, {"C", "D"}, {"D", "U"}});
        assertNoRingWithin(1_000_000);
    }

    /** No ring can use any of these. The bound is the least that a search may do beside the other checks. */
    @Test
    void thePayersAndPayeesOwnTransfersWithEachOtherAreNotAllRead() {
        payEachOther("U", "V");
        assertNoRingWithin(2_048);
    }

    @Test
    void aRingIsFoundAmongThePairsOwnTransfers() {
        bank.pay("V", "A", AMOUNT + 10, 500_000);
        payEachOther("U", "V");
        bank.pay("A", "U", AMOUNT + 5, 500_001);

        assertThat(bank.ring(judged())).isPresent();
        assertWorkBelow(2_048);
    }

    @Test
    void aChainIsNotLookedForAmongThePairsOwnTransfers() {
        bank.save(new Event.HighRisk(Bank.RISKY, false));
        payEachOther("U", "V");

        assertThat(bank.flow(bank.pay("U", "V", AMOUNT, NOW, Bank.RISKY))).isEmpty();
        assertWorkBelow(2_048);
    }

    @Test
    void chainThroughPingPongIsTracedWithoutWalkingEveryRepeat() {
        bank.save(new Event.HighRisk(Bank.RISKY, false));
        bank.save(Bank.rules(Rules.NO_WINDOW, Rules.NO_WINDOW, 8, false));
        pingPong(new String[][] {{"A", "B"}, {"B", "C"}, {"C", "D"}, {"D", "U"}});

        assertThat(bank.flow(bank.pay("U", "V", AMOUNT, NOW, Bank.RISKY))).isEmpty();
        assertWorkBelow(1_000_000);
    }

    @Test
    void ringAmongThousandsOfNearEqualSalariesIsFoundFromItsQuietSide() {
        for (int i = 0; i < 50_000; i++) {
            bank.pay("EMPLOYER" + i, "U", AMOUNT + random.nextInt(100), during(1000, 1_000_000));
            bank.pay("U", "EMPLOYEE" + i, AMOUNT + random.nextInt(100), during(1000, 1_000_000));
        }
        bank.pay("V", "A", AMOUNT + 10, 1);
        bank.pay("A", "U", AMOUNT + 5, 2);

        assertThat(bank.ring(judged())).isPresent();
        assertWorkBelow(200);
    }

    /** No trail at M outdoes an earlier one. Tried in pairs they take minutes, and one step holds its thread for many seconds. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void crowdsOfTrailsThatMeetAtOneAccountAreNotTriedInPairs() {
        bank = bankWithRoomFor(1_000_000);
        for (int i = 0; i < 200_000; i++) {
            bank.pay("V", "M", 18_000_000 + i, 2L * i);
            bank.pay("M", "U", 11_000_000 + i, 2L * i + 1);
        }

        assertThat(bank.ring(bank.pay("U", "V", 10_000_000, NOW))).isEmpty();
    }

    @Test
    void aThousandExemptAccountsAtWhichTrailsMeetCostOneNewStart() {
        bank.save(Bank.rules(Rules.NO_WINDOW, Rules.NO_WINDOW, 2, true));
        for (int i = 0; i < 1000; i++) {
            bank.save(new Event.Flagged(Name.of("SHOP" + i), Flag.EXEMPT_ACCOUNT, false));
            bank.pay("V", "SHOP" + i, AMOUNT, i);
            bank.pay("SHOP" + i, "U", AMOUNT, 5000 + i);
        }
        assertNoRingWithin(50_000);

        bank.pay("V", "A", AMOUNT, 2000);
        bank.pay("A", "B", AMOUNT, 2001);
        bank.pay("B", "U", AMOUNT, 2002);
        assertThat(bank.ring(judged())).isPresent();
    }

    @Test
    void payrollRunAtOneInstantCostsAStrangerLittle() {
        for (int i = 0; i < 50_000; i++) {
            bank.pay("V", "EMPLOYEE" + i, 2 * AMOUNT + random.nextInt(100_000), 1000);
        }
        assertNoRingWithin(200);
    }

    @Test
    void ringThroughTheMiddleOfTwoRunsAtOneInstantIsFound() {
        for (int i = 0; i < 20_000; i++) {
            bank.pay("V", "EMPLOYEE" + i, AMOUNT, 1000);
            bank.pay("DEBTOR" + i, "U", AMOUNT, 3000);
        }
        var tooEarly = judged();
        bank.pay("EMPLOYEE10000", "DEBTOR10000", AMOUNT, 2000);

        assertThat(bank.ring(tooEarly)).isEmpty();
        assertThat(bank.ring(judged())).isPresent();
    }

    @Test
    void legsThatWereHardToFindAreNotSoughtTwice() {
        for (int i = 0; i < 20_000; i++) {
            bank.pay("V", "PAYEE" + i, AMOUNT, i);
            bank.pay("PAYER" + i, "U", AMOUNT, 2_000_000 - i);
        }
        var tooEarly = judged();
        bank.pay("PAYEE10000", "PAYER10000", AMOUNT, 1_000_000);
        assertThat(bank.ring(judged())).isPresent();
        long first = bank.work();

        assertThat(bank.ring(judged())).isPresent();
        assertThat(first).isGreaterThan(20_000);
        assertWorkBelow(first + 200);
        assertThat(bank.ring(tooEarly)).isEmpty();
    }

    @Test
    void searchThatRunsOutOfRoomStillEndsWithTheRightAnswer() {
        bank = bankWithRoomFor(4000);
        layers(14, 7, 10_000, _ -> AMOUNT + random.nextInt(30_000));
        assertNoRingWithin(200_000);

        bank.pay("V", "BRIDGE", 125_000, 1);
        bank.pay("BRIDGE", "R3-0", 125_000, 2);
        assertThat(bank.ring(judged())).isPresent();
    }

    @Test
    void windowSparesTheWorkOutsideIt() {
        layers(14, 7, 10_000, _ -> AMOUNT);
        bank.save(Bank.rules(NOW - 700_000, Rules.NO_WINDOW, 2, false));
        assertNoRingWithin(200);
    }

    /** A proof would end most of these searches early, and hide what the exact one costs. */
    private static Bank bankWithRoomFor(long trails) {
        return new Bank(new Keys(1, 8), Integer.MAX_VALUE, 1, Bank.unhindered(trails), DeadEnds.Limits.DEFAULT);
    }

    /** Two unconnected stacks of layers: one that V pays into, and one that pays U. */
    private void layers(int width, int depth, int transfers, LongUnaryOperator amountAt) {
        for (int i = 0; i < transfers; i++) {
            var stack = i % 2 == 0 ? "L" : "R";
            int layer = random.nextInt(depth - 1);
            long time = during(100_000L * (layer + 2), 100_000);
            bank.pay(
                    any(stack + layer + "-", width),
                    any(stack + (layer + 1) + "-", width),
                    amountAt.applyAsLong(time),
                    time);
        }
        for (int i = 0; i < 4 * width; i++) {
            bank.pay("V", any("L0-", width), amountAt.applyAsLong(199_999), during(1000, 1000));
            long amount = amountAt.applyAsLong(100_000L * (depth + 1));
            bank.pay(any("R" + (depth - 1) + "-", width), "U", Math.min(amount, 113_000), during(2_000_000, 1000));
        }
    }

    private void payEachOther(String one, String other) {
        for (int i = 0; i < 100_000; i++) {
            bank.pay(one, other, 100 + random.nextInt(2 * (int) AMOUNT), during(1000, 1_000_000));
            bank.pay(other, one, 100 + random.nextInt(2 * (int) AMOUNT), during(1000, 1_000_000));
        }
    }

    private void pingPong(String[][] pairs) {
        long time = 1;
        for (int i = 0; i < 12_500; i++) {
            for (var pair : pairs) {
                bank.pay(pair[0], pair[1], 120_000 - i, time++);
                bank.pay(pair[1], pair[0], 120_000 - i, time++);
            }
        }
    }

    private String any(String group, int size) {
        return group + random.nextInt(size);
    }

    private long during(long start, int length) {
        return start + random.nextInt(length);
    }

    private Subject judged() {
        return bank.pay("U", "V", AMOUNT, NOW);
    }

    private void assertNoRingWithin(long work) {
        assertThat(bank.ring(judged())).isEmpty();
        assertWorkBelow(work);
    }

    private void assertWorkBelow(long work) {
        assertThat(bank.work()).isLessThan(work);
    }
}
