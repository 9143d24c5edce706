package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.pipeline.check.CountedStores;

/** The mule check around hubs and identifiers with many holders. */
class CrowdsTest extends MuleStory {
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

        assertThat(questionsToJudge(pay("A", "Q"), false)).isEqualTo(1);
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
}
