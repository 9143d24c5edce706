package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/** A flag on an account with too many transfers to keep must not make the checks of all others dearer. */
class HubSurroundingsTest extends MuleStory {
    private static final int PAYERS = 2_000;

    private long usualQuestions;

    @BeforeEach
    void aProviderAndAShop() {
        share("INNOCENT", "phone:1");
        share("SPOUSE", "phone:1");
        flag("SHOP", Flag.EXEMPT_ACCOUNT);
        pay("INNOCENT", "SHOP");
        pay("HUB", "SHOP");
        IntStream.range(0, PAYERS).forEach(i -> {
            share("P" + i, "phone:p" + i);
            share("KIN" + i, "phone:p" + i);
            pay("P" + i, "HUB");
        });
        graph.settle();
        usualQuestions = questionsForTheInnocent();
    }

    @Test
    void anInnocentCheckAsksNoMoreFromTheFlagOn() {
        List<Event> coming = List.of(new Event.Flagged(Name.of("HUB"), Flag.MULE, false));
        check.prepare(coming);
        while (check.isPreparing() || check.filters().isReadingAround(coming)) {
            assertThat(graph.background().runRound()).isTrue();
        }
        flag("HUB", Flag.MULE);

        assertThat(questionsForTheInnocent()).isEqualTo(usualQuestions);
    }

    @Test
    void allWhoAreNearAreFoundAlsoIfTheyCameLater() {
        flag("HUB", Flag.MULE);
        graph.settle();
        share("NEW", "phone:new");
        share("KIN OF NEW", "phone:new");
        pay("NEW", "HUB");
        share("LATE KIN", "phone:p7");
        graph.save(new Event.Flagged(Name.of("SHOP"), Flag.EXEMPT_ACCOUNT, true));
        graph.settle();

        for (int i = 0; i < PAYERS; i += 41) {
            assertPath("KIN" + i, "P" + i, "HUB");
        }
        assertPath("KIN OF NEW", "NEW", "HUB");
        assertPath("LATE KIN", "P7", "HUB");
        assertPath("INNOCENT", "SHOP", "HUB");
    }

    @Test
    void theMemoryIsGivenBackWithTheFlag() {
        flag("HUB", Flag.MULE);
        graph.settle();
        questionsForTheInnocent();
        long flagged = check.filters().bytes();

        graph.save(new Event.Flagged(Name.of("HUB"), Flag.MULE, true));
        graph.announce();

        assertThat(check.filters().bytes()).isLessThan(flagged / 2);
    }

    @Test
    @KnownBug(
            value = "Every node reads a flagged hub's surroundings for itself, which times transfers out meanwhile",
            failsWith = "questions of two nodes")
    void twoNodesShareTheReading() {
        long ofOne = questionsForAFlag();
        graph.save(new Event.Flagged(Name.of("HUB"), Flag.MULE, true));
        graph.start(newCheck(graph.edges()));
        graph.settle();

        assertThat(questionsForAFlag()).as("questions of two nodes").isLessThan(ofOne * 3 / 2);
    }

    private long questionsForAFlag() {
        long before = graph.background().questions();
        flag("HUB", Flag.MULE);
        graph.settle();
        return graph.background().questions() - before;
    }

    private void assertPath(String... accounts) {
        assertThat(judge(pay("A" + transfers, accounts[0])).map(Evidence::accounts))
                .contains(names(accounts));
    }

    private long questionsForTheInnocent() {
        return questionsToJudge(pay("A", "INNOCENT"), false);
    }
}
