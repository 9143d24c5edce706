package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/** The holders of a mule's identifier are read before its exemption ends. */
class LiftedExemptionTest extends MuleStory {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyHolderIsANeighbourFromTheEndOnAndNoneBefore(boolean isReadInTime) {
        var end = new Event.Flagged(Name.of("phone:1"), Flag.EXEMPT_IDENTIFIER, true);
        manyShare("phone:1");
        pay("S4999", "PAL");
        pay("LATE", "FRIEND");
        flag("phone:1", Flag.EXEMPT_IDENTIFIER);
        graph.settle();
        flag("S0", Flag.MULE);
        graph.settle();

        check.prepare(List.of(end));
        assertThat(check.isPreparing()).isTrue();
        if (isReadInTime) {
            graph.settle();
            assertThat(judge(pay("A", "PAL"))).isEmpty();
        }
        share("LATE", "phone:1");
        graph.save(end);

        assertThat(judge(pay("B", "PAL"))).isPresent();
        assertThat(judge(pay("C", "FRIEND"))).isPresent();
    }
}
