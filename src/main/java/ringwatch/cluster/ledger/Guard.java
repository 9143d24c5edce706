package ringwatch.cluster.ledger;

import java.util.Optional;
import java.util.Set;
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
record Guard(int format, Rules rules, Retention retention, Grants grants, Set<Precondition.Thing> reads) {
    /** The change that has to wait, if the event is one. */
    Optional<Guarded> of(Event event, Signature sender) {
        return rules.hasSecondApprovals()
                ? loosening(event, sender)
                        .filter(change -> LogRule.GUARDS_DATA.holdsIn(format) || waitsInFormat4(change))
                : Optional.empty();
    }

    private Optional<Guarded> loosening(Event event, Signature sender) {
        return switch (event) {
            case Event.Flagged flagged -> when(flagged.loosens(), flagged);
            case Event.RulesChanged change -> when(!savesTheFile(change), change);
            case Event.ProviderChanged change -> Optional.of(change);
            case Event.Acted acted -> when(loosens(acted.action()), acted);
            // That the folder's token may make an admin, and enable anyone after a restore, keeps all from being locked
            // out.
            case Event.TokenGranted granted ->
                when(!sender.isOfFolder() || granted.grant().role() == Grant.Role.ANALYST, granted);
            case Event.TokenEnabled enabled ->
                when(!sender.isOfFolder() && grantOf(enabled).anyMatch(Grant::disabled), enabled);
            case Event.OutcomeTold told
            when told.outcome().paysMinor() > 0 ->
                when(rules.needsApprovalToRelease(told.outcome().paysMinor()), new Guarded.Data(told));
            // Of any amount, since a small leg can be what links a large payment to a mule. A bank answers for its own
            // payments, and the folder's token could make a bank's.
            case Event.OutcomeTold told ->
                when(
                        told.outcome().undoes() && !sender.isOfFolder() && !grants.isOfBank(sender),
                        new Guarded.Data(told));
            case Event.Account row ->
                when(reads.contains(new Precondition.Thing.Unlinked(row.account())), new Guarded.Data(row));
            case Event.Identifier link ->
                when(
                        link.remove() || reads.contains(new Precondition.Thing.Holders(link.identifier(), true)),
                        new Guarded.Data(link));
            case Event.HighRisk country -> when(country.remove(), new Guarded.Data(country));
            case Event.Numbered numbered ->
                when(numbered.verb() != Event.Numbered.Verb.CLAIM, new Guarded.Data(numbered));
            case Event.RetentionChanged change ->
                when(change.retention().isShorterThan(retention), new Guarded.Data(change));
            // These cannot wait. Nodes take them from no sign-in.
            case Event.Live _, Event.History _ -> Optional.empty();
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
                    Event.Operated _,
                    Event.MemberChanged _ -> Optional.empty();
        };
    }

    private boolean waitsInFormat4(Guarded change) {
        return switch (change) {
            case Guarded.Data _ -> false;
            case Event.TokenGranted(var grant) -> grant.role() != Grant.Role.BANK;
            case Event.TokenEnabled enabled -> grantOf(enabled).anyMatch(grant -> grant.role() != Grant.Role.BANK);
            case Event.Flagged _, Event.RulesChanged _, Event.Acted _, Event.ProviderChanged _ -> true;
        };
    }

    /** Only a node marks a rule so, and only one by which it goes already. */
    private boolean savesTheFile(Event.RulesChanged change) {
        return change.values().texts().stream()
                .anyMatch(text -> text.fromFile() && rules.text(text.name()).isEmpty());
    }

    private Stream<Grant> grantOf(Event.TokenEnabled enabled) {
        return Stream.ofNullable(grants.byHash().get(enabled.tokenHash()));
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
