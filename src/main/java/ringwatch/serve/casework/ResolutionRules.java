package ringwatch.serve.casework;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;
import ringwatch.serve.casework.Ruling.Cause;
import ringwatch.serve.casework.Standing.Objection;

/** The rules for releasing and rejecting money. Each is a function of a wish, what its author had seen, and a {@link Standing}. */
public final class ResolutionRules {
    private ResolutionRules() {}

    /**
     * For one transfer that is not resolved yet.
     *
     * @param despite the {@link Ruling.Objected#despite} that its author was given, or 0
     */
    public static Ruling forOne(Action wish, Viewpoint view, long despite, Standing standing) {
        if (!standing.file().wasStopped()) {
            return new Ruling.Refused("the transfer is neither held nor in review");
        }
        return view.missedChange(standing, wish.verb())
                .or(() -> view.missedAlert(standing))
                .<Ruling>map(Ruling.Refused::new)
                .orElseGet(() -> weigh(wish, standing, standing.objections(), despite));
    }

    /**
     * Why a release that was asked for may not be approved now. Only the objections that the request overruled by name may stand, and only
     * if they have not arisen anew. The second name alone overrules none.
     *
     * @param seen what the approver has seen, if that is more than the request had
     */
    public static Optional<String> barToApproval(
            ApprovalRequest request, Action release, String approver, ReadMark seen, Standing standing) {
        if (standing.file().position() != release.transferPosition()
                || !standing.file().isWaiting()) {
            return Optional.of("the transfer waits no longer");
        }
        var since = standing.objections().stream()
                .filter(objection -> objection.position() >= request.position()
                        || !release.overruled().contains(objection.text()))
                .toList();
        var view = new Viewpoint(
                List.of(approver, release.by()),
                new ReadMark(
                        Math.max(seen.position(), request.position()),
                        Math.max(seen.alerts(), request.alertsThrough())),
                false);
        return since.isEmpty()
                ? view.missedChange(standing, release.verb())
                        .or(() -> view.missedAlert(standing))
                        .map(
                                missed -> missed
                                        + ". Read the transfer's file, and answer with its read_at as seen and its alerts_through")
                : Optional.of(new Ruling.Objected(since).text());
    }

    /** For one of all the timeouts that were listed as clean. */
    public static Ruling forCleanTimeout(Action wish, Viewpoint view, Standing standing) {
        if (!standing.file().isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        }
        if (!standing.isClean() || view.missedChange(standing, wish.verb()).isPresent()) {
            return new Ruling.Spared(Cause.CHANGED_SINCE);
        }
        return allow(wish, standing);
    }

    /** For a transfer whose time is up. Nobody has looked at it, so it is paid only if nothing at all speaks against that. */
    static Ruling forExpiry(Rules rules, long nowMicros, Standing standing) {
        var transfer = standing.file().transfer();
        var why = "Unresolved after " + RuleValues.window(rules.holdForMicros());
        var wish = new Action(
                Action.Target.TRANSFER,
                transfer.id(),
                rules.onExpiry().orElseThrow(),
                Signature.EXPIRY,
                nowMicros,
                why,
                0,
                0);
        if (!standing.file().isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        } else if (requireNonNull(standing.file().stored().row()).decidedAtMicros()
                > nowMicros - rules.holdForMicros()) {
            return new Ruling.Refused("its time is not up");
        } else if (wish.verb() == Action.Verb.REJECT) {
            return allow(wish, standing);
        } else if (rules.needsApprovalToRelease(transfer.amountMinor())) {
            return new Ruling.Refused("it needs a second approval");
        }
        return standing.isUndisputed() ? allow(wish, standing) : new Ruling.Spared(Cause.CHANGED_SINCE);
    }

    /**
     * For one of all the transfers of a case. That the case is open is no objection here. No transfer is released that another
     * case has a claim on, and none is rejected that is only evidence here and has its alert elsewhere.
     */
    public static Ruling forAllOfCase(String caseId, Action wish, Viewpoint view, Standing standing) {
        var file = standing.file();
        var stale = standing.cases().stream()
                .filter(inCase -> inCase.status().id().equals(caseId))
                .flatMap(inCase -> view.missedIn(inCase.status().history()).stream())
                .findFirst()
                .or(() -> file.history()
                        .resolutionByColleague(view.author(), view.seen().position())
                        .map(ResolutionRules::resolvedSince));
        if (stale.isPresent()) {
            return new Ruling.Refused(stale.get());
        } else if (!file.isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        }
        boolean isElsewhere =
                file.findings().stream().anyMatch(own -> !own.caseId().equals(caseId));
        if (isElsewhere && (wish.verb() == Action.Verb.RELEASE || !file.hasAlertIn(caseId))) {
            return new Ruling.Spared(Cause.IN_OTHER_CASES);
        }
        var objections = standing.objections().stream()
                .filter(each -> each.ground() != Standing.Ground.OPEN_CASE || !caseId.equals(each.caseId()))
                .toList();
        var ruling = weigh(wish, standing, objections, 0);
        return view.missedChange(standing, wish.verb())
                .or(() -> view.missedAlert(standing, other -> !other.equals(caseId)))
                .filter(_ -> ruling instanceof Ruling.Allowed)
                .<Ruling>map(Ruling.Refused::new)
                .orElse(ruling);
    }

    /** A request names even the objection that needed no overruling, that its own case is open. So its approval can tell all others. */
    public static Action asRequested(Action allowed, Standing standing, Rules rules) {
        return allowed.verb() == Action.Verb.RELEASE && rules.needsApprovalToRelease(allowed.amountMinor())
                ? allowed.despite(new Ruling.Objected(standing.objections()).text())
                : allowed;
    }

    /** The confirmation that leaves nothing to release among a case's alerts through a number. */
    public static Optional<History.Entry> confirmationOfAll(CaseState state, long through) {
        return state.history()
                .confirmation()
                .filter(entry -> through <= entry.action().alertsThrough()
                        || state.lastClosing()
                                .filter(Action.Verb.CONFIRM::equals)
                                .isPresent());
    }

    /** A page of a case is out of date once a colleague has released or rejected one of the case's transfers. */
    public static String resolvedSince(History.Entry byColleague) {
        var action = byColleague.action();
        var deed = action.verb() == Action.Verb.RELEASE ? "released" : "rejected";
        return "%s has since %s the case's transfer %s".formatted(action.by(), deed, action.subject());
    }

    private static Ruling weigh(Action wish, Standing standing, List<Objection> objections, long despite) {
        if (wish.verb() != Action.Verb.RELEASE || objections.isEmpty()) {
            return allow(wish, standing);
        }
        var objected = new Ruling.Objected(objections);
        return objected.isOverruledBy(despite) ? allow(wish.despite(objected.text()), standing) : objected;
    }

    private static Ruling allow(Action wish, Standing standing) {
        return new Ruling.Allowed(wish.forTransferAt(standing.file().position())
                .ofAmount(standing.file().transfer().amountMinor()));
    }
}
