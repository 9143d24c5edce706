package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.SavedEvents;

final class StaleReadAheadTest extends MuleStory {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImportedRowOutdatesWhatWasReadAhead(boolean isPacked) throws Exception {
        own("A", "old");
        own("B", "new");
        flag("M", Flag.MULE);
        graph.settle();
        graph.stop(check);
        check = graph.start(newCheck(graph.edges()));
        idle();
        pay("M", "A");
        idle();
        graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, true));
        idle();

        var row = graph.save(new Event.Account(Name.of("A"), Name.of("new"), null, null));
        if (isPacked) {
            var of = SavedEvents.class.getDeclaredMethod("of", long.class, Events.class);
            of.setAccessible(true);
            graph.edges().announce(row.position(), new long[0]);
            graph.tell(check, row.position(), (SavedEvents)
                    of.invoke(null, row.position(), Events.packed(List.of(row.event()))));
        }
        idle();
        flag("N", Flag.MULE);
        idle();
        pay("N", "A");
        idle();

        assertThat(judge(pay("Z", "B")))
                .as("B has A's customer, and a mule has paid A")
                .isPresent();
    }

    private void idle() {
        for (int i = 0; i < 50; i++) {
            pay("X", "Y");
            graph.settle();
        }
    }
}
