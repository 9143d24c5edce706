package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer.Fate;

/** A request of format 4 does not say which token of the cluster's folder made it, and a rotation by 0.2.0 leaves no trace. */
class FolderRequestsTest {
    private static final Event HIRING = new Event.TokenGranted(new Grant("1", "cy", Grant.Role.ANALYST));

    private final SimulatedCluster cluster = SimulatedCluster.inFormat(4, 1);
    private final Staff staff = new Staff(cluster);
    private final Grant ada = staff.hire("ada", Grant.Role.ADMIN);
    private final Grant ben = staff.hire("ben", Grant.Role.ADMIN);
    private final ApprovalRequest ofFolder;

    FolderRequestsTest() {
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        ofFolder = ask(null);
    }

    @Test
    void theUpgradeEndsItAndNoOther() {
        var his = ask(ben);

        cluster.ask(node -> node.controls().raiseFormat());
        cluster.runFor(ofSeconds(1));

        assertThat(staff.waiting()).containsExactly(his);
        assertThat(staff.answer(ada, ask(null), true)).isInstanceOf(Fate.Counted.class);
    }

    @Test
    void aRestoreDoesNotPutItDownToTheTokenThatTookTheBackup() {
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        var restored = new Staff(SimulatedCluster.restoredFrom(backup, 2));
        restored.save(
                null,
                new Event.TokenEnabled(ada.tokenHash()),
                new Event.TokenEnabled(cluster.leader().config.adminTokenHash()));

        assertThat(restored.answer(ada, ofFolder, true)).isInstanceOf(Fate.Refused.class);
    }

    private ApprovalRequest ask(Grant by) {
        return ((Receipt.Requested) staff.save(by, HIRING)).requests().getFirst();
    }
}
