package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only c runs. It has synced an entry, and no leader tells it of a commit. */
class HoldersTest extends OnMembers {
    private final Map<Integer, Long> incarnations = new HashMap<>();
    private Place entry;

    @BeforeEach
    void leaveOneMemberWithAnEntry() {
        var agreed = end(c);
        for (int node : List.of(a, b, d)) {
            members.await(
                    "c knows which start of the other runs",
                    () -> members.log(c).knows(members.log(node)));
            var context = (Context) Fields.get(members.log(node), "context");
            incarnations.put(node, context.incarnations().present());
        }
        members.stop(List.of(a, b, d, e));
        entry = new Place(agreed.term() + 100, agreed.index() + 1);
        try (var leader = members.script(a, c)) {
            assertThat(leader.append(entry.term(), agreed).join()).isTrue();
        }
    }

    @Test
    void aFollowerFindsAnEntryCommittedOnceAMajorityHasSyncedIt() {
        assertThat(commitsAfterTheWordOf(a, entry)).isFalse();
        assertThat(commitsAfterTheWordOf(a, entry)).isFalse();
        assertThat(commitsAfterTheWordOf(b, entry)).isTrue();
    }

    @Test
    void aShorterLogOrAnotherTermsDoesNotCount() {
        assertThat(commitsAfterTheWordOf(b, new Place(entry.term(), entry.index() - 1)))
                .isFalse();
        assertThat(commitsAfterTheWordOf(d, new Place(entry.term() + 1, entry.index())))
                .isFalse();
        assertThat(commitsAfterTheWordOf(a, entry)).isFalse();
    }

    @Test
    void whatAMemberSaidBeforeItStartedAgainDoesNotCount() {
        assertThat(commitsAfterTheWordOf(b, entry)).isFalse();
        try (var restarted = members.script(b, c)) {
            restarted.seats();
        }

        assertThat(commitsAfterTheWordOf(a, entry)).isFalse();
        assertThat(commitsAfterTheWordOf(b, entry)).as("held up on its way").isFalse();
        assertThat(commitsAfterTheWordOf(d, entry)).isTrue();
    }

    private boolean commitsAfterTheWordOf(int node, Place through) {
        try (var member = members.script(node, c)) {
            member.tellSynced(through, incarnations.get(node));
        }
        return members.log(c).committed() >= entry.index();
    }
}
