package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.wire.Formats;
import ringwatch.pipeline.check.CountedStores;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.Thresholds;

/** Hubs are kept in the bytes that are free in the heap's account. */
class HubRoomTest extends MuleStory {
    private static final int ROOM_FOR_THE_HUB = 250_000;

    private final CountedStores stores = new CountedStores(graph.edges(), graph.facts());
    private HeapAccount heap;

    @Test
    void aKeptHubGivesWayToAFilterThatGrows() {
        startWithAHub(ROOM_FOR_THE_HUB);
        assertThat(edgesReadToClear("A")).isGreaterThan(MANY);
        assertThat(edgesReadToClear("B")).isZero();

        manyShare("phone:1");
        flag("S1", Flag.MULE);
        graph.settle();

        assertThat(check.filters().bytes()).isGreaterThan(ROOM_FOR_THE_HUB);
        assertThat(edgesReadToClear("C")).isGreaterThan(MANY);
    }

    @Test
    void andAtOnceToAnyOtherHolder() {
        startWithAHub(ROOM_FOR_THE_HUB);
        assertThat(edgesReadToClear("A")).isGreaterThan(MANY);
        assertThat(check.hubBytes()).isPositive();

        new HeapAccount.Holding(heap).resize(ROOM_FOR_THE_HUB - 10_000);

        assertThat(check.hubBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_000, 10_000, 100_000})
    void aHubWithNoRoomIsScannedAndJudgedExactly(int bytes) {
        startWithAHub(bytes);
        assertThat(edgesReadToClear("A")).isBetween((long) MANY, 3L * MANY);
        assertThat(edgesReadToClear("B")).isBetween((long) MANY, 3L * MANY);

        flag("M", Flag.MULE);
        pay("M", "BUSY4321");
        graph.settle();

        assertThat(judge(pay("C", "BUSY"))).isPresent();
    }

    @Test
    @KnownBug(
            value = "Every payment to a hub that is larger than a node keeps reads all its edges, and so times out",
            failsWith = "edges read the second time")
    void aHubWithNoRoomIsReadOnlyOnce() {
        startWithAHub(3_000);
        edgesReadToClear("A");

        assertThat(edgesReadToClear("B")).as("edges read the second time").isLessThan(MANY);
    }

    @Test
    void edgesThatARetentionHasForgottenKeepNoOtherHubOut() {
        startWithAHub(ROOM_FOR_THE_HUB);
        edgesReadToClear("A");
        long last = pay("A", "B").position();
        graph.save(new Event.Forgot(new Cutoff(last + 1, last, 0, 0, 0, 0, 0)));
        manyPay("OTHER");
        assertThat(judge(pay("A", "OTHER"))).isEmpty();

        stores.edgesRead = 0;
        assertThat(judge(pay("B", "OTHER"))).isEmpty();

        assertThat(stores.edgesRead).isZero();
    }

    private void startWithAHub(int sharedBytes) {
        var limits = new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 10, 1 << 30, 1_000, 10, sharedBytes);
        heap = new HeapAccount(sharedBytes);
        graph.stop(check);
        check = graph.start(new MuleCheck(
                graph.keys(),
                stores,
                stores,
                holdings,
                limits,
                Optional.empty(),
                Turns.UNCOUNTED,
                heap,
                () -> Formats.NEWEST,
                LongStream::empty));
        manyPay("BUSY");
        graph.settle();
    }

    private long edgesReadToClear(String payer) {
        stores.edgesRead = 0;
        assertThat(judge(pay(payer, "BUSY"))).isEmpty();
        return stores.edgesRead;
    }
}
