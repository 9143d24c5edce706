package ringwatch.serve.casework;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.serve.casework.Ruling.Cause;

/**
 * The rules for releasing and rejecting money. A person must have seen the transfer's whole {@link Standing}, and to release it, must
 * overrule each objection. Where nobody reads its file, it must be undisputed. The ways differ only in which transfers they pass over.
 */
public final class ResolutionRules {
    private ResolutionRules() {}

    /**
     * The one rule, which every other way with a person in it ends in.
     *
     * @param despite the {@link Overruling#despite} that its author was given, or 0
     */
    public static Ruling forOne(Action wish, Viewpoint view, long despite, Standing standing) {
        if (!standing.file().isWaiting()) {
            return new Ruling.Refused(standing.file().whyNotWaiting());
        }
        return view.missed(standing.bearings(), wish.verb())
                .<Ruling>map(Ruling.Refused::new)
                .orElseGet(() -> wish.verb() == Action.Verb.RELEASE
                                && !standing.objections().isEmpty()
                                && despite != new Overruling(standing.objections()).despite()
                        ? new Ruling.Objected(new Overruling(standing.objections()))
                        : allow(wish, standing));
    }

    /** Why a release that was asked for may not be approved now. The second name overrules no objection that the first did not. */
    public static Optional<String> barToApproval(
            ApprovalRequest request, Action release, Viewpoint view, Standing standing) {
        if (standing.file().position() != release.transferPosition()) {
            return Optional.of("the transfer waits no longer");
        }
        var since = standing.objections().stream()
                .filter(objection -> !Overruling.isOverruledBy(request, release, objection))
                .toList();
        if (!since.isEmpty()) {
            return Optional.of(new Overruling(since).text());
        }
        long despite = new Overruling(standing.objections()).despite();
        return forOne(release, view, despite, standing) instanceof Ruling.Refused(var cause)
                ? Optional.of(cause)
                : Optional.empty();
    }

    /** For one of all the timeouts that were listed as clean. */
    public static Ruling forCleanTimeout(Action wish, Viewpoint view, Standing standing) {
        if (!standing.file().isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        }
        return standing.isClean() && forOne(wish, view, 0, standing) instanceof Ruling.Allowed allowed
                ? allowed
                : new Ruling.Spared(Cause.CHANGED_SINCE);
    }

    /** For a timeout whose checks have ended. Nobody has looked at it, so it is paid only if nothing at all speaks against that. */
    static Ruling forLateCheck(Rules rules, long nowMicros, Standing standing) {
        var why = "Its checks ended late, and would have approved it";
        return unattended(rules, own(Action.Verb.RELEASE, Signature.LATE_CHECK, why, nowMicros, standing), standing);
    }

    /** For a transfer whose time is up. What {@link #forLateCheck} releases, or will if its checks find nothing, does not expire. */
    static Ruling forExpiry(Rules rules, ExpiryPause restore, long nowMicros, Standing standing) {
        var file = standing.file();
        if (!file.isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        }
        var row = requireNonNull(file.stored().row());
        if (row.decidedAtMicros() > nowMicros - rules.holdForMicros()) {
            return new Ruling.Refused("its time is not up");
        } else if (rules.releasesCleanTimeouts()
                && row.timedOut()
                && !restore.brought(file.position())
                && forLateCheck(rules, nowMicros, standing.asIfChecked()) instanceof Ruling.Allowed) {
            return forLateCheck(rules, nowMicros, standing);
        }
        var why = "Unresolved after " + RuleValues.window(rules.holdForMicros());
        return unattended(
                rules, own(rules.onExpiry().orElseThrow(), Signature.EXPIRY, why, nowMicros, standing), standing);
    }

    /**
     * For a bank's own payment that waits. It is shown nothing of the standing, so it can overrule nothing, and a refusal has no cause.
     *
     * @param ofRow the rules that the payment was checked under
     * @param mayResolve the decisions that are left to banks
     */
    public static Optional<Action> forBank(
            Rules rules, Rules ofRow, List<Decision> mayResolve, Action wish, Standing standing) {
        var file = standing.file();
        // A timeout says review, whatever its checks found later.
        boolean isHubsHold = !mayResolve.contains(Decision.HOLD)
                && requireNonNull(file.stored().row()).timedOut()
                && file.unwatchedFindings().stream()
                        .map(Indexes.Finding::kind)
                        .anyMatch(kind -> Reason.CHECKED.contains(kind)
                                && ofRow.effectOf(kind, file.transfer().id()) == Effect.HOLD);
        return unattended(rules, wish, standing, !isHubsHold && !standing.isInTakenCase() && standing.isUnopposed())
                        instanceof Ruling.Allowed(var action)
                ? Optional.of(action)
                : Optional.empty();
    }

