package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BallotTest {
    @Test
    void aCandidateGetsTheVoteOrTheFailure() throws IOException {
        assertThat(Ballot.await(CompletableFuture.completedFuture("yes"), () -> true))
                .isEqualTo("yes");

        var refused = CompletableFuture.failedFuture(new IOException("refused"));
        assertThatIOException()
                .isThrownBy(() -> Ballot.await(refused, () -> true))
                .withMessageContaining("refused");
    }

    @Test
    void aCandidateThatGivesWayStopsWaitingForAMemberThatIsDown() {
        var stands = new AtomicBoolean(true);
        var neverAnswered = new CompletableFuture<String>();

        assertThatIOException()
                .isThrownBy(() -> Ballot.await(neverAnswered, () -> stands.getAndSet(false)))
                .withMessage("The election is over");
    }
}
