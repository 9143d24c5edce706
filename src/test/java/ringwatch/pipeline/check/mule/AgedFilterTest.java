package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.MuleLegs;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.Edges;
import ringwatch.store.MemoryDisk;

/** What a check costs should follow the mules that are flagged, and not how long they have been paid. */
class AgedFilterTest extends MuleStory {
    private static final int MULES = 500;
    private static final int SHARED_BYTES = 400_000;
    private static final Thresholds SMALL =
            new Thresholds(100, 10_000, 2_000, 100, 64, 64, 0, 10, 80_000, 2, 10, SHARED_BYTES);

    @Override
    MuleCheck newCheck(Edges edges) {
        var files = Optional.of(new FilterFiles(new MemoryDisk(), "cluster"));
        return new MuleCheck(graph.keys(), edges, graph.facts(), holdings, SMALL, files, Turns.UNCOUNTED);
    }

    @BeforeEach
    void flagMules() {
        share("INNOCENT", "phone:1");
        share("SPOUSE", "phone:1");
        IntStream.range(0, MULES).forEach(mule -> flag("M" + mule, Flag.MULE));
        graph.settle();
    }

    @Test
    void theFlagsOfHubsAreLookedUpAgainOnlyAfterAChange() {
        payEachMule(10);
        var before = pay("A", "B");
        var hubs = hubsAt(before);
        assertThat(hubs).hasSize(MULES).isSameAs(hubsAt(pay("A", "B")));

        graph.save(new Event.Flagged(Name.of("M7"), Flag.MULE, true));

        assertThat(hubsAt(pay("A", "B"))).hasSize(MULES - 1);
        assertThat(hubsAt(before)).hasSize(MULES);
    }

    @Test
    @KnownBug("Once the mule filter is full, every check lists its payee's links from the shards")
    void anInnocentCheckAsksAtMostTwiceAsMuchAfterTheMulesWerePaidForLong() {
        long atFirst = questionsToJudge(pay("A", "INNOCENT"), false);

        payEachMule(10);

        assertThat(questionsToJudge(pay("A", "INNOCENT"), false)).isLessThanOrEqualTo(2 * atFirst);
    }

    @Test
    @KnownBug("A mule filter that is out of room makes every mule a hub, and each check goes through them all")
    void mulesWithTenTransfersAreNoHubs() {
        payEachMule(10);

        assertThat(hubsAt(pay("A", "B")).size()).isZero();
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
