package ringwatch.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Member;
import ringwatch.tools.cli.LocalCluster;

class MishapsIT {
    @Test
    void theyCauseTimeoutsAndRefusalsAndTheStageGoesOnUnderItsNewLeader(@TempDir Path scratch) throws Exception {
        try (var ports = new LocalCluster(scratch, 5)) {
            var real = new Member(0, "127.0.0.1", ports.basePort(), true);

            var tally = new Rehearsal(real, Optional.empty(), scratch.resolve("stage")).perform((stage, traffic) -> {
                traffic.awaitAnswers();
                new Mishaps(stage, traffic, () -> true).playAll(Mishaps.SHORT_NANOS);
                traffic.awaitAnswers();
                assertThat(stage.log.of(1).state().leader()).isEqualTo(1);

                int before = traffic.roundsDecided();
                for (int i = 0; i < 2000 && traffic.roundsDecided() == before; i++) {
                    traffic.sendRound();
                }
                assertThat(traffic.roundsDecided()).isGreaterThan(before);
            });

            assertThat(tally.timeouts()).isPositive();
            assertThat(tally.refusals()).isPositive();
        }
    }
}
