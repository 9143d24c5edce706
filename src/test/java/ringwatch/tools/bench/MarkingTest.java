package ringwatch.tools.bench;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Event;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.generate.Judged;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Plant;
import ringwatch.tools.generate.Share;

/** Has a run's answers given by the oracle, spoils some, and sees that the benchmark notices exactly those. */
final class MarkingTest {
    private static final int TRANSFERS = 2_000;
    private static final int RESENDS = 2;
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

        assertThat(marking.scorePlants().of(Plant.Kind.RING)).isEqualTo(new Score(2, 2, 2));
        assertThat(new Approvals(answers, 100).check(Rules.DEFAULT, wrong).sampled())
                .isEqualTo(100);
        assertThat(wrong.examples()).isEmpty();
    }

    @Test
    void aTimeoutIsStillOwedItsAlerts() {
        assertThat(mark(answers(_ -> Reasons.bit(Reason.TIMEOUT), truth -> truth))
                        .scorePlants()
                        .of(Plant.Kind.RING))
                .isEqualTo(new Score(2, 2, 2));
        assertThat(wrong.count()).isZero();

        assertThat(mark(answers(_ -> Reasons.bit(Reason.TIMEOUT), _ -> 0))
                        .scorePlants()
                        .of(Plant.Kind.RING))
                .isEqualTo(new Score(2, 0, 0));
    }

    @Test
    void aPlantIsStoppedOnlyByAStrongFindingOfItsOwnKind() {
        IntUnaryOperator weakRings = truth -> truth
                | Reasons.bit(Reason.MULE)
                | (Reasons.has(truth, Reason.RING) ? Reasons.of(Reason.RING, true) : 0);

        var scores = mark(answers(weakRings, weakRings)).scorePlants();

        assertThat(scores.lines())
                .contains(
                        "planted      2 of 2 rings alerted, 0 stopped (0.0%)",
                        "               through both largest hubs: 1 of 1 alerted, 0 stopped (0.0%)",
                        "             2 of 2 chains into high-risk countries alerted, 2 stopped (100.0%)");
        assertThat(wrong.examples()).isEmpty();
    }

    @Test
    void innocentTransfersAreCountedByTheirStrongAlertsWhetherOrNotTheyTimedOut() {
        var answers = answers(_ -> 0, _ -> 0);
        var planted = Stream.concat(MERIDIAN.plants(0).stream(), MERIDIAN.plants(1).stream())
                .flatMap(plant -> plant.liveIndexes().stream())
                .toList();
        planted.forEach(index -> answers.onAlert(index.intValue(), Reason.RING, false));
        answers.onAlert(91, Reason.RING, false);
        answers.onAlert(91, Reason.NEAR_MULE, false);
        answers.onAlert(92, Reason.RING, true);
        answers.onAlert(92, Reason.NEAR_MULE, false);
        answers.onAlert(93, Reason.RING, true);
        answers.onRow(92, JUDGED.position(92), Reasons.bit(Reason.TIMEOUT));
        answers.onRow(94, JUDGED.position(94), Reasons.bit(Reason.TIMEOUT));

        assertThat(String.join("\n", mark(answers).countInnocents().lines()))
                .contains(
                        String.format(Locale.ROOT, " %,d: ", TRANSFERS - RESENDS - planted.size()),
                        "0.051% held (1), 0.101% held or in review (2), apart from 2 timeouts",
                        "0.05% had only weak alerts; strong ones: 1 ring, 2 near_mule");
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true", "false,true"})
    void anAlertOfAnotherStrengthThanItsRowIsWrong(boolean weakInRow, boolean timedOut) {
        int timeout = timedOut ? Reasons.bit(Reason.TIMEOUT) : 0;

        mark(answers(_ -> Reasons.of(Reason.RING, weakInRow) | timeout, _ -> Reasons.of(Reason.RING, !weakInRow)));

        assertThat(wrong.count()).isEqualTo(TRANSFERS - RESENDS);
    }

    @Test
    void holdingEverythingFailsTheNearMisses() {
        IntUnaryOperator alwaysRing = truth -> truth | Reasons.bit(Reason.RING);

        assertThat(mark(answers(alwaysRing, alwaysRing)).scorePlants().of(Plant.Kind.NEAR_MISS))
                .isEqualTo(new Score(2, 0, 0));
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
        // A pass_through has its own search.
        var wronglyApproved = answers.decided()
                .filter(turn -> (TRUTH[turn] & ~Reasons.bit(Reason.PASS_THROUGH)) != 0)
                .toArray();

        var checked = new Approvals(answers, TRANSFERS).check(Rules.DEFAULT.with(Reason.FROM_MULE, Effect.HOLD), wrong);

        assertThat(IntStream.of(wronglyApproved).map(turn -> TRUTH[turn]))
                .containsAll(List.of(Reason.RING, Reason.MULE, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW).stream()
                        .map(Reasons::bit)
                        .toList());
        assertThat(wrong.count()).isEqualTo(wronglyApproved.length);
        assertThat(checked.exhaustive())
                .isEqualTo(answers.decided().filter(turn -> TRUTH[turn] != 0).count());
    }

    /** This client sent the second block, and another the first. */
    @Test
    void everyMissedPassThroughIsFoundWhoeverSentItsParts() {
        var second = new Schedule(1, Share.WHOLE, Meridian.BLOCK, 1, ofSeconds(0), ofSeconds(1));
        var answers = new Answers(MERIDIAN, second);
        IntStream.range(0, Meridian.BLOCK)
                .forEach(turn -> answers.onRow(turn, JUDGED.position(Meridian.BLOCK + turn), 0));
        var missed = answers.decided()
                .filter(turn -> Reasons.has(TRUTH[Meridian.BLOCK + turn], Reason.PASS_THROUGH))
                .mapToObj(turn -> answers.describe(turn) + " was approved despite [pass_through]")
                .toList();

        new PassedOn(answers, Rules.ofNewCluster(Blueprint.DEFAULT_CURRENCY), TRANSFERS)
                .check(
                        index -> Optional.of(new Saved(JUDGED.position(index), new Event.Live(MERIDIAN.live(index)))),
                        wrong);

        assertThat(missed).isNotEmpty().containsAll(wrong.examples());
        assertThat(wrong.count()).isEqualTo(missed.size());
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
            int alerted = alerts.applyAsInt(TRUTH[turn]);
            for (var kind : Reasons.list(alerted)) {
                answers.onAlert(turn, kind, Reasons.has(Reasons.weak(alerted), kind));
            }
        }
        return answers;
    }
}
