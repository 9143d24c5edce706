package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.CountedStores;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.Edges;
import ringwatch.store.MemoryDisk;

class MuleCheckTest {
    private static final Thresholds LIMITS = new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 10, 1 << 30, 2, 10);
    private static final int MANY = 5_000;

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, 8), 1);
    private Supplier<Object> holdings = () -> graph;
    private MuleCheck check = graph.start(newCheck(graph.edges()));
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
        manyPay("M");
        var early = pay("A", "M0");
        graph.settle();
        long withMule = check.filterBytes();

        graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, true));
        for (int i = 0; i < 5; i++) {
            pay("A", "B");
            graph.settle();
        }

        assertThat(check.filterBytes()).isLessThan(withMule / 20);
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
        var starting = newCheck(graph.edges());
        var verdicts = new ArrayList<Optional<Evidence>>();

        starting.judge(paid, graph.reads(), verdicts::add);
        graph.reads().runRound();
        graph.start(starting);
        graph.settle();
        IntStream.range(0, 5).forEach(_ -> graph.reads().runRound());

        assertThat(verdicts.getFirst().map(Evidence::links)).contains(List.of("phone:1"));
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

        assertThat(questionsToJudge(pay("A", "P"), false)).isOne();
    }

    @Test
    void manyTransfersWithOneWhoOnceHadAMulesCustomerAreRefutedTogether() {
        own("SUPPLIER", "c1");
        own("SUPPLIER", "c2");
        own("M", "c1");
        pay("FRIEND", "SHOP");
        IntStream.range(0, MANY).forEach(_ -> pay("SHOP", "SUPPLIER"));
        flag("M", Flag.MULE);
        graph.settle();
        judge(pay("A", "SHOP"));

        assertThat(questionsToJudge(pay("B", "SHOP"), false)).isLessThan(10);

        own("FRIEND", "c1");
        graph.settle();
        assertThat(judge(pay("C", "SHOP"))).isPresent();
    }

    @Test
    void aHubIsReadOnceAndThenFollowsNewMules() {
        manyPay("BUSY");
        graph.settle();
        assertThat(questionsToJudge(pay("A", "BUSY"), false)).isGreaterThan(1);
        assertThat(questionsToJudge(pay("B", "BUSY"), false)).isOne();

        flag("M", Flag.MULE);
        pay("M", "BUSY77");
        graph.settle();

        assertThat(questionsToJudge(pay("C", "BUSY"), true)).isLessThanOrEqualTo(2);
    }

    @Test
    void aHubThatIsTooLargeToReadInTimeIsReadInTheSlowLane() {
        manyPay("BUSY");
        graph.settle();
        long before = graph.reads().quickQuestions();

        assertThat(judge(pay("A", "BUSY"))).isEmpty();

        assertThat(graph.reads().quickQuestions() - before).isOne();
    }

    @Test
    void aHubWithManyWaysToAMuleIsReadOnlyAsFarAsTheFirst() {
        var stores = new CountedStores(graph.edges(), graph.facts());
        graph.stop(check);
        check = graph.start(newCheck(stores));
        manyPay("BUSY");
        IntStream.range(0, 100).forEach(i -> pay("BUSY" + 50 * i, "M"));
        flag("M", Flag.MULE);
        graph.settle();
        stores.edgesRead = 0;

        assertThat(questionsToJudge(pay("A", "BUSY"), true)).isEqualTo(2);
        assertThat(stores.edgesRead).isLessThan(LIMITS.scanEdges());
    }

    @Test
    void checksWaitOnlyAFewRoundsForAFlaggedHub() {
        manyPay("HUB");
        pay("X", "P");
        graph.settle();

        flag("HUB", Flag.MULE);
        assertThat(judge(pay("A", "P"))).isEmpty();
        assertThat(judge(pay("HUB0", "Q")).map(Evidence::accounts)).contains(names("Q", "HUB0", "HUB"));

        assertThat(graph.reads().rounds()).isLessThan(MANY / LIMITS.sliceEdges() / 2);
    }

    @Test
    void aWideIdentifierIsNotWalked() {
        manyShare("device:KIOSK");
        assertThat(questionsToJudge(pay("A", "S1"), false)).isLessThanOrEqualTo(2);

        flag("M", Flag.MULE);
        pay("M", "S4321");
        graph.settle();

        assertThat(questionsToJudge(pay("B", "S1"), true)).isLessThanOrEqualTo(6);
    }

    @Test
    void aFlagOnOneHolderOfAWideIdentifierCostsChecksNoWalkWhenSetOrRemoved() {
        manyShare("device:KIOSK");
        pay("S7", "P");
        graph.settle();

        flag("S4321", Flag.MULE);
        assertThat(questionsToJudge(pay("A", "S1"), true)).isLessThan(20);
        assertThat(judge(pay("A", "P")).map(Evidence::accounts)).contains(names("P", "S7", "S4321"));
        graph.settle();
        assertThat(questionsToJudge(pay("B", "Q"), false)).isOne();

        graph.save(new Event.Flagged(Name.of("S4321"), Flag.MULE, true));
        long rounds = graph.reads().rounds();
        assertThat(questionsToJudge(pay("B", "S1"), false)).isOne();
        assertThat(graph.reads().rounds() - rounds).isOne();
        assertThat(questionsToJudge(pay("B", "P"), false)).isOne();
    }

    @Test
    void aNewNeighboursLinksAreReadWhileItsTransferWaitsForItsNotice() {
        flag("M", Flag.MULE);
        share("X", "phone:1");
        share("P", "phone:1");
        graph.settle();

        pay("M", "X");
        IntStream.range(0, 8).forEach(_ -> graph.background().runRound());
        long before = graph.reads().rounds();

        assertThat(judge(pay("A", "P")).map(Evidence::accounts)).contains(names("P", "X", "M"));
        assertThat(graph.reads().rounds() - before).isOne();
    }

    @Test
    void theHoldersOfAnExemptIdentifierAreNeverRead() {
        manyShare("address:BANK");
        flag("address:BANK", Flag.EXEMPT_IDENTIFIER);
        graph.settle();
        long before = graph.background().questions();

        flag("S1", Flag.MULE);
        graph.settle();

        assertThat(graph.background().questions() - before).isLessThan(10);
        assertThat(judge(pay("A", "S2"))).isEmpty();
        graph.save(new Event.Flagged(Name.of("address:BANK"), Flag.EXEMPT_IDENTIFIER, true));
        assertThat(judge(pay("A", "S2"))).isPresent();
    }

    @Test
    void aMuleAnExemptPayeeAndAMulesNeighbourCostNoQuestion() {
        flag("M", Flag.MULE);
        flag("SHOP", Flag.EXEMPT_ACCOUNT);
        pay("M", "X");
        graph.settle();

        assertThat(questionsToJudge(pay("A", "SHOP"), false)).isZero();
        assertThat(questionsToJudge(pay("A", "M"), true)).isZero();
        assertThat(questionsToJudge(pay("B", "X"), true)).isZero();
        assertThat(questionsToJudge(pay("X", "C"), true)).isZero();
    }

    @Test
    void memoryTellsWhichRowsMayBeHighRiskAsTheListAndTheRowsChange() {
        graph.save(new Event.Account(Name.of("EARLY"), null, null, "IR"));
        graph.save(new Event.Account(Name.of("MOVER"), null, null, "DE"));
        graph.save(new Event.HighRisk("IR", false));
        var beforeTheScan = pay("A", "MOVER");
        graph.announce();
        assertThat(check.rowMayBeHighRisk(beforeTheScan)).isTrue();
        graph.settle();
        assertThat(mayBeHighRisk("EARLY", "MOVER", "NOBODY")).containsExactly("EARLY");

        graph.save(new Event.Account(Name.of("MOVER"), null, null, "IR"));
        assertThat(mayBeHighRisk("EARLY", "MOVER", "NOBODY")).containsExactly("EARLY", "MOVER");

        graph.stop(check);
        check = graph.start(newCheck(graph.edges()));
        graph.settle();
        assertThat(mayBeHighRisk("EARLY", "MOVER", "NOBODY")).containsExactly("EARLY", "MOVER");
    }

    @Test
    void aFormerHubMisleadsNobodyWhileItsFilterIsStillInUse() {
        manyPay("HUB");
        pay("HUB7", "P");
        flag("HUB", Flag.MULE);
        graph.settle();

        graph.save(new Event.Flagged(Name.of("HUB"), Flag.MULE, true));

        assertThat(questionsToJudge(pay("A", "P"), false)).isOne();
        assertThat(questionsToJudge(pay("A", "HUB8"), false)).isLessThanOrEqualTo(3);
    }

    @Test
    void aWideIdentifierIsSearchedToItsEndWhileAHubIsAMule() {
        manyPay("HUB");
        flag("HUB", Flag.MULE);
        for (int i = 0; i < 1_000; i++) {
            share("S" + i, "device:KIOSK");
            own("T" + i, "Trust");
        }
        graph.settle();
        assertThat(judge(pay("A", "S1"))).isEmpty();
        assertThat(judge(pay("B", "T1"))).isEmpty();
        assertThat(questionsToJudge(pay("B", "S2"), false)).isLessThanOrEqualTo(4);

        pay("S999", "HUB");
        pay("T999", "HUB");

        assertThat(judge(pay("C", "S1")).map(Evidence::accounts)).contains(names("S1", "S999", "HUB"));
        assertThat(judge(pay("D", "T1")).map(Evidence::accounts)).contains(names("T1", "T999", "HUB"));
    }

    @Test
    void aHolderWhoPaidAHubBeforeItsFlagBringsTheOthersNear() {
        manyPay("HUB");
        manyShare("device:KIOSK");
        pay("S4999", "HUB");
        graph.settle();

        flag("HUB", Flag.MULE);

        assertThat(judge(pay("A", "S1")).map(Evidence::accounts)).contains(names("S1", "S4999", "HUB"));
    }

    @Test
    void aHubThatGrewEdgeByEdgeMisleadsNobody() {
        for (int i = 0; i < MANY; i++) {
            pay("HUB" + i, "HUB");
            graph.settle();
        }
        pay("HUB" + (MANY - 1), "P");
        for (int i = 0; i < 90; i++) {
            pay("STRANGER" + i, "Q");
        }
        flag("HUB", Flag.MULE);
        graph.settle();

        // One for its edges, and one for its row, since the links of a hub's neighbours are not kept.
        assertThat(questionsToJudge(pay("A", "Q"), false)).isEqualTo(2);
        assertThat(judge(pay("A", "P"))).isPresent();
    }

    @Test
    void aKeptHubIsClearedOfAWideIdentifierInFewRounds() {
        manyPay("BUSY");
        manyShare("device:KIOSK");
        assertThat(judge(pay("A", "BUSY"))).isEmpty();
        flag("S1", Flag.MULE);
        graph.settle();

        assertThat(questionsToJudge(pay("A", "BUSY"), false)).isLessThan(MANY / LIMITS.sliceEdges() / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeptHubFindsItsOldestEdgeToANewNeighbour(boolean muleIsHub) {
        manyPay("BUSY");
        if (muleIsHub) {
            manyPay("M");
        }
        pay("BUSY0", "M");
        graph.settle();
        assertThat(judge(pay("A", "BUSY"))).isEmpty();
        flag("M", Flag.MULE);
        graph.settle();

        assertThat(questionsToJudge(pay("B", "BUSY"), true))
                .isLessThanOrEqualTo(muleIsHub ? MANY / LIMITS.sliceEdges() / 3 : 7);
    }

    @Test
    void aSketchUnderWhoseScanTheShardLeftIsNotSharedAfterItsReturn() {
        var shard = new LeavingShard(graph.edges(), graph.keys().key(Name.of("HUB")));
        graph.stop(check);
        holdings = shard::holdings;
        graph.start(newCheck(shard));
        manyPay("HUB");
        pay("HUB7", "P");
        flag("HUB", Flag.MULE);
        shard.dropUnderNext(LeavingShard.Read.SCAN);
        graph.settle();
        assertThat(shard.isDropped()).isTrue();

        shard.rebuild();
        var later = graph.startWithoutShards(newCheck(shard));
        graph.settle();

        assertThat(graph.judge(later, pay("HUB7", "Q"))).isPresent();
    }

    @ParameterizedTest
    @EnumSource(names = {"SLICE", "SCAN"})
    void aReadUnderWhichTheShardLeftIsNotKeptForItsReturn(LeavingShard.Read read) {
        var shard = new LeavingShard(graph.edges(), graph.keys().key(Name.of("BUSY")));
        graph.stop(check);
        holdings = shard::holdings;
        check = graph.start(newCheck(shard));
        manyPay("BUSY");
        pay("BUSY0", "M");
        flag("M", Flag.MULE);
        graph.settle();
        shard.dropUnderNext(read);
        // A real node would throw these answers away.
        var _ = judge(pay("A", "BUSY"));
        assertThat(shard.isDropped()).isTrue();

        shard.rebuild();

        assertThat(judge(pay("B", "BUSY"))).map(Evidence::accounts).contains(names("BUSY", "BUSY0", "M"));
    }

    private MuleCheck newCheck(Edges edges) {
        var files = Optional.of(new FilterFiles(new MemoryDisk(), "cluster"));
        return new MuleCheck(graph.keys(), edges, graph.facts(), () -> holdings.get(), LIMITS, files, Turns.UNCOUNTED);
    }

    private List<String> mayBeHighRisk(String... payees) {
        return Stream.of(payees)
                .filter(payee -> {
                    var paid = pay("A", payee);
                    graph.announce();
                    return check.rowMayBeHighRisk(paid);
                })
                .toList();
    }

    private long questionsToJudge(Subject subject, boolean near) {
        long before = graph.reads().questions();
        assertThat(judge(subject).isPresent()).isEqualTo(near);
        return graph.reads().questions() - before;
    }

    private Optional<Evidence> judge(Subject subject) {
        return graph.judge(check, subject);
    }

    private void manyShare(String identifier) {
        for (int i = 0; i < MANY; i++) {
            share("S" + i, identifier);
        }
        graph.settle();
    }

    private void manyPay(String account) {
        for (int i = 0; i < MANY; i++) {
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
