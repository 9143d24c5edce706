package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;

class RestoredLedgerTest {
    @Test
    void aTransferThatWasUnderWayAtTheBackupGetsItsTrueDecisionAndNoTimeout() {
        var config = new ClusterConfig(
                UUID.randomUUID(),
                1,
                3,
                Blueprint.DEFAULT_CURRENCY,
                ZoneOffset.UTC,
                Blueprint.loopback(5, 7400).members(),
                "",
                Duration.ofMinutes(1));
        var old = new Ledger(LedgerState.first(config));
        var transfer = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 100, 1, false, null);
        old.apply(entry(90, 7, new Proposal.Batch(new BatchId(5, 1), null, List.of(new Event.Live(transfer)))));

        var restored = new Ledger(old.state().restoredInto(config, new Grant("hash", "admin", Grant.Role.ADMIN)));
        restored.apply(entry(2, 1, new Proposal.Notice(0, 1, new long[0])));
        var changes = restored.apply(entry(
                3,
                2,
                new Outcomes.Writer(_ -> 0)
                        .add(Outcomes.Kind.UNVOUCHED, new Verdict(1, List.of()))
                        .take()));

        assertThat(changes)
                .singleElement()
                .extracting(rows -> ((Rows) rows).get(0))
                .isEqualTo(new Change.Decided(1, new Row(transfer.id(), 1, List.of(), 0, 0)));
    }

    @Test
    void aTokenWorksOnceItIsEnabledButNotIfItWasRevokedFirst() {
        var config = Clusters.of(5);
        var state = LedgerState.first(config).restoredInto(config, new Grant("hash", "admin", Grant.Role.ADMIN));
        var enabled = new Event.TokenEnabled("hash");

        assertThat(after(state, new Event.TokenEnabled("other")).grant("hash")).isEmpty();
        assertThat(after(state, enabled).grant("hash")).isPresent();
        assertThat(after(state, new Event.TokenRevoked("hash"), enabled).grant("hash"))
                .isEmpty();
    }

    private static Ledger after(LedgerState state, Event... events) {
        var ledger = new Ledger(state);
        ledger.apply(entry(2, 1, new Proposal.Batch(new BatchId(5, 1), null, List.of(events))));
        return ledger;
    }

    private static Envelope.Opened entry(long index, long term, Proposal proposal) {
        return new Envelope.Opened(index, term, 0, List.of(proposal), 0);
    }
}
