package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Flag;
import ringwatch.cluster.reads.Copies;
import ringwatch.store.MemoryDisk;

/** A node has a large innocent hub on its shards. */
class LargeHubsTest extends MuleStory {
    private static final int ROOM = 1 << 30;

    private final MemoryDisk disk = new MemoryDisk();

    @BeforeEach
    void readAHub() {
        restart(ROOM);
        manyPay("HUB");
        assertThat(judge(pay("A", "HUB"))).isEmpty();
        graph.checkpoint();
        graph.settle();
        check.save();
    }

    @Test
    void itIsNotWarmUntilAPaymentToTheHubNeedsNoReading() {
        restart(ROOM);
        assertThat(check.isWarm()).isFalse();
        check.save();
        restart(ROOM);
        assertThat(check.isWarm()).isFalse();
        pay("MEANWHILE", "HUB");
        graph.settle();

        assertThat(check.isWarm()).isTrue();
        assertThat(questionsToJudge(pay("B", "HUB"), false)).isOne();
        flag("MEANWHILE", Flag.MULE);
        assertThat(judge(pay("C", "HUB"))).isPresent();
    }

    @Test
    void aHubThatNoLongerFitsHoldsNoStartUp() {
        restart(50_000);
        var _ = check.isWarm();
        graph.settle();

        assertThat(check.isWarm()).isTrue();
    }

    @Test
    void aHubStaysKeptUntilTheNodeLosesAShard() {
        var copies = new Copies();
        holdings = copies::tenure;
        copies.setWhole(BitSet.valueOf(new long[] {3}));
        restart(ROOM);
        assertThat(judge(pay("B", "HUB"))).isEmpty();

        copies.setWhole(BitSet.valueOf(new long[] {3}));
        assertThat(check.hubBytes()).isPositive();
        copies.setWhole(BitSet.valueOf(new long[] {7}));
        assertThat(check.hubBytes()).isPositive();

        copies.setWhole(BitSet.valueOf(new long[] {1}));
        copies.setWhole(BitSet.valueOf(new long[] {3}));
        assertThat(check.hubBytes()).isZero();
    }

    @Test
    void aHubThatWasNeverPaidIsReadOnceAnyTransferIsChecked() {
        restart(ROOM);
        growANewHub();
        assertThat(check.hubBytes()).isZero();

        checkAnotherTransfer();

        assertThat(questionsToJudge(pay("B", "NEW"), false)).isOne();
        flag("NEW17", Flag.MULE);
        assertThat(judge(pay("C", "NEW"))).isPresent();
    }

    @Test
    @KnownBug(
            value = "Payments to a very large hub wait for its reading if they are the first after its import",
            failsWith = "questions for the first payment")
    void orBeforeThat() {
        growANewHub();

        assertThat(questionsToJudge(pay("B", "NEW"), false))
                .as("questions for the first payment")
                .isOne();
    }

    @Test
    void andAgainWhenTheNodesShardsHaveChanged() {
        var copies = new Copies();
        holdings = copies::tenure;
        copies.setWhole(BitSet.valueOf(new long[] {3}));
        restart(ROOM);
        checkAnotherTransfer();
        assertThat(check.isWarm()).isTrue();

        copies.setWhole(BitSet.valueOf(new long[] {1}));
        assertThat(check.isWarm()).isTrue();
        checkAnotherTransfer();

        assertThat(questionsToJudge(pay("B", "HUB"), false)).isOne();
    }

    @Test
    void anExemptHubIsNotRead() {
        flag("HUB", Flag.EXEMPT_ACCOUNT);
        graph.settle();
        check.save();
        restart(ROOM);
        checkAnotherTransfer();

        assertThat(check.hubBytes()).isZero();
    }

    private void growANewHub() {
        manyPay("NEW");
        graph.checkpoint();
        check.save();
        graph.settle();
    }

    private void checkAnotherTransfer() {
        assertThat(judge(pay("X", "Y"))).isEmpty();
        graph.settle();
    }

    private void restart(long heapBytes) {
        restart(disk, LIMITS, heapBytes, () -> 5);
    }
}
