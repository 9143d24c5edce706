package ringwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Archives.Archive;

class ForgettingTest {
    private static final Archive DEAD = new Archive("dead", 1, 20, 0, 21);
    private static final Archive BEHIND = new Archive("behind", 1, 30, 0, 90);

    @Test
    void anArchiveThatSendsNotesStaysThoughItGetsNoFurther() throws InterruptedException {
        var later = state(DEAD, new Archive("behind", 1, 30, 0, 95));

        assertThat(Forgetting.givenUp(state(DEAD, BEHIND), () -> later, Duration.ZERO))
                .containsExactly(DEAD);
    }

    @Test
    void amongSeveralSilentArchivesTheOperatorHasToChoose() {
        var state = state(DEAD, BEHIND);

        assertThatThrownBy(() -> Forgetting.givenUp(state, () -> state, Duration.ZERO))
                .hasMessageContainingAll("Nothing was changed", "dead (", "behind (");
    }

    private static Archives.State state(Archive... archives) {
        return new Archives.State(
                List.of(archives), new Archives.Moment(100, 0), null, null, 0, 10, 0, List.of(), List.of(), null);
    }
}
