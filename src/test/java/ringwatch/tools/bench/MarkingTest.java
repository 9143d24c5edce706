package ringwatch.tools.bench;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.generate.Judged;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Plant;
import ringwatch.tools.generate.Share;

/** Has a run's answers given by the oracle, spoils some, and sees that the benchmark notices exactly those. */
final class MarkingTest {
    private static final int TRANSFERS = 2_000;
    private static final Meridian MERIDIAN = new Meridian(21, 0.000_02);
    private static final Judged JUDGED = new Judged(MERIDIAN, TRANSFERS);
    private static final int[] TRUTH = IntStream.range(0, TRANSFERS)
            .map(turn -> JUDGED.reasons(turn).stream().mapToInt(Reasons::bit).sum())
            .toArray();

    private final Faults wrong = new Faults();

    @Test
    void rightAnswersPass() {
        var answers = answers(truth -> truth, truth -> truth);
        var marking = mark(answers);

        assertThat(marking.scorePlants()).containsEntry(Plant.Kind.RING, new Score(2, 2));
        assertThat(new Approvals(answers, 100).check(Rules.DEFAULT, wrong).sampled())
                .isEqualTo(100);
        assertThat(wrong.examples()).isEmpty();
    }

    @Test
    void aTimeoutIsStillOwedItsAlerts() {
        assertThat(mark(answers(_ -> Reasons.bit(Reason.TIMEOUT), truth -> truth))
                        .scorePlants())
                .containsEntry(Plant.Kind.RING, new Score(2, 2));
        assertThat(wrong.count()).isZero();

        assertThat(mark(answers(_ -> Reasons.bit(Reason.TIMEOUT), _ -> 0)).scorePlants())
                .containsEntry(Plant.Kind.RING, new Score(2, 0));
    }

    @Test
    void holdingEverythingFailsTheNearMisses() {
        IntUnaryOperator alwaysRing = truth -> truth | Reasons.bit(Reason.RING);

        assertThat(mark(answers(alwaysRing, alwaysRing)).scorePlants())
                .containsEntry(Plant.Kind.NEAR_MISS, new Score(2, 0));
    }

    @Test
    void aReasonWithoutItsAlertIsWrong() {
        mark(answers(truth -> truth, _ -> 0));

        assertThat(wrong.examples()).isNotEmpty().allMatch(fault -> fault.contains("has no alert for"));
    }

    @Test
    void aResendWithARowOfItsOwnIsWrong() {
        var answers = answers(truth -> truth, truth -> truth);
        answers.onRow(Meridian.BLOCK - 1, Long.MAX_VALUE, TRUTH[Meridian.BLOCK - 1]);
        mark(answers);

        assertThat(wrong.examples()).singleElement().asString().contains("sent again");
    }

    @Test
    void theSeparateSearchFindsEveryWrongApproval() {
        var answers = answers(truth -> truth == 0 ? Reasons.bit(Reason.TIMEOUT) : 0, _ -> 0);
        var wronglyApproved = answers.decided().filter(turn -> TRUTH[turn] != 0).toArray();

        var checked = new Approvals(answers, TRANSFERS).check(Rules.DEFAULT, wrong);

        assertThat(IntStream.of(wronglyApproved).map(turn -> TRUTH[turn]))
                .containsAll(List.of(Reason.RING, Reason.MULE, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW).stream()
                        .map(Reasons::bit)
                        .toList());
        assertThat(wrong.count()).isEqualTo(wronglyApproved.length).isEqualTo(checked.exhaustive());
    }

    private Marking mark(Answers answers) {
        var marking = new Marking(answers, Rules.DEFAULT, false, wrong);
        marking.checkAlertsMatchRows();
        marking.checkResends();
        return marking;
    }

    private static Answers answers(IntUnaryOperator row, IntUnaryOperator alerts) {
        var answers = new Answers(MERIDIAN, new Schedule(0, Share.WHOLE, TRANSFERS, 1, ofSeconds(0), ofSeconds(1)));
        for (int turn = 0; turn < TRANSFERS; turn++) {
            answers.onRow(turn, JUDGED.position(turn), row.applyAsInt(TRUTH[turn]));
            for (var kind : Reasons.list(alerts.applyAsInt(TRUTH[turn]))) {
                answers.onAlert(turn, kind, false);
            }
        }
        return answers;
    }
}
