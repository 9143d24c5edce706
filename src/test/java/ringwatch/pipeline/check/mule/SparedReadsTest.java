package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/** A and B share a phone, and M is a mule. */
final class SparedReadsTest extends MuleStory {
    @BeforeEach
    void link() {
        share("A", "phone");
        share("B", "phone");
        flag("M", Flag.MULE);
        graph.settle();
    }

    @Test
    void aNodeThatIsToldOfANeighboursLinksReadsNone() {
        var hearer = graph.startWithoutShards(newCheck(graph.edges()));
        hearer.filters().awaitToldNeighboursIf(() -> true);
        graph.settle();
        check.filters().expectNeighbours(names("A"), hearer.filters()::adoptLinks);
        graph.settle();
        long before = graph.background().questions();

        pay("M", "A");
        graph.settle();

        assertThat(graph.background().questions()).isEqualTo(before);
        assertThat(graph.judge(hearer, pay("Z", "B"))).isPresent();
    }

    @Test
    void aNodeThatIsNotToldReadsThemFromTheNotice() {
        check.filters().awaitToldNeighboursIf(() -> true);
        long before = graph.background().questions();

        pay("M", "A");
        assertThat(graph.background().runRound()).isFalse();
        graph.settle();

        assertThat(graph.background().questions()).isGreaterThan(before);
        assertThat(judge(pay("Z", "B"))).isPresent();
    }

    @Test
    void aLinkIsConfirmedOnceAndAgainOnlyAfterItsSubjectHasChanged() {
        pay("M", "A");
        graph.settle();
        long first = questionsToJudge(pay("Z", "B"), true);

        assertThat(questionsToJudge(pay("Z", "B"), true)).isLessThanOrEqualTo(first - 4);

        graph.save(new Event.Identifier(Name.of("owner of B"), Name.of("phone"), true));
        assertThat(judge(pay("Z", "B"))).isEmpty();
    }
}
