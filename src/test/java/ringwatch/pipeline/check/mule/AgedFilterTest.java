package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.mule.filter.MuleLegs;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.MemoryDisk;

/** What a check costs should follow the mules that are flagged, and not how long they have been paid. */
class AgedFilterTest extends MuleStory {
    private static final int MULES = 500;
    private static final int SHARED_BYTES = 400_000;
    private static final Thresholds SMALL =
            new Thresholds(100, 10_000, 2_000, 100, 64, 64, 0, 10, 80_000, 2, 10, SHARED_BYTES);

    private final MemoryDisk disk = new MemoryDisk();
    private int format = 5;

    @BeforeEach
    void flagMules() {
        restart(disk);
        share("INNOCENT", "phone:1");
        share("SPOUSE", "phone:1");
        IntStream.range(0, MULES).forEach(mule -> flag("M" + mule, Flag.MULE));
        graph.settle();
    }

    @Test
    void theFlagsOfHubsAreLookedUpAgainOnlyAfterAChange() {
        format = 4;
        payEachMule(10);
        var before = pay("A", "B");
        var hubs = hubsAt(before);
        assertThat(hubs).hasSize(MULES).isSameAs(hubsAt(pay("A", "B")));

        graph.save(new Event.Flagged(Name.of("M7"), Flag.MULE, true));

        assertThat(hubsAt(pay("A", "B"))).hasSize(MULES - 1);
        assertThat(hubsAt(before)).hasSize(MULES);
    }

    @Test
    void anInnocentCheckAsksAtMostTwiceAsMuchAfterTheMulesWerePaidForLong() {
        long atFirst = questionsToJudge(pay("A", "INNOCENT"), false);

        payEachMule(10);

        assertThat(questionsToJudge(pay("A", "INNOCENT"), false)).isLessThanOrEqualTo(2 * atFirst);
    }

    @Test
    void mulesWithTenTransfersAreNoHubs() {
        payEachMule(10);

        assertThat(hubsAt(pay("A", "B")).size()).isZero();
    }

    @Test
    void aFullFilterFindsNeighboursAndTheirLinksAlsoAfterARestartOrARebuild() {
        long atFirst = questionsForAnInnocent();
        IntStream.range(0, 4 * MULES).forEach(i -> {
            share("P" + i, "phone:p" + i);
            share("KIN" + i, "phone:p" + i);
        });
        payEachMule(4);
        check.save();

        for (var from : List.of(disk, new MemoryDisk())) {
            restart(from);
            for (int i = 0; i < 4 * MULES; i += 17) {
                assertThat(judge(pay("A" + transfers, "KIN" + i)).map(Evidence::accounts))
                        .contains(names("KIN" + i, "P" + i, "M" + i % MULES));
            }
            assertThat(questionsForAnInnocent()).isEqualTo(atFirst);
        }
    }

    @Test
    void moreTransfersBetweenTheSameAccountsTakeNoMemory() {
        payEachMule(10);
        payEachMule(10);
        long bytes = check.filters().bytes();

        IntStream.range(0, 5).forEach(_ -> payEachMule(10));

        assertThat(check.filters().bytes()).isEqualTo(bytes).isLessThan(SHARED_BYTES);
    }

    @Test
    void aKeptHubLearnsOfACustomerWhoIsOnlyMarked() {
        payEachMule(10);
        for (int others : List.of(0, 2)) {
            manyPay("SHOP" + others + "-");
            assertThat(judge(pay("A", "SHOP" + others + "-"))).isEmpty();

            pay("SHOP" + others + "-7", "M1");
            payEachMule(others);

            assertThat(judge(pay("A", "SHOP" + others + "-"))).isPresent();
        }
    }

    @Test
    void anExemptShopThatAMulePaidCostsItsCustomersNothing() {
        long atFirst = questionsForAnInnocent();
        flag("SHOP", Flag.EXEMPT_ACCOUNT);
        IntStream.range(0, 50).forEach(_ -> pay("INNOCENT", "SHOP"));
        payEachMule(10);
        pay("M1", "SHOP");

        assertThat(questionsForAnInnocent()).isEqualTo(atFirst);

        graph.save(new Event.Flagged(Name.of("SHOP"), Flag.EXEMPT_ACCOUNT, true));
        assertThat(judge(pay("A", "INNOCENT")).map(Evidence::accounts)).contains(names("INNOCENT", "SHOP", "M1"));
    }

    @Test
    void checksGetCheapAgainAfterAFloodThatOutranTheReads() {
        long atFirst = questionsForAnInnocent();
        share("P4999", "phone:2");
        share("KIN", "phone:2");
        IntStream.range(0, 10 * MULES).forEach(i -> pay("P" + i, "M" + i % MULES));
        assertThat(judge(pay("B", "KIN"))).isPresent();

        rest();

        assertThat(questionsForAnInnocent()).isEqualTo(atFirst);
        assertThat(judge(pay("B", "KIN"))).isPresent();
    }

    @Test
    void quietMulesCeaseToBeHubsOnceTheUpgradeIsFinished() {
        format = 4;
        payEachMule(10);

        format = 5;
        rest();

        assertThat(hubsAt(pay("A", "B"))).isEmpty();
    }

    @Test
    void theFilterShrinksWhenARetentionForgets() {
        long atFirst = check.filters().bytes();
        payEachMule(10);
        long last = pay("A", "B").position();

        graph.save(new Event.Forgot(new Cutoff(last + 1, last, 0, 0, 0, 0, 0)));
        rest();

        assertThat(check.filters().bytes()).isEqualTo(atFirst);
    }

    @Test
    @KnownBug(
            value =
                    "While a mule with very many transfers is flagged, every check lists its payee's links from the shards",
            failsWith = "questions beside the hub")
    void aFlaggedHubAtMostDoublesTheQuestionsOfAnInnocentCheck() {
        long atFirst = questionsForAnInnocent();
        manyPay("HUB");
        flag("HUB", Flag.MULE);

        assertThat(questionsForAnInnocent()).as("questions beside the hub").isLessThanOrEqualTo(2 * atFirst);
    }

    private long questionsForAnInnocent() {
        graph.settle();
        return questionsToJudge(pay("A", "INNOCENT"), false);
    }

    private void rest() {
        for (int notices = 0; notices < 8; notices++) {
            pay("C", "D");
            graph.settle();
        }
    }

    private void restart(MemoryDisk from) {
        restart(from, SMALL, SHARED_BYTES, () -> format);
    }

    private List<MuleLegs.Hub> hubsAt(Subject subject) {
        graph.settle();
        return check.filters().neighboursAt(subject.position()).hubs();
    }

    private void payEachMule(int times) {
        for (int i = 0; i < MULES * times; i++) {
            pay("P" + i, "M" + i % MULES);
            if (i % 200 == 199) {
                graph.settle();
            }
        }
    }
}