    private static Ruling unattended(Rules rules, Action wish, Standing standing) {
        return unattended(rules, wish, standing, standing.isUndisputed());
    }

    private static Ruling unattended(Rules rules, Action wish, Standing standing, boolean mayBePaid) {
        if (!standing.file().isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        } else if (wish.verb() == Action.Verb.REJECT) {
            return allow(wish, standing);
        } else if (rules.needsApprovalToRelease(standing.file().transfer().amountMinor())) {
            return new Ruling.Refused("it needs a second approval");
        }
        return mayBePaid ? allow(wish, standing) : new Ruling.Spared(Cause.CHANGED_SINCE);
    }

    private static Action own(Action.Verb verb, String by, String why, long nowMicros, Standing standing) {
        return new Action(Action.Target.TRANSFER, standing.file().transfer().id(), verb, by, nowMicros, why, 0, 0);
    }

    /**
     * For one of all the transfers of a case. That the case is open is overruled here. No transfer is released that another
     * case has a claim on, and none is rejected that is only evidence here and has its alert elsewhere.
     */
    public static Ruling forAllOfCase(String caseId, Action wish, Viewpoint view, Standing standing) {
        var file = standing.file();
        boolean pays = wish.verb() == Action.Verb.RELEASE;
        var resolved = view.missed(
                Stream.concat(
                                file
                                        .history()
                                        .resolution()
                                        .flatMap(last -> Deed.of(last.position(), last.action()))
                                        .stream(),
                                standing.around().cases().stream()
                                        .filter(each -> each.state().id().equals(caseId))
                                        .flatMap(each -> each.resolutions().stream()))
                        .flatMap(deed -> deed.asResolutionBefore(wish.verb())),
                wish.verb());
        if (resolved.isPresent()) {
            return new Ruling.Refused(resolved.get());
        } else if (!file.isWaiting()) {
            return new Ruling.Spared(Cause.NOT_WAITING);
        }
        boolean isElsewhere = file.unwatchedFindings().stream()
                .map(Indexes.Finding::caseId)
                .anyMatch(id -> !id.equals(caseId) && !(pays && isFalseAlarm(id, standing)));
        if (isElsewhere && (pays || !file.hasAlertIn(caseId))) {
            return new Ruling.Spared(Cause.IN_OTHER_CASES);
        }
        var others = standing.objections().stream()
                .filter(each -> each.ground() != Ground.OPEN_CASE || !caseId.equals(each.subject()))
                .toList();
        if (pays && !others.isEmpty()) {
            return new Ruling.Objected(new Overruling(others));
        } else if (pays && standing.awaitsApproval()) {
            return new Ruling.Spared(Cause.AWAITING_APPROVAL);
        } else if (standing.bearings().anyMatch(each -> view.hides(each, wish.verb()))) {
            return new Ruling.Spared(Cause.CHANGED_SINCE);
        }
        var ruling = forOne(wish, view, new Overruling(standing.objections()).despite(), standing);
        return pays && ruling instanceof Ruling.Allowed && standing.wasClearedAfter(view.statedPosition(), caseId)
                ? new Ruling.Spared(Cause.CHANGED_SINCE)
                : ruling;
    }

    private static boolean isFalseAlarm(String caseId, Standing standing) {
        return standing.cases().stream()
                .map(Standing.InCase::status)
                .anyMatch(status ->
                        status.id().equals(caseId) && status.outcome().equals(Optional.of(Action.Verb.FALSE_ALARM)));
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

    private static Ruling allow(Action wish, Standing standing) {
        var action = wish.forTransferAt(standing.file().position())
                .ofAmount(standing.file().transfer().amountMinor());
        return new Ruling.Allowed(
                wish.verb() == Action.Verb.RELEASE ? new Overruling(standing.objections()).onRecordOf(action) : action);
    }
}
