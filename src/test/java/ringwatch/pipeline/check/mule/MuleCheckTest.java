package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;

class MuleCheckTest extends MuleStory {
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
        long withMule = check.filters().bytes();

        graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, true));
        for (int i = 0; i < 5; i++) {
            pay("A", "B");
            graph.settle();
        }

        assertThat(check.filters().bytes()).isLessThan(withMule / 20);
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
}
