package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.micros;
import static ringwatch.base.loop.Nanos.millis;

import org.junit.jupiter.api.Test;
import ringwatch.node.machine.Turns.Haste;

class TurnsTest {
    private static final int MANY_LINKS = 10;

    private final Turns turns = new Turns(0);

    @Test
    void aLinkRestsLongerWhileTheOtherEndHasNotHadItsTurn() {
        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, 0, MANY_LINKS)).isTrue();
        turns.onSent(0);

        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, millis(8), MANY_LINKS)).isFalse();
        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, millis(12), MANY_LINKS)).isTrue();

        turns.onHeard();

        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, millis(4), MANY_LINKS)).isFalse();
        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, millis(8), MANY_LINKS)).isTrue();
    }

    @Test
    void fewLinksRestATickLess() {
        turns.onSent(0);
        turns.onHeard();

        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, millis(4), 5)).isFalse();
        assertThat(turns.isDue(Haste.NEXT_PACKET, 0, millis(4), 4)).isTrue();
    }

    @Test
    void urgentFramesTakeNoMorePacketsHoweverManyThereAre() {
        assertThat(packetsInASecondOfUrgentFrames(millis(5))).isEqualTo(200);
        assertThat(packetsInASecondOfUrgentFrames(millis(1))).isBetween(330, 345);
        assertThat(packetsInASecondOfUrgentFrames(micros(10))).isBetween(330, 345);
    }

    @Test
    void aFloodOfPacketsIsSoonForgiven() {
        for (int i = 0; i < 10_000; i++) {
            turns.onSent(0);
        }

        assertThat(turns.hasCredit(0)).isFalse();
        assertThat(turns.hasCredit(millis(8))).isTrue();
    }

    private static int packetsInASecondOfUrgentFrames(long gapNanos) {
        var link = new Turns(0);
        int packets = 0;
        boolean waits = false;
        for (long now = 0; now < millis(1000); now += micros(10)) {
            boolean comes = now % gapNanos == 0;
            waits |= comes;
            boolean isTick = now % Ticker.TICK_NANOS == 0;
            if ((comes && link.hasCredit(now)) || (waits && isTick && link.isDue(Haste.URGENT, now, now, MANY_LINKS))) {
                link.onSent(now);
                packets++;
                waits = false;
            }
        }
        return packets;
    }
}
