package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log can be more advanced than a member's and yet lack an entry that the member knows to be committed (figure 8 of the Raft
 * paper). Here a writes "saved", d leads a term and writes to itself alone, and a leads again and commits on a, b and e.
 */
class StaleLogTest extends OnMembers {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberKeepsAnEntryThatItWasToldIsCommitted(boolean diskIsSlow) throws IOException {
        var end = end(c);
        var saved = new Place(end.term(), end.index() + 1);
        long lost = end.term() + 10;
        long won = lost + 1;
        members.photograph(e);
        members.drop(List.of(c, d, e), Members.FIVE);
        members.stop(List.of(a, b));
        var disk = new CompletableFuture<Void>();

        try (var toC = members.script(a, c);
                var toD = members.script(a, d);
                var toE = members.script(a, e);
                var candidate = members.script(b, c)) {
            assertThat(toD.append(lost, end, lost, "never saved").join()).isInstanceOf(Message.Holds.class);
            assertThat(toE.append(won, end, saved.term(), "saved").join()).isInstanceOf(Message.Holds.class);
            assertThat(toE.append(won, saved).join()).isTrue();
            members.stop(e);
            members.rollBack(e);
            members.start(e);

            if (diskIsSlow) {
                members.beforeEachSync(c, disk::join);
            }
            var _ = toC.append(won, end, saved.term(), "saved");
            toC.commit(won, saved);
            assertThat(candidate.winsVote(won + 1, new Place(won, saved.index() + 1)))
                    .isTrue();
            members.heal();
            members.watch(() -> assertThat(members.texts(c)).doesNotContain("never saved"));
        } finally {
            disk.complete(null);
        }

        members.await("c reads on", () -> members.texts(c).size() > 1);
        assertThat(members.texts(c)).containsExactly("first", "saved");
    }
}
