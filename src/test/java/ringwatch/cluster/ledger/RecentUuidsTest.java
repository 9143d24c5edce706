package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Fingerprint.Kind;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

/** Under which spelling the log saves a UUID that it has just had in another. */
class RecentUuidsTest {
    private static final Codec<LedgerState> STATE = Codec.of(LedgerState.class);
    private static final String SMALL = "north:8a562c67-ca16-48ba-b074-65581be6f011";
    private static final String MIXED = "north:8A562c67-Ca16-48ba-b074-65581be6F011";
    private static final String CAPITALS = "north:8A562C67-CA16-48BA-B074-65581BE6F011";

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));

    @Test
    void aUetrTakesTheSpellingOfItsFirstCopyAlsoAfterACheckpoint() {
        assertThat(save(MIXED, Kind.OWN_ID)).isEqualTo(MIXED);
        ledger = new Ledger(STATE.decode(STATE.encode(ledger.state())));

        assertThat(save(SMALL, Kind.UETR)).isEqualTo(MIXED);
    }

    @Test
    void anIdTakesTheSpellingOfItsOwnBanksUetr() {
        save(SMALL, Kind.UETR);

        assertThat(save(CAPITALS, Kind.OWN_ID)).isEqualTo(SMALL);
        assertThat(save("far" + CAPITALS, Kind.OWN_ID)).isEqualTo("far" + CAPITALS);
    }

    @Test
    void idsOfWhichNoneCameAsAUetrCompareExactly() {
        for (var id : List.of(CAPITALS, MIXED, SMALL)) {
            assertThat(save(id, Kind.OWN_ID)).isEqualTo(id);
        }
    }

    @Test
    void format4IsReplayedAsItWas() {
        ledger = new Ledger(LedgerState.first(Clusters.of(5, 4)));
        save(SMALL, Kind.UETR);

        assertThat(save(CAPITALS, Kind.OWN_ID)).isEqualTo(CAPITALS);
    }

    @Test
    void aBatchIsSavedOnlyIfNothingIsForgottenThatCameAfterItsLookUpAlsoAfterACheckpoint() {
        var many = IntStream.rangeClosed(0, RecentUuids.KEPT_IDS)
                .mapToObj(i -> transfer(new UUID(1, i).toString(), Kind.UETR))
                .toList();
        var late = List.of(transfer(CAPITALS, Kind.OWN_ID));
        apply(new Proposal.Transfers(new BatchId(7, 1), many));
        ledger = new Ledger(STATE.decode(STATE.encode(ledger.state())));

        apply(new Proposal.Transfers(new BatchId(7, 2), late, 0));
        assertThat(ledger.lastPosition()).isEqualTo(many.size());

        apply(new Proposal.Transfers(new BatchId(7, 3), late, many.size()));
        assertThat(ledger.lastPosition()).isEqualTo(many.size() + 1);
    }

    private String save(String id, Kind kind) {
        long at = ledger.lastPosition() + 1;
        apply(new Proposal.Transfers(new BatchId(7, at), List.of(transfer(id, kind))));
        return ledger.owed().subject(at).transfer().id().toString();
    }

    private void apply(Proposal proposal) {
        ledger.apply(new Envelope.Opened(ledger.format(), ledger.index() + 1, 1, 1, List.of(proposal), 0));
    }

    private static Transfer transfer(String id, Kind kind) {
        return new Transfer(Name.of(id), Name.of("X"), Name.of("Y"), 1, 1, false, null)
                .with(new Fingerprint(kind, 0, 0, 0, 0, 0), Reading.PLAIN);
    }
}
