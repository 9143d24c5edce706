package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Row;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * Replays bytes that 0.1.0 wrote in a simulated cluster whose leader was killed under load: a checkpoint with checks owed,
 * and 160 entries in two terms, with what that release made of them.
 */
class ReleasedLogTest {
    record Tail(
            LedgerState checkpoint,
            List<ReplicatedLog.Entry> entries,
            List<Row> rows,
            List<Alert> alerts,
            LedgerState last) {}

    private static Tail tail;

    @BeforeAll
    static void read() throws IOException {
        try (var in = new GZIPInputStream(
                Objects.requireNonNull(ReleasedLogTest.class.getResourceAsStream("/stored/0.1.0-log-tail.gz")))) {
            tail = Codec.of(Tail.class).decode(in.readAllBytes());
        }
    }

    @Test
    void itsEntriesGiveTheRowsAndAlertsThatItShowed() {
        var ledger = new Ledger(tail.checkpoint);

        var changes = tail.entries.stream()
                .flatMap(entry -> ledger.apply(Envelope.open(entry)).stream())
                .toList();

        assertThat(tail.entries.getLast().term()).isGreaterThan(tail.checkpoint.term());
        assertThat(rows(changes)).anyMatch(Row::timedOut).isEqualTo(tail.rows);
        assertThat(of(Alerted.class, changes).map(Alerted::alert)).isNotEmpty().isEqualTo(tail.alerts);
        assertThat(ledger.state().decisions()).isEqualTo(tail.last.decisions());
    }

    @Test
    void whatItLeftUndecidedTimesOutUnderThisRelease() {
        var ledger = new Ledger(tail.last);
        var undecided = tail.last.decisions().owed().stream()
                .filter(debt -> debt.recorded() instanceof LedgerState.Recorded.Nothing)
                .map(debt -> debt.subject().position())
                .toList();
        var proposals = Stream.of(
                new Proposal.Notice(ledger.announcedThrough(), ledger.lastPosition(), new long[0]),
                new Proposal.Overdue(ledger.lastPosition()));
        var bytes = Envelope.seal(
                Formats.NEWEST, 0, proposals.map(Proposal.CODEC::encode).toList());

        var changes =
                ledger.apply(Envelope.open(new ReplicatedLog.Entry(ledger.index() + 1, ledger.term() + 1, bytes)));

        assertThat(undecided).isNotEmpty();
        assertThat(rows(changes))
                .allMatch(Row::timedOut)
                .extracting(Row::position)
                .containsAll(undecided);
    }

    private static List<Row> rows(List<Change> changes) {
        return of(Rows.class, changes).flatMap(rows -> rows.unpack().stream()).toList();
    }

    private static <T> Stream<T> of(Class<T> kind, List<Change> changes) {
        return changes.stream().filter(kind::isInstance).map(kind::cast);
    }
}
