package ringwatch.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.seconds;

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
        warming.onProgress(new Progress(1, 500, 0), seconds(19));
        warming.onProgress(new Progress(9, 500, 0), seconds(20));

        assertThat(encore.goesOn(seconds(20))).isTrue();
        assertThat(warming.isWarm()).isTrue();
        assertThat(encore.goesOn(seconds(109))).isTrue();
        assertThat(encore.goesOn(seconds(110))).isFalse();
        encore.letBeReady();
        assertThat(wasWarmAtLastTask).containsExactly(false);
    }

    @Test
    void theFirstRealTransferEndsIt() {
        warming.onProgress(new Progress(1, 0, 0), seconds(1));
        assertThat(encore.goesOn(seconds(20))).isTrue();

        warming.onProgress(new Progress(2, 1, 0), seconds(30));

        assertThat(encore.goesOn(seconds(30))).isFalse();
    }

    @Test
    void aNodeThatJoinsABusyClusterIsReadyOnlyOnceItHasClearedUp() {
        warming.onProgress(new Progress(1, 500, 0), seconds(19));
        warming.onProgress(new Progress(2, 900, 0), seconds(20));

        assertThat(encore.goesOn(seconds(20))).isFalse();
        assertThat(warming.isWarm()).isFalse();
        encore.letBeReady();
        assertThat(warming.isWarm()).isTrue();
    }
}
