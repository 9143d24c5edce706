package ringwatch.serve.casework;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Movement;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.Tally;

/**
 * A transfer with its row, the alerts that it raised, what analysts did about it, and what became of it.
 *
 * @param findings its alerts that have a case: the strong ones, and then the weak ones that an analyst has opened one from
 */
public record TransferFile(
        StoredTransfer stored,
        List<Indexes.Finding> findings,
        List<Alert> weakAlerts,
        History history,
        OutcomeHistory outcomes) {
    public Transfer transfer() {
        return stored.payment().transfer();
    }

    public long position() {
        return stored.position();
    }

    TransferFile with(StoredTransfer known) {
        return new TransferFile(known, findings, weakAlerts, history, outcomes);
    }

    public TransferFile with(OutcomeHistory told) {
        return new TransferFile(stored, findings, weakAlerts, history, told);
    }

    Citations.Cited asCited() {
        return new Citations.Cited(transfer().id(), position());
    }

    public Optional<String> caseOf(Reason kind) {
        return findings.stream()
                .filter(finding -> finding.kind() == kind)
                .map(Indexes.Finding::caseId)
                .findFirst();
    }

    public List<Indexes.Finding> strongFindings() {
        return findings.stream()
                .filter(finding -> !OpenedCases.isId(finding.caseId()))
                .toList();
    }

    /** A watched one bars no release. */
    List<Indexes.Finding> unwatchedFindings() {
        return findings.stream().filter(finding -> !finding.watched()).toList();
    }

    /** Whether its checks have found what would have stopped it in time. */
    boolean hasStoppingFinding() {
        return strongFindings().stream().anyMatch(finding -> !finding.watched());
    }

    boolean hasAlertIn(String caseId) {
        return findings.stream().anyMatch(finding -> finding.caseId().equals(caseId));
    }

    /** Whether its payee's mule flag came after its check, which therefore did not know of it. A flag that is only repeated is no news. */
    boolean isOutdatedBy(Standing.Flags payee) {
        boolean knewOfIt = payee.lastClearing() < stored.position()
                && findings.stream().anyMatch(finding -> finding.kind() == Reason.MULE);
        return payee.mule().set() && payee.mule().since() > stored.position() && !knewOfIt;
    }

    /** The checks of all transfers through the position have ended, and their alerts are stored. */
    boolean isBeingChecked(long checkedThrough) {
        return unwatchedFindings().isEmpty() && stored.position() > checkedThrough;
    }

    public Movement movement() {
        return movementBy(outcomes.tally());
    }

    /** If its outcomes added up to this. */
    Movement movementBy(Tally told) {
        return Movement.of(
                told,
                transfer().amountMinor(),
                history.resolution().map(entry -> entry.action().verb()).orElse(null),
                !lacksRow() && !wasStopped());
    }

    boolean wouldBeUndoneBy(PaymentOutcome further) {
        return outcomes.tally().with(further).undoes(transfer().amountMinor());
    }

    /** By the returns that stand. Their charges count once they make it whole. */
    public long returnedMinor() {
        var told = outcomes.tally();
        return !told.isRejected() && told.undoes(transfer().amountMinor())
                ? transfer().amountMinor()
                : told.returnedMinor();
    }

    /** How much of it is with its payee. */
    public long keptMinor() {
        return movement() == Movement.PAID ? transfer().amountMinor() - returnedMinor() : 0;
    }

    /** Whether it waits or may yet wait: for its first decision, or again, since only returns have ended its wait. */
    boolean mayYetWait() {
        return movementBy(Tally.NONE) == Movement.WAITING && !outcomes.tally().isFinal();
    }

    /** For a refusal to release or reject one that is not {@linkplain #isWaiting waiting}. */
    public String whyNotWaiting() {
        return outcomes.standingKind()
                .map(kind -> "the transfer waits no longer: its bank has said that it was "
                        + kind.name().toLowerCase(Locale.ROOT))
                .orElse(wasStopped() ? "the transfer waits no longer" : "the transfer is neither held nor in review");
    }

    public boolean lacksRow() {
        return stored.row() == null && stored.payment() instanceof Event.Live;
    }

    /** Held or in review, with neither a resolution nor an outcome. */
    public boolean isWaiting() {
        return wasStopped() && movement() == Movement.WAITING;
    }

    /** Held or in review, whether or not someone has resolved it since. */
    public boolean wasStopped() {
        var row = stored.row();
        return row != null && row.decision() != Decision.APPROVE;
    }
}
