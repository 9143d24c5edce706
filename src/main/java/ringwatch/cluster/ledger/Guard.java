package ringwatch.cluster.ledger;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Guarded;
import ringwatch.base.model.Operation;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;

/**
 * Which events of a batch need a second name, as a format has it. Each needs one, unless it says here why one name is enough.
 * No switch has a default, and the patterns of all that can let money pass list every field. So a new kind, verb, flag, role or
 * field does not compile until it has been judged.
 */
record Guard(int format, Rules rules, Retention retention, Grants grants, Set<Thing> reads) {
    private sealed interface Need {}

    private record SecondName(Guarded change) implements Need {}

    /** Why one name is enough. */
    private enum OneName implements Need {
        /** It can only add a finding or a warning, or take a right away. */
        TIGHTENS,
        /** No check reads it, and it gives nobody a right. */
        BEARS_ON_NOTHING,
        /** It follows from a change that has had its second name, or is that name's answer. */
        FOLLOWS,
        BELOW_THE_AMOUNT,
        /** A bank answers for its own payments. Nodes take them from no admin but the {@code submitters}. */
        OWN_PAYMENT,
        /** To reject a payment, and to work and close a case, is one analyst's job. It pays nothing that waits, and ends no report. */
        CASEWORK,
        /** So that nobody is locked out, the token of the cluster's folder can make an admin or a bank, and do what they could. */
        FOLDER
    }

    /** The change that has to wait, if the event is one. */
    Optional<Guarded> of(Event event, Signature sender) {
        return rules.hasSecondApprovals() && needOf(event, sender) instanceof SecondName(var change)
                ? Optional.of(change).filter(_ -> LogRule.GUARDS_DATA.holdsIn(format) || waitsInFormat4(change))
                : Optional.empty();
    }

    private Need needOf(Event event, Signature sender) {
        return switch (event) {
            case Event.Live(var _), Event.History(var _) -> OneName.OWN_PAYMENT;
            // Only the shards can tell what a row takes away, and Account.unlinks weighs each of its fields.
            case Event.Account(var account, var _, var _, var _) ->
                unless(!reads.contains(new Thing.Unlinked(account)), OneName.TIGHTENS, event);
            case Event.Identifier(var _, var identifier, boolean remove) ->
                unless(!remove && !reads.contains(new Thing.Holders(identifier, true)), OneName.TIGHTENS, event);
            case Event.Flagged(var _, var flag, boolean remove) ->
                unless(protects(flag) != remove, OneName.TIGHTENS, event);
            case Event.HighRisk(var _, boolean remove) -> unless(!remove, OneName.TIGHTENS, event);
            case Event.Numbered(var _, var verb, var _, boolean _) ->
                unless(verb == Event.Numbered.Verb.CLAIM, OneName.OWN_PAYMENT, event);
            case Event.RulesChanged(var values, var _) -> unless(savesTheFile(values), OneName.FOLLOWS, event);
            case Event.RetentionChanged(var next) -> unless(!next.isShorterThan(retention), OneName.TIGHTENS, event);
            case Event.ProviderChanged _ -> second(event);
            case Event.TokenGranted(Grant(var _, var _, var role, boolean _, long _, boolean _)) ->
                unless(sender.isOfFolder() && isFoldersToGive(role), OneName.FOLDER, event);
            case Event.TokenEnabled(var hash) ->
                sender.isOfFolder()
                        ? OneName.FOLDER
                        : unless(grantOf(hash).noneMatch(Grant::disabled), OneName.BEARS_ON_NOTHING, event);
            case Event.Acted acted -> needOf(acted);
            case Event.OutcomeTold(var outcome) -> needOf(outcome, sender);
            case Event.TokenRevoked(var _), Event.SignedOut(var _) -> OneName.TIGHTENS;
            case Event.SignedIn(var _, var _, long _), Event.Forgot(var _), Event.Requested _, Event.Answered _ ->
                OneName.FOLLOWS;
            case Event.Operated(Operation.Rotation _) -> OneName.FOLDER;
            case Event.Operated(Operation.Loss _),
                    Event.Operated(Operation.ClockReset _),
                    Event.Condition _,
                    Event.Traced _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.MemberChanged _ -> OneName.BEARS_ON_NOTHING;
        };
    }

