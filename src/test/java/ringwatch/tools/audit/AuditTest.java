package ringwatch.tools.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AuditTest {
    private final CannedRecords records = new CannedRecords();

    @TempDir
    Path scratch;

    @Test
    void soundRecordsPass() throws IOException {
        var audit = audit();

        assertThat(audit.status()).as(audit.text()).isZero();
        assertThat(audit.text()).contains("5 of 5 rows", "3 of 3 alerts", "3 cases", "5 nodes", "The promises hold.");
    }

    @Test
    void anOldAlertThatRunsThroughTwoSpellingsOfOneAccountIsNotJudged() throws IOException {
        records.transfers.get("T1").put("payer", "COBADEFF:1").put("payee", "COBADEFF:1");
        records.transfers.get("T2").put("payer", "COBADEFF:1");
        records.transfers.get("T3").put("payee", "COBADEFF:1");
        records.alerts.clear();
        records.cases.clear();
        records.alerts(List.of("COBADEFF:1", "COBADEFFXXX:1", "C"));

        var audit = audit();

        assertThat(audit.status()).as(audit.text()).isZero();
        assertThat(audit.text()).contains("2 of 3 alerts");
    }

    @Test
    void aTransferThatIsNeverDecidedFails() throws IOException {
        records.totals.put("live_transfers", 6);
        assertFails("6 transfers are saved, but there are 5 rows");
    }

    @Test
    void aSecondRowFails() throws IOException {
        records.rows.add(records.rows.getFirst());
        records.totals.put("live_transfers", 6).put("decisions", 6);
        assertFails("transfer T1 has two rows", "position 1 has two rows");
    }

    @Test
    void aFeedThatIsLongerOrShorterThanItsCountFails() throws IOException {
        records.rows.add(records.rows.getFirst());
        records.alerts.removeLast();
        assertFails("decisions has more than 5 items", "alerts has 2 items, not 3");
    }

    @Test
    void anApprovedTimeoutFails() throws IOException {
        records.rows.getLast().put("decision", "approve");
        assertFails("contradicts itself", "but a lookup gives");
    }

    @Test
    void aLateCheckThatReleasesWhatItMustNotFails() throws IOException {
        List.of(1, 5, 5).forEach(records::releaseLate);
        assertFails(
                "T1 was released, and is no timeout",
                "T5 was released despite its alert for high_risk_flow",
                "T5 was resolved twice");
    }

    @Test
    void aNodeWithItsOwnOrderFails() throws IOException {
        records.rowsOfLastNode = records.rows.reversed();
        assertFails("shows other decisions");
    }

    @Test
    void aLostAlertFails() throws IOException {
        records.alerts.removeFirst();
        records.cases.removeFirst();
        records.totals.put("alerts", 2);
        assertFails("transfer T3 has no alert for [RING]");
    }

    @Test
    void aRingThatTheNodesMissTwiceFails() throws IOException {
        missTheRing();
        records.holding.remove(3);

        assertFails("transfer T3 completes a ring, and has no alert for it");
    }

    @Test
    void soDoesAMissedRingWhoseOtherLegsAreHistory() throws IOException {
        missTheRing();
        records.rows.subList(0, 2).clear();
        records.totals.put("live_transfers", 3).put("decisions", 3);

        assertFails("transfer T3 has no alert for ring, which holds");
    }

    @ParameterizedTest
    @CsvSource({"PT1S, 0", "PT2S, 1"})
    void aRowIsHeldToTheRulesOfItsOwnTime(String window, int status) throws IOException {
        missTheRing();
        records.holding.remove(3);
        records.rows.forEach(row -> row.put("rules_version", 1));
        records.pastRules.put("1", records.rules.deepCopy().put("version", 1).put("ring_window", window));
        records.rules.put("version", 9);

        var audit = audit();

        assertThat(audit.status()).as(audit.text()).isEqualTo(status);
        assertThat(audit.text()).contains("No ring of live transfers was missed (5 of 5 rows)");
    }

    @Test
    void aRowIsHeldToWhatItsReasonsDidAtTheTime() throws IOException {
        records.rules.putObject("actions").put("ring", "watch");

        assertFails("contradicts itself or its rules");
    }

    @Test
    void aLegThatHasLeftTheGraphMakesNoRing() throws IOException {
        missTheRing();
        records.holding.remove(3);
        records.forgottenThrough = 1;

        var audit = audit();

        assertThat(audit.status()).as(audit.text()).isZero();
    }

    @Test
    void anAlertThatRestsOnAFlagThatWasNeverSetFails() throws IOException {
        records.holding.remove(4);

        assertFails("transfer T4 has an alert for near_mule, which does not hold");
    }

    @Test
    void anAlertThatIsMadeLongAfterARowThatNamesItFails() throws IOException {
        records.alerts.getFirst().put("made_at", CannedRecords.at(6));

        assertFails("alert T3/ring was made 6000 ms after its row");
    }

    @Test
    void aTimeoutsAlertIsLateOnlyIfTheClusterWasServingMeanwhile() throws IOException {
        records.alerts.getLast().put("made_at", CannedRecords.at(30));
        IntStream.of(1, 2, 25, 26, 27, 28, 29, 30).forEach(records::approveAt);
        var afterAnOutage = audit();

        records.approveAt(24);

        assertThat(afterAnOutage.status()).as(afterAnOutage.text()).isZero();
        assertThat(afterAnOutage.text()).contains("1 took longer in what may have been an outage");
        assertFails("alert T5/high_risk_flow was made 30000 ms after its row");
    }

    @Test
    void anAuditThatLeavesSomeOutSaysSo() throws IOException {
        var audit = audit("--sample", 2);

        assertThat(audit.status()).as(audit.text()).isZero();
        assertThat(audit.text())
                .contains(
                        "partly  A backtest finds the same reasons (2 of 5 rows)",
                        "2 of 3 alerts",
                        "as far as they were checked");
    }

    @Test
    void aTaskThatDoesNotEndIsNotWaitedForOrCounted() {
        var never = new CompletableFuture<Integer>();

        int done = new Effort(1, Duration.ofMillis(50)).sum(List.of(never), 1, CompletableFuture::join);

        assertThat(done).isZero();
        never.complete(1);
    }

    private void missTheRing() {
        records.rows.get(2).put("decision", "approve").putArray("reasons");
        records.transfers.get("T3").put("decision", "approve").putArray("reasons");
        records.alerts.removeFirst();
        records.cases.removeFirst();
        records.totals.put("alerts", 2);
    }

    @Test
    void aSecondAlertFails() throws IOException {
        records.alerts.add(records.alerts.getFirst());
        records.totals.put("alerts", 4);
        assertFails("alert T3/ring was raised twice");
    }

    @Test
    void aWeakFindingHasAWeakAlertAndNoCase() throws IOException {
        records.rows.get(2).put("decision", "approve").putArray("reasons");
        records.rows.get(2).putArray("weak_reasons").add("ring");
        assertFails("transfer T3 has no alert for [RING]");

        records.alerts.getFirst().put("strength", "weak");
        assertFails("alert T3/ring has the wrong id or case");
    }

    @Test
    void anAlertOnAnApprovedTransferFails() throws IOException {
        records.rows.get(2).put("decision", "approve").putArray("reasons");
        assertFails("transfer T3 has an alert but no reason for [RING]");
    }

    @Test
    void aLegOneCentOutsideTheBandFails() throws IOException {
        records.transfers.get("T3").put("amount", "71.99");
        assertFails("alert T3/ring: its legs are no ring");
    }

    @Test
    void aStepToAMuleThatNothingMakesFails() throws IOException {
        records.alerts.get(1).putArray("links");
        assertFails("alert T4/near_mule: its transfers and links do not make its steps");
    }

    @Test
    void evidenceThatIsLostOrNotAnnouncedFails() throws IOException {
        records.alerts.getLast().put("announced_through", 4);
        records.transfers.remove("T1");
        assertFails("T5 lies above announced_through", "T1 is not saved");
    }

    @Test
    void aNoticeThatWentBackFails() throws IOException {
        records.announcedThrough = 4;
        assertFails("announced past its /v1/committed");
    }

    @Test
    void aCaseWithAnotherCasesAlertFails() throws IOException {
        records.cases.getFirst().withArray("alerts").add("T4/near_mule");
        records.cases.removeLast();
        assertFails("lists 2 alerts, which are not the 1 that name it", "is missing");
    }

    @Test
    void anIdThatARetentionHasFreedMayBeReportedAgain() throws IOException {
        records.forgottenThrough = 1;
        records.report("T5", List.of("Y", "Z"), 1);
        records.report("T5", List.of("D", "K"), 5);

        var audit = audit();

        assertThat(audit.status()).as(audit.text()).isZero();
    }

    @Test
    void twoReportsOfOneTransferFailUnderARetentionToo() throws IOException {
        records.forgottenThrough = 1;
        records.report("T5", List.of("D", "K"), 5);
        records.report("T5", List.of("D", "K"), 5);
        assertFails("alert T5/report was raised twice");
    }

    private void assertFails(String... faults) throws IOException {
        var audit = audit();
        assertThat(audit.text()).contains(faults).contains("BROKEN");
        assertThat(audit.status()).isOne();
    }

    private Ran audit(Object... options) throws IOException {
        try (var nodes = new FakeNodes(Files.createTempDirectory(scratch, "audit"), records::answer)) {
            return Ran.command(Stream.concat(Stream.of("audit", "--dir", nodes.dir(), "--wait", 0), Stream.of(options))
                    .toArray());
        }
    }
}
