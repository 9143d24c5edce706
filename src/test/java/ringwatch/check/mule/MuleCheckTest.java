package ringwatch.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.check.OneProcessGraph;
import ringwatch.model.Event;
import ringwatch.model.Evidence;
import ringwatch.model.Flag;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Reason;
import ringwatch.model.Subject;
import ringwatch.model.Transfer;

class MuleCheckTest {
    private static final Limits LIMITS = new Limits(100, 10_000, 200, 20_000, 100, 64, 64, 0, 10, 2, 64, 10);
    private static final int CROWD = 5_000;

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, 8), 1);
    private MuleCheck check = startNode(LIMITS);
    private int transfers;

    @Test
    void aMuleIsAMuleEvenIfExempt() {
        flag("M", Flag.MULE);
        flag("M", Flag.EXEMPT_ACCOUNT);

        assertThat(judge(pay("A", "M"))).contains(new Evidence(Reason.MULE, names(), names("M"), List.of(), 0));
    }

    @Test
    void theTransferItselfIsAStep() {
        flag("M", Flag.MULE);
        var paid = pay("M", "P");

        assertThat(judge(paid))
                .contains(new Evidence(Reason.NEAR_MULE, names("T1"), names("P", "M"), List.of(), paid.position()));
    }

    @Test
    void twoStepsAreNearAndThreeAreNot() {
        flag("M", Flag.MULE);
        pay("X", "M");
        pay("X", "Y");
        pay("Z", "Y");

        assertThat(judge(pay("A", "Y")).map(Evidence::accounts)).contains(names("Y", "X", "M"));
        assertThat(judge(pay("A", "Z"))).isEmpty();
    }

    @Test
    void eitherStepMayBeASharedCustomer() {
        own("P", "Ann");
        own("X", "Ann");
        own("M", "Max");
        flag("M", Flag.MULE);
        own("Y", "Max");
        own("Q", "Quin");
        pay("Q", "Y");
        pay("X", "M");

        assertThat(judge(pay("A", "P")).map(Evidence::links)).contains(List.of("customer:Ann"));
        assertThat(judge(pay("B", "Q")).map(Evidence::links)).contains(List.of("customer:Max"));
    }

    @Test
    void exemptAccountsAndIdentifiersMakeNoSteps() {
        flag("M", Flag.MULE);
        flag("SHOP", Flag.EXEMPT_ACCOUNT);
        flag("address:HOSTEL", Flag.EXEMPT_IDENTIFIER);
        share("M", "address:HOSTEL");
        share("P", "address:HOSTEL");

        assertThat(judge(pay("M", "SHOP"))).isEmpty();
        assertThat(judge(pay("SHOP", "P"))).isEmpty();
    }

    @Test
    void aLateCheckSeesAMuleThatTheFilterHasShed() {
        flag("M", Flag.MULE);
        crowdPays("M");
        var early = pay("A", "M0");
        graph.settle();
        long withMule = check.filterSize();

        graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, true));
        for (int i = 0; i < 5; i++) {
            pay("A", "B");
            graph.settle();
        }

        assertThat(check.filterSize()).isLessThan(withMule / 100);
        assertThat(judge(pay("A", "M0"))).isEmpty();
        assertThat(judge(early).map(Evidence::accounts)).contains(names("M0", "M"));
    }

    @Test
    void aCheckMayBeginBeforeItsNodeHasSeenANotice() {
        flag("M", Flag.MULE);
        share("M", "phone:1");
        share("P", "phone:1");
        var paid = pay("A", "P");
        graph.settle();
        var starting = new MuleCheck(graph.keys(), graph.edges(), graph.facts(), LIMITS, Optional.empty());

        assertThat(graph.judge(starting, paid).map(Evidence::links)).contains(List.of("phone:1"));
        graph.start(starting);
        graph.settle();

        assertThat(starting.isWarm()).isTrue();
    }

    @Test
    void aPayeeFarFromMulesCostsOneQuestion() {
        flag("M", Flag.MULE);
        flag("SHOP", Flag.EXEMPT_ACCOUNT);
        pay("M", "SHOP");
        pay("P", "SHOP");
        share("P", "phone:1");
        share("Q", "phone:1");
        graph.settle();
        // The first filter is older than the exemption, and is replaced at the next notice.
        pay("Y", "Z");
        graph.settle();

        assertThat(questionsToJudge(pay("A", "P"), false)).isOne();
    }

    @Test
    void aBusyPayeeWithNoSketchIsReadOnceAndThenFollowsNewMules() {
        restart(new Limits(100, 10_000, 200, 0, 100, 64, 64, 0, 10, 2, 64, 10));
        crowdPays("BUSY");
        graph.settle();
        assertThat(questionsToJudge(pay("A", "BUSY"), false)).isGreaterThan(1);
        assertThat(questionsToJudge(pay("B", "BUSY"), false)).isOne();

        flag("M", Flag.MULE);
        pay("M", "BUSY77");
        graph.settle();

        assertThat(questionsToJudge(pay("C", "BUSY"), true)).isLessThanOrEqualTo(2);
    }

    @Test
    void checksDoNotWaitForAFlaggedHubToBeRead() {
        crowdPays("HUB");
        pay("X", "P");
        graph.settle();

        flag("HUB", Flag.MULE);
        assertThat(judge(pay("A", "P"))).isEmpty();
        assertThat(judge(pay("HUB0", "Q")).map(Evidence::accounts)).contains(names("Q", "HUB0", "HUB"));

        assertThat(graph.reads().rounds()).isLessThan(CROWD / LIMITS.pageEdges() / 2);
    }

    @Test
    void anIdentifierSharedByACrowdIsNotWalked() {
        crowdShares("device:KIOSK");
        assertThat(questionsToJudge(pay("A", "S1"), false)).isLessThanOrEqualTo(2);

        flag("M", Flag.MULE);
        pay("M", "S4321");
        graph.settle();

        assertThat(questionsToJudge(pay("B", "S1"), true)).isLessThanOrEqualTo(6);
    }

    @Test
    void aFlagTurnsAForeseenCrowdOnAndOffWithoutReadingIt() {
        crowdShares("device:KIOSK");
        pay("S7", "P");
        graph.settle();
        long reads = graph.background().questions();

        flag("S4321", Flag.MULE);
        assertThat(questionsToJudge(pay("A", "S1"), true)).isLessThan(20);
        assertThat(judge(pay("A", "P")).map(Evidence::accounts)).contains(names("P", "S7", "S4321"));
        graph.settle();
        assertThat(questionsToJudge(pay("B", "Q"), false)).isOne();

        graph.save(new Event.Flagged(Name.of("S4321"), Flag.MULE, true));
        assertThat(questionsToJudge(pay("B", "S1"), false)).isLessThanOrEqualTo(6);
        assertThat(questionsToJudge(pay("B", "P"), false)).isOne();
        assertThat(graph.background().questions() - reads).isLessThan(20);
    }

    @Test
    void aFormerHubMisleadsNobodyWhileItsFilterIsStillInUse() {
        crowdPays("HUB");
        pay("HUB7", "P");
        flag("HUB", Flag.MULE);
        graph.settle();

        graph.save(new Event.Flagged(Name.of("HUB"), Flag.MULE, true));

        assertThat(questionsToJudge(pay("A", "P"), false)).isOne();
        assertThat(questionsToJudge(pay("A", "HUB8"), false)).isLessThanOrEqualTo(3);
    }

    @Test
    void aCrowdIsSearchedToItsEndWhileAHubIsAMule() {
        crowdPays("HUB");
        flag("HUB", Flag.MULE);
        for (int i = 0; i < 1_000; i++) {
            share("S" + i, "device:KIOSK");
            own("T" + i, "Trust");
        }
        graph.settle();
        assertThat(judge(pay("A", "S1"))).isEmpty();
        assertThat(judge(pay("B", "T1"))).isEmpty();
        assertThat(questionsToJudge(pay("B", "S2"), false)).isLessThanOrEqualTo(3);

        pay("S999", "HUB");
        pay("T999", "HUB");

        assertThat(judge(pay("C", "S1")).map(Evidence::accounts)).contains(names("S1", "S999", "HUB"));
        assertThat(judge(pay("D", "T1")).map(Evidence::accounts)).contains(names("T1", "T999", "HUB"));
    }

    @Test
    void aHolderWhoPaidAHubBeforeItsFlagBringsTheOthersNear() {
        crowdPays("HUB");
        crowdShares("device:KIOSK");
        pay("S4999", "HUB");
        calmDown();

        flag("HUB", Flag.MULE);

        assertThat(judge(pay("A", "S1")).map(Evidence::accounts)).contains(names("S1", "S4999", "HUB"));
    }

    @Test
    void aFlagOnAForeseenHubWaitsForNoScan() {
        crowdPays("HUB");
        pay("HUB7", "P");
        calmDown();
        long bytes = graph.background().bytes();

        flag("HUB", Flag.MULE);

        assertThat(judge(pay("A", "P")).map(Evidence::accounts)).contains(names("P", "HUB7", "HUB"));
        assertThat(judge(pay("A", "Q"))).isEmpty();
        graph.settle();
        assertThat(graph.background().bytes() - bytes).isLessThan(200);
    }

    @Test
    void aSketchFollowsItsHubAndIsReadAgainOnceThatHasGrown() {
        for (int i = 0; i < CROWD; i++) {
            pay("HUB" + i, "HUB");
            graph.settle();
        }
        pay("HUB" + (CROWD - 1), "P");
        for (int i = 0; i < 90; i++) {
            pay("STRANGER" + i, "Q");
        }
        flag("HUB", Flag.MULE);
        graph.settle();

        assertThat(questionsToJudge(pay("A", "Q"), false)).isOne();
        assertThat(judge(pay("A", "P"))).isPresent();
    }

    @Test
    void aHubThatFindsNoRoomIsReadWhenItIsFlagged() {
        for (int i = 0; i <= LIMITS.foreseenEdges(); i++) {
            pay("HUB" + i, "HUB");
        }
        pay("HUB7", "P");
        calmDown();
        assertThat(graph.background().bytes()).isLessThan(1_000);

        flag("HUB", Flag.MULE);

        assertThat(judge(pay("A", "P")).map(Evidence::accounts)).contains(names("P", "HUB7", "HUB"));
    }

    @Test
    void aNodeWithNoFilesFindsTheCrowdsOnTheShards() {
        crowdPays("HUB");
        crowdShares("device:KIOSK");
        restart(LIMITS);
        graph.settle();
        long bytes = graph.background().bytes();

        flag("S4321", Flag.MULE);
        flag("HUB", Flag.MULE);

        assertThat(questionsToJudge(pay("A", "S1"), true)).isLessThan(20);
        assertThat(questionsToJudge(pay("A", "HUB1"), true)).isLessThan(20);
        graph.settle();
        assertThat(graph.background().bytes() - bytes).isLessThan(1_000);
    }

    @Test
    void aForeseenPayeeFarFromMulesIsNotRead() {
        flag("M", Flag.MULE);
        pay("X", "M");
        crowdPays("BUSY");
        calmDown();

        assertThat(questionsToJudge(pay("A", "BUSY"), false)).isOne();
    }

    @Test
    void aForeseenPayeeIsClearedOfACrowdInAFewRounds() {
        crowdPays("BUSY");
        crowdShares("device:KIOSK");
        flag("S1", Flag.MULE);
        graph.settle();

        assertThat(questionsToJudge(pay("A", "BUSY"), false)).isLessThan(CROWD / LIMITS.pageEdges() / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneScanFindsAForeseenPayeesOldestEdgeToANewNeighbour(boolean muleIsHub) {
        crowdPays("BUSY");
        if (muleIsHub) {
            crowdPays("M");
        }
        pay("BUSY0", "M");
        calmDown();
        assertThat(judge(pay("A", "BUSY"))).isEmpty();
        flag("M", Flag.MULE);
        graph.settle();

        assertThat(questionsToJudge(pay("B", "BUSY"), true)).isLessThanOrEqualTo(7);
    }

    @ParameterizedTest
    @EnumSource(names = {"SLICE", "SCAN"})
    void aReadUnderWhichTheShardLeftIsNotKeptForItsReturn(LeavingShard.Read read) {
        var shard = new LeavingShard(graph.edges(), graph.keys().key(Name.of("BUSY")));
        graph.stop(check);
        check = graph.start(new MuleCheck(graph.keys(), shard, graph.facts(), LIMITS, Optional.empty()));
        crowdPays("BUSY");
        pay("BUSY0", "M");
        flag("M", Flag.MULE);
        calmDown();
        shard.dropUnderNext(read);
        // A real node would throw these answers away.
        var _ = judge(pay("A", "BUSY"));
        assertThat(shard.isDropped()).isTrue();

        shard.rebuild();

        assertThat(judge(pay("B", "BUSY"))).map(Evidence::accounts).contains(names("BUSY", "BUSY0", "M"));
    }

    private void restart(Limits limits) {
        graph.stop(check);
        check = startNode(limits);
    }

    private MuleCheck startNode(Limits limits) {
        return graph.start(new MuleCheck(graph.keys(), graph.edges(), graph.facts(), limits, Optional.empty()));
    }

    /** Nothing is read ahead until a notice is small. */
    private void calmDown() {
        graph.settle();
        pay("Y", "Z");
        graph.settle();
    }

    private long questionsToJudge(Subject subject, boolean near) {
        long before = graph.reads().questions();
        assertThat(judge(subject).isPresent()).isEqualTo(near);
        return graph.reads().questions() - before;
    }

    private Optional<Evidence> judge(Subject subject) {
        return graph.judge(check, subject);
    }

    private void crowdShares(String identifier) {
        for (int i = 0; i < CROWD; i++) {
            share("S" + i, identifier);
        }
        calmDown();
    }

    private void crowdPays(String account) {
        for (int i = 0; i < CROWD; i++) {
            pay(account + i, account);
        }
    }

    private Subject pay(String payer, String payee) {
        transfers++;
        var transfer =
                new Transfer(Name.of("T" + transfers), Name.of(payer), Name.of(payee), 100, transfers, false, null);
        return graph.subjectOf(graph.save(new Event.Live(transfer)));
    }

    private void own(String account, String customer) {
        graph.save(new Event.Account(Name.of(account), Name.of(customer), null, null));
    }

    private void share(String account, String identifier) {
        own(account, "owner of " + account);
        graph.save(new Event.Identifier(Name.of("owner of " + account), Name.of(identifier), false));
    }

    private void flag(String subject, Flag flag) {
        graph.save(new Event.Flagged(Name.of(subject), flag, false));
    }

    private static List<Name> names(String... texts) {
        return List.of(texts).stream().map(Name::of).toList();
    }
}
