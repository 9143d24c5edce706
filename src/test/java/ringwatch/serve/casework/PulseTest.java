package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Outcomes;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.Verdict;

class PulseTest {
    private final Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));
    private final Pulse pulse = new Pulse();

    @Test
    void decisionsAreCountedInTheSecondOfTheirEntryAndOnlySecondsThatTheNodeFollowedAreGiven() {
        var transfer = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 1, 1, false, null);
        var ring = new Evidence(Reason.RING, List.of(), List.of(), List.of(), 0);
        var outcomes = new Outcomes.Writer(_ -> 0)
                .add(Outcomes.Kind.VOUCHED, new Verdict(1, List.of()))
                .add(Outcomes.Kind.VOUCHED, new Verdict(2, List.of(ring)))
                .add(Outcomes.Kind.TIMED_OUT, new Verdict(3, List.of()));

        apply(1_000_999_900L, new Proposal.Transfers(new BatchId(1, 1), Collections.nCopies(3, transfer)));
        apply(1_001_000_000L, new Proposal.Notice(0, 3, new long[0]), outcomes.take());
        apply(1_003_500_000L);

        assertThat(pulse.before(1_009_000_000L))
                .containsExactly(
                        new Pulse.Second(1001, 1, 1, 1, 1, 100, 100), new Pulse.Second(1002, 0, 0, 0, 0, 0, 0));
    }

    @Test
    void onlyTheLastFiveMinutesAreGiven() {
        for (long second = 1000; second <= 1400; second++) {
            apply(second * 1_000_000);
        }

        assertThat(pulse.before(1_401_000_000L)).hasSize(300).endsWith(new Pulse.Second(1399, 0, 0, 0, 0, 0, 0));
    }

    private void apply(long wallMicros, Proposal... proposals) {
        pulse.onApplied(
                wallMicros,
                ledger.apply(new Envelope.Opened(ledger.index() + 1, 1, wallMicros, List.of(proposals), 0)));
    }
}
