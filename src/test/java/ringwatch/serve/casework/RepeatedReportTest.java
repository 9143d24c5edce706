package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.RepeatedReport.Copy;

class RepeatedReportTest {
    private static final Transfer PAID = new Transfer(Name.of("T1"), Name.of("A"), Name.of("B"), 1, 1, false, null);

    @Test
    void onlyANewReasonIsANewReport() {
        var first = List.of(counted(10, "odd", 0));

        assertThat(RepeatedReport.of("proof", first, List.of(5L))).isEqualTo(saves(true, "proof", 0));
        assertThat(RepeatedReport.of("odd", first, List.of(5L))).isEqualTo(nothing(true));
        assertThat(RepeatedReport.of("more", List.of(first.getFirst(), counted(15, "more", 0)), List.of(20L)))
                .isEqualTo(nothing(false));
        assertThat(RepeatedReport.of("odd", first, List.of(20L))).isEqualTo(nothing(false));
        assertThat(RepeatedReport.of("proof", first, List.of(20L))).isEqualTo(saves(true, "proof", 0));
    }

    @Test
    void aLateCopyOfADismissedReportLeavesTheNewOneStanding() {
        var both = List.of(counted(10, "odd", 0), counted(30, "proof", 0));

        assertThat(RepeatedReport.of("odd", both, List.of(20L))).isEqualTo(nothing(true));
        assertThat(RepeatedReport.of("proof", both, List.of(20L, 40L))).isEqualTo(nothing(false));
    }

    @Test
    void aReportFromBeforeFormat6CountsFromItsFirstPositionOnceItIsSentAgain() {
        var old = new History.Entry(10, Action.reporting(PAID, 1, "north", 1, "odd"), true);

        assertThat(RepeatedReport.of("odd", List.of(old), List.of(20L))).isEqualTo(saves(false, "odd", 10));
        assertThat(RepeatedReport.of("other words", List.of(old), List.of())).isEqualTo(saves(true, "other words", 10));
        assertThat(RepeatedReport.of("odd", List.of(old, counted(30, "odd", 0)), List.of(20L)))
                .as("0.4.0 has saved a copy that lost its verdict")
                .isEqualTo(saves(false, "odd", 10));
        assertThat(RepeatedReport.of("odd", List.of(old, counted(30, "odd", 10)), List.of(20L)))
                .isEqualTo(nothing(false));
    }

    @Test
    void reportsOfTwoPaymentsWithOneIdShareNoCase() {
        assertThat(Alert.ofReport(PAID, 1, false).apartFromNamesakes().caseId())
                .isNotEqualTo(
                        Alert.ofReport(PAID, 2, false).apartFromNamesakes().caseId());
    }

    private static History.Entry counted(long position, String why, long firstAt) {
        var report = new Action.Report(PAID.payee(), "case", true, firstAt);
        return new History.Entry(
                position, Action.reporting(PAID, 1, "north", 1, why).counting(report, null), true);
    }

    private static RepeatedReport nothing(boolean stands) {
        return new RepeatedReport(stands, Optional.empty());
    }

    private static RepeatedReport saves(boolean stands, String why, long firstAt) {
        return new RepeatedReport(stands, Optional.of(new Copy(why, firstAt)));
    }
}
