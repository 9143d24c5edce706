package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

class HistoryDatesTest {
    private static final long MINUTE = 60_000_000;
    private static final long START_MICROS = Duration.ofDays(20_000).toMinutes() * MINUTE;
    private static final Retention AN_HOUR = new Retention(60 * MINUTE, 60 * MINUTE);
    private static final Codec<LedgerState> STATE = Codec.of(LedgerState.class);

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));
    private Agreement agreement = Agreement.AGREED;
    private boolean inParcels;
    private long uptimeMicros;
    private int batches;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyInOrderOfTimeLeavesTheGraphBitByBitAndKeepsItsRecords(boolean parcels) {
        inParcels = parcels;
        long tooOld = load(90, 70);
        long old = load(55, 50);
        long young = load(20, 10);
        keep(AN_HOUR.withHistoryByTime(true));

        assertThat(edgesForgottenAfter(9)).isEqualTo(tooOld);
        assertThat(edgesForgottenAfter(2)).isEqualTo(old);
        ledger = new Ledger(STATE.decode(STATE.encode(ledger.state())));
        assertThat(edgesForgottenAfter(38)).isEqualTo(old);
        assertThat(edgesForgottenAfter(2)).isEqualTo(young);
        assertThat(ledger.policy().cutoff().records()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aLimitOnRecordsDatesNoEdgeBackExceptInAReplayOfFormat4(int inForce) {
        ledger = new Ledger(LedgerState.first(Clusters.of(5, inForce)));
        keep(new Retention(Retention.FOREVER, 60 * MINUTE).withHistoryByTime(true));
        long last = load(90, 70);

        assertThat(edgesForgottenAfter(59)).isEqualTo(inForce == 4 ? last : 0);
        assertThat(edgesForgottenAfter(6))
                .isGreaterThanOrEqualTo(last)
                .isEqualTo(ledger.policy().cutoff().records());
    }

    @Test
    void byDefaultItAgesFromItsImport() {
        load(90, 70);
        keep(AN_HOUR);
        assertThat(edgesForgottenAfter(59)).isZero();
    }

    @Test
    void aNewerTransferHoldsBackAllThatFollowsIt() {
        load(90, 10);
        long last = load(80, 70);
        keep(AN_HOUR.withHistoryByTime(true));
        assertThat(edgesForgottenAfter(49)).isZero();
        assertThat(edgesForgottenAfter(2)).isEqualTo(last);
    }

    @Test
    void aLiveTransferAgesFromItsSavingWhateverItsTime() {
        apply(new Proposal.Transfers(new BatchId(1, ++batches), List.of(transfer(500))));
        apply(new Proposal.Notice(0, 1, new long[] {1}));
        load(90, 70);
        keep(AN_HOUR.withHistoryByTime(true));
        assertThat(edgesForgottenAfter(59)).isZero();
    }

    @Test
    void aClockThatNobodyConfirmsDatesNothingBack() {
        agreement = Agreement.DISPUTED;
        load(90, 70);
        keep(AN_HOUR.withHistoryByTime(true));
        assertThat(edgesForgottenAfter(59)).isZero();
    }

    @Test
    void nothingIsForgottenBeforeItIsAnnounced() {
        keep(AN_HOUR.withHistoryByTime(true));
        load(90, 70);
        pass(1);
        assertThat(ledger.policy().cutoff().edges()).isLessThanOrEqualTo(ledger.announcedThrough());
    }

    @Test
    void aYearOfChunksLeavesFewMarks() {
        for (int minutes = 500_000; minutes > 0; minutes -= 100) {
            load(minutes);
        }
        assertThat(Objects.requireNonNull(ledger.state().aging().dates()).marks())
                .hasSizeLessThan(400);
    }

    /** Saves a chunk of transfers that are so many minutes old, and gives the position of its last. */
    private long load(int... minutes) {
        long last = ledger.lastPosition() + minutes.length;
        var rows =
                Events.History.of(IntStream.of(minutes).mapToObj(this::transfer).toList());
        var handle = new Events.Parcelled(
                new Parcel(1, batches, 1, List.of()),
                0,
                0,
                0,
                Events.Portion.of(rows, new int[0]),
                rows.newestMicros());
        apply(new Proposal.Batch(new BatchId(1, ++batches), new Chunk("file", batches), inParcels ? handle : rows));
        return last;
    }

    private Transfer transfer(int minutesOld) {
        return new Transfer(
                Name.of("T" + minutesOld),
                Name.of("A"),
                Name.of("B"),
                1,
                START_MICROS - minutesOld * MINUTE,
                false,
                null);
    }

    private void keep(Retention retention) {
        apply(new Proposal.Batch(new BatchId(1, ++batches), null, List.of(new Event.RetentionChanged(retention))));
    }

    private long edgesForgottenAfter(int minutes) {
        apply(new Proposal.Notice(0, ledger.lastPosition(), new long[0]));
        pass(minutes);
        return ledger.policy().cutoff().edges();
    }

    private void pass(int minutes) {
        for (int second = 0; second < 60 * minutes; second++) {
            uptimeMicros += MINUTE / 60;
            apply();
        }
    }

    private void apply(Proposal... proposals) {
        var all = new ArrayList<>(List.of(proposals));
        all.add(new Proposal.Uptime(uptimeMicros, true, agreement));
        ledger.apply(new Envelope.Opened(ledger.format(), ledger.index() + 1, 1, START_MICROS + uptimeMicros, all, 0));
    }
}
