package ringwatch.pipeline.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;

class JudgementTest {
    private static final Evidence RING = new Evidence(Reason.RING, List.of(), List.of(), List.of(), 1);
    private static final Evidence NEAR_MULE = new Evidence(Reason.NEAR_MULE, List.of(), List.of(), List.of(), 1);

    private final Held rings = new Held();
    private final Held mules = new Held();
    private final List<List<Reason>> rows = new ArrayList<>();
    private final List<Verdict> verdicts = new ArrayList<>();

    JudgementTest() {
        var transfer = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 1, 1, false, null);
        new Judgement(List.of(rings, mules), new Subject(1, transfer, Policy.DEFAULT), rows::add, verdicts::add)
                .begin(List.of(), (Reads) null);
    }

    @Test
    void aWeakFindingGivesARowOnceEveryOtherCheckHasEnded() {
        rings.onWeak.accept(Reason.RING);
        assertThat(rows).isEmpty();

        mules.done.accept(Optional.of(NEAR_MULE.asWeak()));
        assertThat(rows).containsExactly(List.of(Reason.RING, Reason.NEAR_MULE));
        assertThat(verdicts).isEmpty();

        rings.done.accept(Optional.of(RING.asWeak()));
        assertThat(rows).hasSize(1);
        assertThat(verdicts).hasSize(1);
    }

    @Test
    void aStrongFindingsRowWaitsForAllEvidence() {
        mules.done.accept(Optional.of(NEAR_MULE));
        rings.onWeak.accept(Reason.RING);

        assertThat(rows).isEmpty();
    }

    @Test
    void aCheckThatHasEndedDoesNotStandInForOneThatHasNot() {
        rings.onWeak.accept(Reason.RING);
        rings.done.accept(Optional.of(RING.asWeak()));

        assertThat(rows).isEmpty();
    }

    @Test
    void norDoesOneWhoseEndOvertookItsWord() {
        rings.done.accept(Optional.of(RING.asWeak()));
        rings.onWeak.accept(Reason.RING);

        assertThat(rows).isEmpty();
    }

    /** Ends when the test says so. */
    private static final class Held implements Check {
        Consumer<Reason> onWeak = _ -> {};
        Consumer<Optional<Evidence>> done = _ -> {};

        @Override
        public void serve(Answers answers) {}

        @Override
        public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> then) {
            done = then;
        }

        @Override
        public void judge(Subject subject, Reads reads, Consumer<Reason> ifWeak, Consumer<Optional<Evidence>> then) {
            onWeak = ifWeak;
            done = then;
        }
    }
}
