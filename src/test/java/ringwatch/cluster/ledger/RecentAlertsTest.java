package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

/** Which alerts between a read and a save make a precondition fail. */
class RecentAlertsTest {
    private static final Codec<LedgerState> STATE = Codec.of(LedgerState.class);
    private static final Name LEG = Name.of("leg");
    private static final Name OTHER = Name.of("other");
    private static final List<Name> NONE = List.of();
    private static final List<Name> CASE_OF_A = List.of(Name.of(Alert.caseIdOf(ring("A", LEG))));

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));

    @Test
    void onlyAnUnseenStrongAlertThatCitesTheTransferCountsAlsoAfterACheckpoint() {
        raise(ring("A", LEG));
        raise(ring("B", LEG).asWeak());
        reload();

        assertThat(holds(0, LEG, NONE, NONE)).isFalse();
        assertThat(holds(1, LEG, NONE, NONE)).isTrue();
        assertThat(holds(0, OTHER, NONE, NONE)).isTrue();
    }

    @Test
    void aCaseThatWasReadAsOpenMayCiteTheTransferAgainButNotMakeItItsOwn() {
        var closing = raise(ring("A", LEG));

        assertThat(holds(0, LEG, CASE_OF_A, NONE)).isTrue();
        assertThat(holds(0, closing, CASE_OF_A, NONE)).isFalse();
    }

    @Test
    void aCaseThatIsOpenForOneTransferOfABatchIsStillNewForAnother() {
        raise(ring("A", LEG));

        assertThat(holds(new Thing.Alerts(0, OTHER, CASE_OF_A, NONE), new Thing.Alerts(0, LEG, NONE, NONE)))
                .isFalse();
    }

    @Test
    void anAlertThatOpensAClosedCaseAgainCountsWhateverItCites() {
        raise(ring("A", OTHER));

        assertThat(holds(0, LEG, NONE, CASE_OF_A)).isFalse();
    }

    @Test
    void aReadFromBeforeTheOldestAlertThatIsKeptFails() {
        IntStream.rangeClosed(0, RecentAlerts.KEPT_ALERTS).forEach(_ -> raise(ring("A", OTHER)));

        assertThat(holds(0, LEG, NONE, NONE)).isFalse();
        assertThat(holds(1, LEG, NONE, NONE)).isTrue();
    }

    @Test
    void nodesThatStartedAtDifferentTimesUnderFormat4AgreeFromFormat5On() {
        ledger = new Ledger(LedgerState.first(Clusters.of(5, 4)));
        raise(ring("A", LEG));
        var restarted = new Ledger(STATE.decode(STATE.upTo(4).encode(ledger.state())));
        assertThat(holds(0, LEG, NONE, NONE)).isFalse();
        assertThat(STATE.encode(restarted.state())).isEqualTo(STATE.encode(ledger.state()));

        var raising = new Envelope.Opened(5, ledger.index() + 1, 1, 1, List.of(), 0);
        ledger.apply(raising);
        restarted.apply(raising);

        assertThat(STATE.encode(restarted.state())).isEqualTo(STATE.encode(ledger.state()));
    }

    /** Gives the transfer whose alert it is. */
    private Name raise(Evidence evidence) {
        long at = ledger.lastPosition() + 1;
        var transfer = new Transfer(Name.of("T" + at), Name.of("X"), Name.of("Y"), 1, 1, false, null);
        var proposals = List.<Proposal>of(
                new Proposal.Transfers(new BatchId(7, at), List.of(transfer)),
                new Proposal.Notice(at - 1, at, new long[0]),
                new Outcomes.Writer(_ -> 0)
                        .add(Outcomes.Kind.VOUCHED, new Verdict(at, List.of(evidence)))
                        .take());
        ledger.apply(new Envelope.Opened(ledger.format(), ledger.index() + 1, 1, 1, proposals, 0));
        return transfer.id();
    }

    private void reload() {
        ledger = new Ledger(STATE.decode(STATE.encode(ledger.state())));
    }

    private boolean holds(long through, Name transfer, List<Name> open, List<Name> closed) {
        return holds(new Thing.Alerts(through, transfer, open, closed));
    }

    private boolean holds(Thing... reads) {
        return ledger.holds(Precondition.at(0, reads), new Events.Plain(List.of()), null);
    }

    private static Evidence ring(String account, Name leg) {
        return new Evidence(Reason.RING, List.of(leg), List.of(Name.of(account)), List.of(), 0);
    }
}
