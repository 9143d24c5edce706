package ringwatch.cluster.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.micros;
import static ringwatch.base.loop.Nanos.millis;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.ManualLoop;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Wires;

/** A node of a large cluster, whose messages are 2 ms apart at least, and wait up to 6 for a report. */
class UplinkTest {
    private final ManualLoop loop = new ManualLoop();
    private final Detours detours =
            new Detours(loop, new Wires(loop).meshOf(7), Ledgers.ofNodes(38), new Leadership(7));
    private final Uplink uplink = new Uplink(loop, detours, millis(2), millis(6));
    private final List<Long> leftMillis = new ArrayList<>();

    UplinkTest() {
        uplink.addSource(() -> leftMillis.add(loop.nowNanos() / millis(1)));
    }

    @Test
    void offersLeaveWithTheReportOfEachEntry() {
        uplink.wake();
        loop.every(micros(300), uplink::wake);
        loop.every(millis(4), uplink::wakeForReport);

        loop.runFor(millis(21));

        assertThat(leftMillis).containsExactly(0L, 4L, 8L, 12L, 16L, 20L);
    }

    @Test
    void withNoReportOffersWaitNoLongerThanThePatience() {
        uplink.wake();
        loop.every(micros(700), uplink::wake);

        loop.runFor(millis(20));

        assertThat(leftMillis).containsExactly(0L, 6L, 12L, 18L);
    }

    @Test
    void anOfferInHasteLeavesAtOnceButSeldom() {
        uplink.wake();
        loop.runFor(millis(1));
        uplink.wakeInHaste();
        loop.every(micros(700), uplink::wakeInHaste);

        loop.runFor(millis(20));

        assertThat(leftMillis).containsExactly(0L, 1L, 7L, 13L, 16L);
    }

    @Test
    void aWriterThatCatchesUpSendsNoMoreThanTheGapAllows() {
        uplink.wake();
        loop.every(micros(100), uplink::wakeForReport);

        loop.runFor(millis(9));

        assertThat(leftMillis).containsExactly(0L, 2L, 4L, 6L, 8L);
    }
}
