package ringwatch.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.ledger.BatchId;
import ringwatch.ledger.Change;
import ringwatch.ledger.SavedEvents;
import ringwatch.model.Event;
import ringwatch.model.Name;
import ringwatch.model.Reason;
import ringwatch.model.Row;
import ringwatch.model.Saved;

class PulseTest {
    @Test
    void decisionsAreCountedInTheSecondOfTheirEntryAndQuietSecondsAreZero() {
        var pulse = new Pulse();
        var saved = LongStream.rangeClosed(1, 3).mapToObj(at -> new Saved(at, new Event.HighRisk("XX", false)));
        pulse.onApplied(
                1_000_999_900L, List.of(new Change.Accepted(new BatchId(1, 1), SavedEvents.of(saved.toList()))));
        pulse.onApplied(1_001_000_000L, List.of(decided(1), decided(2, Reason.RING), decided(3, Reason.TIMEOUT)));

        assertThat(pulse.before(1_004_000_000L))
                .hasSize(300)
                .endsWith(new Pulse.Second(1001, 1, 1, 1, 1, 100, 100), new Pulse.Second(1002, 0, 0, 0, 0, 0, 0));
    }

    private static Change decided(long position, Reason... reasons) {
        return new Change.Decided(position, new Row(Name.of("T"), position, List.of(reasons), 1_001_000_000L, 0));
    }
}
