package ringwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

class TransfersTest {
    @Test
    void eachWantedTransferIsGivenOnceAlsoBeyondALongGap() {
        var facts = new MemoryFactFolder();
        LongStream.rangeClosed(1, 1000).filter(position -> position != 5).forEach(position -> {
            var transfer = new Transfer(Name.of("T" + position), Name.of("A"), Name.of("B"), 1, 1, false, null);
            facts.write(Transfers.factsOf(0, position, new Event.History(transfer)));
        });
        var found = new ArrayList<String>();

        Transfers.eachAt(
                facts,
                0,
                List.of(4L, 2L, 5L, 990L, 7L, 1001L),
                (payment, position) ->
                        found.add(position + " " + payment.transfer().id()));

        assertThat(found).containsExactlyInAnyOrder("2 T2", "4 T4", "7 T7", "990 T990");
    }
}
