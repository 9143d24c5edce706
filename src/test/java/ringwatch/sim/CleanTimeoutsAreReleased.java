package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Signature;
import ringwatch.base.model.Transfer;

/**
 * A late check releases only a timeout that waits, that the oracle would have let through, and that nobody has spoken against. It
 * releases every one that nothing at all has happened to.
 */
final class CleanTimeoutsAreReleased implements Checker {
    private final Witness witness;

    /** What a restore brought is left to people. */
    private long restoredThrough;

    CleanTimeoutsAreReleased(Witness witness) {
        this.witness = witness;
    }

    void onRestored() {
        restoredThrough = witness.ledger.lastPosition();
    }

    /** Tells whether all that are due now have been released since. */
    BooleanSupplier dueNow() {
        var rules = witness.ledger.policy().rules();
        var timeouts = witness.rows.stream().filter(Row::timedOut).toList();
        if (timeouts.isEmpty() || !rules.releasesCleanTimeouts() || witness.cutoff.since() > 0) {
            return () -> true;
        }
        var spokenOf = witness.saved.stream()
                .flatMap(saved -> saved.event() instanceof Event.Acted(var action) && action.report() != null
                        ? Stream.of(action.subject(), action.report().payee())
                        : subjectOf(saved.event()))
                .collect(Collectors.toSet());
        var disputed = new HashSet<Name>();
        var touched = Stream.concat(
                        spokenOf.stream(),
                        witness.alerts.stream()
                                .filter(alert -> !alert.evidence().weak())
                                .flatMap(alert -> alert.cited().stream()))
                .collect(Collectors.toSet());
        // An alert, even a weak one, ties its transfer to the other legs and their accounts.
        witness.alerts.stream()
                .filter(alert -> Stream.concat(alert.cited().stream(), alert.evidence().accounts().stream())
                        .anyMatch(spokenOf::contains))
                .forEach(alert -> disputed.add(alert.transfer()));
        var due = timeouts.stream()
                .filter(row -> !disputed.contains(row.id()))
                .filter(row -> row.position() > restoredThrough)
                .map(row -> witness.at(row.position(), row.id()).orElseThrow().transfer())
                .filter(it -> Stream.of(it.id(), it.payer(), it.payee()).noneMatch(touched::contains)
                        && !rules.needsApprovalToRelease(it.amountMinor()))
                .map(Transfer::id)
                .collect(Collectors.toCollection(HashSet::new));
        int[] next = {witness.saved.size()};
        return () -> {
            while (next[0] < witness.saved.size()) {
                subjectOf(witness.saved.get(next[0]++).event()).forEach(due::remove);
            }
            return due.isEmpty() || witness.cutoff.since() > 0;
        };
    }

    @Override
    public void atEnd() {
        var timeouts =
                witness.rows.stream().filter(Row::timedOut).map(Row::position).collect(Collectors.toSet());
        var policy = witness.firstPolicy;
        var rulesAt = new TreeMap<>(Map.of(0L, policy.rules()));
        var spokenOf = new HashMap<Name, Long>();
        var actedOn = new HashSet<Long>();
        var mules = new HashMap<Name, Long>();
        for (var saved : witness.saved) {
            if (saved.event() instanceof Event.RulesChanged) {
                policy = policy.after(saved);
                rulesAt.put(saved.position(), policy.rules());
            }
            if (saved.event() instanceof Event.Acted(var action)
                    && action.by().equals(Signature.LATE_CHECK)
                    && saved.position() > restoredThrough) {
                long position = action.transferPosition();
                var first = witness.at(position, action.subject()).orElseThrow();
                var transfer = first.transfer();
                var rulesThen =
                        Objects.requireNonNull(rulesAt.floorEntry(position)).getValue();
                require(
                        policy.rules().releasesCleanTimeouts()
                                && timeouts.contains(position)
                                && position > restoredThrough,
                        "A late check releases only a timeout, and only under its rule",
                        saved);
                require(
                        !policy.rules().needsApprovalToRelease(transfer.amountMinor()),
                        "A late check passes no second approval",
                        saved);
                require(
                        first.reasons().stream()
                                .noneMatch(reason -> witness.oracle.isStrong(position, reason)
                                        && !rulesThen.watches(reason, transfer.id())),
                        "A late check releases nothing that the oracle stops",
                        saved);
                require(
                        spokenOf.getOrDefault(transfer.id(), 0L) < position && !actedOn.contains(position),
                        "A late check releases once, and only what nobody has acted on",
                        saved);
                require(
                        !mules.containsKey(transfer.payer()) && mules.getOrDefault(transfer.payee(), 0L) < position,
                        "A late check pays from no mule, and to no new one",
                        saved);
            }
            if (saved.event() instanceof Event.Flagged(var account, var flag, boolean remove) && flag == Flag.MULE) {
                mules.compute(account, (_, since) -> remove ? null : since == null ? (Long) saved.position() : since);
            } else if (saved.event() instanceof Event.Acted(var action)
                    && action.verb().resolvesTransfer()
                    && action.transferPosition() > 0) {
                // It may name a forgotten transfer, whose id another has since taken.
                actedOn.add(action.transferPosition());
            } else if (!(saved.event() instanceof Event.Acted(var action) && action.verb() == Action.Verb.OPEN_CASE)) {
                subjectOf(saved.event()).forEach(subject -> spokenOf.put(subject, saved.position()));
            }
        }
    }

    private static Stream<Name> subjectOf(Event event) {
        return switch (event) {
            case Event.Acted(var action) -> Stream.of(action.subject());
            case Event.OutcomeTold(var outcome) -> Stream.of(outcome.transfer());
            case Event.Flagged flagged -> Stream.of(flagged.subject());
            case Event.Requested(var request) -> subjectOf(request.change().event());
            default -> Stream.of();
        };
    }
}
