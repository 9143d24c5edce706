package ringwatch.cluster.ledger;

import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Guarded;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;

/** Which events of a batch need a second name, as a format has it. */
record Guard(int format, Rules rules, Retention retention, Grants grants, Precondition precondition) {
    /** The change that has to wait, if the event is one. */
    Optional<Guarded> of(Event event, Signature sender) {
        return rules.hasSecondApprovals()
                ? loosening(event, sender).filter(change -> format >= 5 || !(change instanceof Guarded.Data))
                : Optional.empty();
    }

    /** It has no default, so that a new kind of event does not compile until it is judged here. */
    private Optional<Guarded> loosening(Event event, Signature sender) {
        return switch (event) {
            case Event.Flagged flagged -> when(flagged.loosens(), flagged);
            case Event.RulesChanged change -> Optional.of(change);
            case Event.ProviderChanged change -> Optional.of(change);
            case Event.Acted acted -> when(loosens(acted.action()), acted);
            // The two exceptions for the folder's token see to it that nobody is locked out, not after a restore
            // either.
            case Event.TokenGranted granted -> {
                var role = granted.grant().role();
                yield when(role != Grant.Role.BANK && !(role == Grant.Role.ADMIN && sender.isOfFolder()), granted);
            }
            case Event.TokenEnabled enabled ->
                when(
                        !sender.isOfFolder()
                                && Stream.ofNullable(grants.byHash().get(enabled.tokenHash()))
                                        .anyMatch(grant -> grant.disabled() && grant.role() != Grant.Role.BANK),
                        enabled);
            case Event.Account row ->
                when(
                        precondition.reads().contains(new Precondition.Thing.Unlinked(row.account())),
                        new Guarded.Data(row));
            case Event.Identifier link -> when(link.remove(), new Guarded.Data(link));
            case Event.HighRisk country -> when(country.remove(), new Guarded.Data(country));
            case Event.Numbered numbered ->
                when(numbered.verb() != Event.Numbered.Verb.CLAIM, new Guarded.Data(numbered));
            case Event.RetentionChanged change ->
                when(change.retention().isShorterThan(retention), new Guarded.Data(change));
            // What banks, or the hub for them, say about payments.
            case Event.Live _, Event.History _, Event.OutcomeTold _ -> Optional.empty();
            // These take rights away, or rest on the provider, which is guarded.
            case Event.TokenRevoked _, Event.SignedOut _, Event.SignedIn _ -> Optional.empty();
            // These follow from other changes, or change nothing that a check reads.
            case Event.Forgot _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.Condition _,
                    Event.Traced _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.MemberChanged _ -> Optional.empty();
        };
    }

    private boolean loosens(Action action) {
        return action.verb() == Action.Verb.RELEASE
                ? rules.needsApprovalToRelease(action.amountMinor())
                : action.flag().filter(Event.Flagged::loosens).isPresent();
    }

    private static Optional<Guarded> when(boolean loosens, Guarded change) {
        return loosens ? Optional.of(change) : Optional.empty();
    }
}
