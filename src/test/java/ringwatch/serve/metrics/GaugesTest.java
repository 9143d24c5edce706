package ringwatch.serve.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.Verdict;

class GaugesTest {
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));
    private final Gauges gauges = new Gauges(registry, 0, ledger, null, null);

    @Test
    void aCheckCountsAsLateFromFiveSecondsUntilItEnds() {
        var transfer = new Transfer(Name.of("T1"), Name.of("A"), Name.of("B"), 100, 1, false, null);
        apply(new Proposal.Batch(new BatchId(1, 1), null, List.of(new Event.Live(transfer))));
        apply(new Proposal.Notice(0, 1, new long[0]));

        assertThat(LongStream.of(0, 4, 5, 60).mapToDouble(this::lateAt)).containsExactly(0.0, 0.0, 1.0, 1.0);

        apply(new Proposal.Verdicts(0, List.of(new Verdict(1, List.of()))));
        assertThat(lateAt(61)).isZero();
    }

    private void apply(Proposal proposal) {
        ledger.apply(new Envelope.Opened(ledger.index() + 1, 1, 0, List.of(proposal), 0));
    }

    private double lateAt(long second) {
        gauges.tick(Nanos.seconds(second));
        var gauge =
                (GaugeSnapshot) registry.scrape("ringwatch_late_checks"::equals).get(0);
        return gauge.getDataPoints().getFirst().getValue();
    }
}
