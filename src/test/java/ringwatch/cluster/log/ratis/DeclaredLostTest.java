package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;
import static ringwatch.cluster.log.ratis.Members.SPARE;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A guard keeps an operator's word no longer than it is true. */
class DeclaredLostTest extends OnMembers {
    @Test
    void aMemberThatStillWaitsForgetsTheWordOnANodeThatAnswers() {
        members.stop(FIVE);
        members.start(List.of(c, d, e));
        members.log(c).declareLost(a);
        members.await(
                "c waits only for b", () -> members.log(c).state().waitingFor().equals(List.of(b)));

        members.start(a);
        members.await("a has asked", () -> members.log(a).state().waitingFor().equals(List.of(b)));
        members.stop(a);
        members.start(b);

        members.await("b waits for a", () -> members.log(b).state().waitingFor().equals(List.of(a)));
        members.await("so does c", () -> members.log(c).state().waitingFor().equals(List.of(a)));
    }

    @Test
    void aSpareDoesNotKeepTheWordForTheDayThatItGetsASeat() {
        members.start(SPARE);
        members.log(SPARE).declareLost(a);
        members.drop(List.of(SPARE), List.of(a));
        members.await("another leads", () -> members.handOver() != a);
        members.watch(() -> assertThat(members.log(SPARE).state().seated()).isFalse());

        members.stop(FIVE);
        members.drop(FIVE, FIVE);
        members.start(List.of(b, c, d, e));
        members.seat(List.of(SPARE), List.of(a, b, c, d, SPARE));

        members.await(
                "it waits for a", () -> members.log(SPARE).state().waitingFor().equals(List.of(a)));
    }
}
