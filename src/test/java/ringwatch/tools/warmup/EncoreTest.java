package ringwatch.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.seconds;
import static ringwatch.tools.warmup.Encore.Cue.END;
import static ringwatch.tools.warmup.Encore.Cue.PLAY;
import static ringwatch.tools.warmup.Encore.Cue.WAIT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.node.Progress;
import ringwatch.node.machine.Warming;

class EncoreTest {
    private final Warming warming = new Warming(0);
    private final List<Boolean> wasWarmAtLastTask = new ArrayList<>();
    private final Encore encore = new Encore(warming, true, () -> wasWarmAtLastTask.add(warming.isWarm()));

    @Test
    void anIdleNodeIsReadyAtOnceAndRehearsesForAWhile() {
        warming.onProgress(new Progress(1, 600, 500, 0, false), seconds(19));
        warming.onProgress(new Progress(9, 600, 500, 0, false), seconds(20));

        assertThat(encore.cue(seconds(20))).isEqualTo(PLAY);
        assertThat(warming.isWarm()).isTrue();
        assertThat(encore.cue(seconds(109))).isEqualTo(PLAY);
        assertThat(encore.cue(seconds(110))).isEqualTo(END);
        encore.letBeReady();
        assertThat(wasWarmAtLastTask).containsExactly(false);
    }

    @Test
    void theFirstRealTransferEndsItForGood() {
        warming.onProgress(new Progress(1, 0, 0, 0, false), seconds(1));
        assertThat(encore.cue(seconds(20))).isEqualTo(PLAY);

        warming.onProgress(new Progress(2, 1, 1, 0, false), seconds(30));

        assertThat(encore.cue(seconds(30))).isEqualTo(END);
        assertThat(encore.cue(seconds(60))).isEqualTo(END);
    }

    @Test
    void itWaitsForAnImportAndItsMergesAndThenHasTheRestOfItsTime() {
        warming.onProgress(new Progress(1, 0, 0, 0, false), seconds(1));
        assertThat(encore.cue(seconds(20))).isEqualTo(PLAY);

        warming.onProgress(new Progress(2, 1000, 0, 0, false), seconds(30));
        assertThat(encore.cue(seconds(30))).isEqualTo(WAIT);
        warming.onProgress(new Progress(3, 1000, 0, 0, true), seconds(500));
        assertThat(encore.cue(seconds(501))).isEqualTo(WAIT);

        assertThat(encore.cue(seconds(510))).isEqualTo(PLAY);
        assertThat(encore.cue(seconds(589))).isEqualTo(PLAY);
        assertThat(encore.cue(seconds(590))).isEqualTo(END);
    }

    @Test
    void aNodeThatJoinsABusyClusterIsReadyOnlyOnceItHasClearedUp() {
        warming.onProgress(new Progress(1, 500, 500, 0, false), seconds(19));
        warming.onProgress(new Progress(2, 900, 900, 0, false), seconds(20));

        assertThat(encore.cue(seconds(20))).isEqualTo(END);
        assertThat(warming.isWarm()).isFalse();
        encore.letBeReady();
        assertThat(warming.isWarm()).isTrue();
    }
}