    private Need needOf(Event.Acted acted) {
        // But for the verb, the amount and what it overrules, these say who did it, why, to what, and what she had
        // seen.
        return switch (acted.action()) {
            case Action(
                    var _,
                    var _,
                    var verb,
                    var _,
                    long _,
                    var _,
                    long _,
                    long _,
                    var _,
                    long _,
                    var _,
                    long amountMinor,
                    var _,
                    var overruled,
                    var _) ->
                switch (verb) {
                    case RELEASE -> unless(!rules.needsApprovalToRelease(amountMinor), OneName.BELOW_THE_AMOUNT, acted);
                    case UNFLAG_MULE, EXEMPT, TRUST -> second(acted);
                    case FALSE_ALARM -> unless(!guardsReports(acted), OneName.CASEWORK, acted);
                    // One bank's report stops payments only while it is confirmed.
                    case REOPEN -> unless(overruled.isEmpty() || !guardsReports(acted), OneName.CASEWORK, acted);
                    case NOTE, OPEN_CASE, REPORT, DECLINE, WITHDRAW, FLAG_MULE, UNEXEMPT, DISTRUST -> OneName.TIGHTENS;
                    case TAKE, PUT_BACK, CONFIRM, REJECT -> OneName.CASEWORK;
                };
        };
    }

    private boolean guardsReports(Event.Acted acted) {
        return LogRule.GUARDS_REPORTS.holdsIn(format) && acted.action().judgesReports();
    }

    /** A node has worked out from the other fields whether it undoes or pays its transfer. */
    private Need needOf(PaymentOutcome outcome, Signature sender) {
        boolean isAsAsked = LogRule.OUTCOMES_WAIT_AS_ASKED.holdsIn(format);
        var asked = new Event.OutcomeTold(isAsAsked ? outcome.asAsked() : outcome);
        return switch (outcome) {
            case PaymentOutcome(
                    var _,
                    long _,
                    var _,
                    var _,
                    long _,
                    var _,
                    boolean undoes,
                    var _,
                    long _,
                    long paysMinor,
                    long _,
                    long _) -> {
                if (sender.isOfFolder() && (isAsAsked || paysMinor == 0)) {
                    yield OneName.FOLDER;
                } else if (paysMinor > 0) {
                    yield unless(!rules.needsApprovalToRelease(paysMinor), OneName.BELOW_THE_AMOUNT, asked);
                }
                // Of any amount, since a small leg can be what links a large payment to a mule.
                yield undoes ? unless(grants.isOfBank(sender), OneName.OWN_PAYMENT, asked) : OneName.TIGHTENS;
            }
        };
    }

    private static boolean protects(Flag flag) {
        return switch (flag) {
            case MULE -> true;
            case EXEMPT_ACCOUNT, EXEMPT_IDENTIFIER, TRUSTED -> false;
        };
    }

    private static boolean isFoldersToGive(Grant.Role role) {
        return switch (role) {
            case ADMIN, BANK, SWITCH, ARCHIVER -> true;
            case ANALYST -> false;
        };
    }

    /** Only a node marks a rule so, and only one by which it goes already. */
    private boolean savesTheFile(Rules change) {
        return change.texts().stream()
                .anyMatch(text -> text.fromFile() && rules.text(text.name()).isEmpty());
    }

    private boolean waitsInFormat4(Guarded change) {
        return switch (change) {
            case Guarded.Data _ -> false;
            case Event.TokenGranted(var grant) -> grant.role() != Grant.Role.BANK;
            case Event.TokenEnabled(var hash) -> grantOf(hash).anyMatch(grant -> grant.role() != Grant.Role.BANK);
            case Event.Flagged _, Event.RulesChanged _, Event.Acted _, Event.ProviderChanged _ -> true;
        };
    }

    private Stream<Grant> grantOf(String tokenHash) {
        return Stream.ofNullable(grants.byHash().get(tokenHash));
    }

    private static Need unless(boolean holds, OneName reason, Event event) {
        return holds ? reason : second(event);
    }

    /** Its kind must be one that a request can hold. */
    private static Need second(Event event) {
        return new SecondName(event instanceof Guarded.OfData data ? new Guarded.Data(data) : (Guarded) event);
    }
}
