package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Passage;
import ringwatch.base.model.Reason;

class EvidenceInTheLogTest {
    private static final Evidence BARE =
            new Evidence(Reason.PASS_THROUGH, List.of(Name.of("t")), List.of(Name.of("MO")), List.of(), 2);

    @Test
    void aPassageIsRecordedOnlyOnceEveryNodeCanReadIt() {
        var whole = BARE.with(new Passage(1, "300000", 1, "290000", 1, Passage.Shape.RELAY));

        assertThat(recorded(whole, 6)).isEqualTo(BARE);
        assertThat(recorded(whole, 7)).isEqualTo(whole);
    }

    private static Evidence recorded(Evidence evidence, int format) {
        var outcomes = new Outcomes(new Outcomes.Writer(_ -> 0)
                .add(Outcomes.Kind.VOUCHED, new Verdict(2, List.of(evidence)), format)
                .take());
        assertThat(outcomes.next()).isTrue();
        assertThat(outcomes.passFinding()).isEqualTo(Reason.PASS_THROUGH);
        return Outcomes.unpack(outcomes.packed, outcomes.evidenceOffset);
    }
}
