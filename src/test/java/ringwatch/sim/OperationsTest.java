package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Operation;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;
import ringwatch.base.model.SignedChange;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer.Fate;

/** What an operator does beside the log reaches the feed of changes, once. */
class OperationsTest {
    @Test
    void aRotationAndALossAreListedOnceTheLogIsBack() {
        assertThat(authorsAfterAnOutage(false)).containsExactlyInAnyOrder("admin", "ada");
    }

    @Test
    void soTheyAreIfAllNodesRestartBeforeThat() {
        assertThat(authorsAfterAnOutage(true)).containsExactlyInAnyOrder("admin", "ada");
    }

    private static List<String> authorsAfterAnOutage(boolean allRestart) {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        cluster.hosts.subList(2, 5).forEach(cluster.faults::kill);
        for (var host : cluster.hosts.subList(0, 2)) {
            cluster.runFor(ofSeconds(3));
            host.rotateAdminToken("rotated");
            host.call(
                    node -> {
                        node.controls().noteLoss(new Operation.Loss(4, node.nowMicros()), ada.tokenHash());
                        return completedFuture(true);
                    },
                    _ -> {});
        }
        cluster.runFor(ofSeconds(3));

        if (allRestart) {
            cluster.hosts.subList(0, 2).forEach(cluster.faults::kill);
        }
        cluster.faults.healAll();
        cluster.runFor(ofSeconds(20));

        return operationsIn(staff).stream()
                .map(change -> change.signature().who())
                .toList();
    }

    /** The command of 0.2.0 writes no time. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 4_000_000_000_000_000L})
    void aRotationEndsJustTheOldTokensRequestsWhateverTimeItsCommandWrote(long writtenMicros) {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));

        var requests = Stream.of("old", "new")
                .map(hash -> {
                    cluster.hosts.forEach(host -> host.rotateAdminToken(hash, writtenMicros));
                    cluster.runFor(ofSeconds(1));
                    var asked = staff.save(
                            new Grant(hash, Signature.FOLDER, Grant.Role.ADMIN),
                            new Event.TokenGranted(new Grant("by " + hash, "cy", Grant.Role.ANALYST)));
                    cluster.runFor(ofSeconds(1));
                    return ((Receipt.Requested) asked).requests().getFirst();
                })
                .toList();

        assertThat(staff.answer(ada, requests.getFirst(), true)).isInstanceOf(Fate.Refused.class);
        assertThat(staff.answer(ada, requests.getLast(), true)).isInstanceOf(Fate.Counted.class);
    }

    /** The overview admits whom the node last knew. */
    @Test
    @KnownBug(
            value = "A token that is revoked while a node is cut off can still ask that node which nodes are not ready",
            failsWith = "the revoked grant")
    void aNodeThatIsCutOffHonoursNoRevokedToken() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        var ana = staff.hire("ana", Grant.Role.ANALYST);
        cluster.runFor(ofSeconds(1));
        var lone = cluster.followers().getFirst();
        cluster.faults.cutOff(
                List.of(lone),
                cluster.hosts.stream().filter(host -> host.id != lone.id).toList(),
                Faults.Way.BOTH);
        staff.save(null, new Event.TokenRevoked(ana.tokenHash()));
        cluster.runFor(ofSeconds(5));

        Optional<Grant> known = staff.await(then -> lone.call(
                node -> completedFuture(node.lastKnownGrant(ana.tokenHash())),
                answer -> then.accept(answer.orElseThrow())));

        assertThat(known).as("the revoked grant").isEmpty();
    }

    private static List<SignedChange> operationsIn(Staff staff) {
        return staff.changes().stream()
                .filter(change -> change.event() instanceof Event.Operated)
                .toList();
    }
}
