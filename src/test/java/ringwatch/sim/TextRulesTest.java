package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.query.Read;

class TextRulesTest {
    private final SimulatedCluster cluster = SimulatedCluster.inFormat(5, 1);
    private final Staff staff = new Staff(cluster);
    private final Grant ada = staff.hire("ada \"\\", Grant.Role.ADMIN);

    @Test
    void anUpgradeUnderSecondApprovalsListsTheAdminsThatThereAreAndNoLaterOne() {
        staff.hire("north", Grant.Role.BANK);
        staff.hire("hub", Grant.Role.ADMIN);
        askForTwoNames();

        finishUpgrade();
        staff.hire("eve", Grant.Role.ADMIN);

        assertThat(inForce(cluster, TextRule.SUBMITTERS)).contains("[\"ada \\\"\\\\\",\"hub\"]");
    }

    @Test
    void soDoesTheRestoreOfSuchABackup() {
        askForTwoNames();

        var restored = restored();
        new Staff(restored).save(null, new Event.TokenEnabled(ada.tokenHash()));
        restored.ask(node -> node.controls().raiseFormat());
        restored.runFor(ofSeconds(1));

        assertThat(inForce(restored, TextRule.SUBMITTERS).orElseThrow()).contains("ada");
    }

    @Test
    void inFormat7ThatListCountsOnlyOnceTwoNamesHaveSetIt() {
        askForTwoNames();
        finishUpgrade();
        assertThat(submittersCount()).isFalse();

        var same = new TextRule(
                TextRule.SUBMITTERS, inForce(cluster, TextRule.SUBMITTERS).orElseThrow());
        staff.save(ada, new Event.RulesChanged(Rules.DEFAULT.with(List.of(same)), List.of()));
        assertThat(submittersCount()).isFalse();
        staff.answer(staff.hire("eve", Grant.Role.ADMIN), staff.waiting().getFirst(), true);

        assertThat(submittersCount()).isTrue();
    }

    @Test
    void withoutThemItListsNobody() {
        finishUpgrade();
        askForTwoNames();

        assertThat(inForce(cluster, TextRule.SUBMITTERS)).isEmpty();
    }

    @Test
    void onlyTheFirstNamesOfTheFolderNeedNoSecondApproval() {
        askForTwoNames();
        finishUpgrade();

        assertThat(staff.save(null, names("{\"a\":null}", false))).isInstanceOf(Receipt.Requested.class);
        assertThat(staff.save(ada, names("{\"b\":null}", true))).isInstanceOf(Receipt.Stored.class);
        assertThat(staff.save(ada, names("{\"c\":null}", true))).isInstanceOf(Receipt.Requested.class);

        assertThat(inForce(cluster, TextRule.FIELD_NAMES)).contains("{\"b\":null}");
    }

    @Test
    void theyOutlastOtherChangesAndARestore() {
        finishUpgrade();
        staff.save(ada, names("{\"memo\":null}", false));
        staff.save(ada, Staff.rule(Rules.Field.BUSY_LIMIT, 3));

        assertThat(inForce(restored(), TextRule.FIELD_NAMES)).contains("{\"memo\":null}");
    }

    private boolean submittersCount() {
        return staff.<Boolean>read(node -> node.results()
                .policy()
                .thenApply(_ -> new Read.Found<>(node.casework().submittersCount())));
    }

    private void askForTwoNames() {
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
    }

    private void finishUpgrade() {
        cluster.ask(node -> node.controls().raiseFormat());
        cluster.runFor(ofSeconds(1));
    }

    private SimulatedCluster restored() {
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);
        return SimulatedCluster.restoredFrom(backup, 2);
    }

    private static Event names(String json, boolean fromFile) {
        var rule = new TextRule(TextRule.FIELD_NAMES, json, 0, fromFile);
        return new Event.RulesChanged(Rules.DEFAULT.with(List.of(rule)), List.of());
    }

    private static Optional<String> inForce(SimulatedCluster cluster, String name) {
        Policy policy = new Staff(cluster).read(node -> node.results().policy());
        return policy.rules().text(name).map(TextRule::json);
    }
}
