package ringwatch.cluster.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.mesh.Leadership.Leader;

class LeadershipTest {
    private static final int SELF = 3;

    private final Leadership leadership = new Leadership(SELF);

    @Test
    void theLeadersOwnClaimCorrectsAnOldLeaderThatWasNamedUnderTheNewTerm() {
        leadership.hear(SELF, 10, 2);

        leadership.hear(1, 10, 1);
        leadership.hear(4, 10, 2);

        assertThat(leadership.current()).isEqualTo(new Leader(10, 1, true));
    }

    @Test
    void aDeposedLeaderIsNotToldThatItLeadsTheNewTerm() {
        leadership.hear(SELF, 9, SELF);

        leadership.hear(4, 10, SELF);

        assertThat(leadership.current()).isEqualTo(new Leader(9, SELF, true));
    }

    @Test
    void theClaimThatFollowsHearsayIsNewsOnce() {
        var told = new ArrayList<Leader>();
        leadership.onChange(() -> told.add(leadership.current()));

        leadership.hear(4, 10, 1);
        leadership.hear(1, 10, 1);
        leadership.hear(1, 10, 1);

        assertThat(told).containsExactly(new Leader(10, 1, false), new Leader(10, 1, true));
    }

    @Test
    void aClaimFromAnEarlierTermIsIgnored() {
        leadership.hear(4, 10, 1);

        leadership.hear(2, 9, 2);

        assertThat(leadership.current()).isEqualTo(new Leader(10, 1, false));
    }
}
