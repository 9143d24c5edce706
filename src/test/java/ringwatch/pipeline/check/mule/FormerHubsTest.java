package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Flag;
import ringwatch.cluster.reads.Copies;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.store.MemoryDisk;

/** A node starts again after it had read a large innocent hub. */
class FormerHubsTest extends MuleStory {
    private static final int ROOM = 1 << 30;

    private final MemoryDisk disk = new MemoryDisk();

    @BeforeEach
    void readAHub() {
        restart(ROOM);
        manyPay("HUB");
        assertThat(judge(pay("A", "HUB"))).isEmpty();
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
    void aHubStaysKeptUntilTheNodesOwnShardsChange() {
        var copies = new Copies();
        holdings = copies::whole;
        copies.setWhole(BitSet.valueOf(new long[] {3}));
        restart(ROOM);
        assertThat(judge(pay("B", "HUB"))).isEmpty();

        copies.setWhole(BitSet.valueOf(new long[] {3}));
        assertThat(check.hubBytes()).isPositive();

        copies.setWhole(BitSet.valueOf(new long[] {1}));
        copies.setWhole(BitSet.valueOf(new long[] {3}));
        assertThat(check.hubBytes()).isZero();
    }

    private void restart(long heapBytes) {
        graph.settle();
        graph.stop(check);
        var files = Optional.of(new FilterFiles(disk, "cluster"));
        check = graph.restart(
                new MuleCheck(
                        graph.keys(),
                        graph.edges(),
                        graph.facts(),
                        holdings,
                        LIMITS,
                        files,
                        Turns.UNCOUNTED,
                        new HeapAccount(heapBytes),
                        () -> 5),
                List.of());
        graph.settle();
    }
}
