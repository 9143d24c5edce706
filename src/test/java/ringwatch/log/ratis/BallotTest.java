package ringwatch.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BallotTest {
    @Test
    void aCandidateGetsTheVoteOrTheFailure() throws IOException {
        assertThat(Ballot.await(() -> "yes", () -> true)).isEqualTo("yes");

        Callable<String> refused = () -> {
            throw new IOException("refused");
        };
        assertThatIOException()
                .isThrownBy(() -> Ballot.await(refused, () -> true))
                .withMessageContaining("refused");
    }

    @Test
    void aCandidateThatGivesWayStopsWaitingForAMemberThatIsDown() {
        var stands = new AtomicBoolean(true);
        Callable<String> neverAnswered = () -> {
            stands.set(false);
            return new CompletableFuture<String>().get();
        };

        assertThatIOException()
                .isThrownBy(() -> Ballot.await(neverAnswered, stands::get))
                .withMessage("The election is over");
    }
}
