package ringwatch.base.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A change that counts only once a second name has approved it.
 *
 * @param id that of the first copy, if it was sent again
 * @param position where it was asked for. Its precondition held there. A resend moves only some kinds of request
 * @param alertsThrough the number of the cluster's last alert at that time
 */
public record ApprovalRequest(String id, long position, long alertsThrough, Signature signature, Guarded change) {
    private static final int ID_BYTES = 8;

    /** It has the time in it, because a restored cluster gives a position to another request. */
    public static String idAt(long position, Signature signature) {
        var digest = Digests.sha256((position + " " + signature.atMicros()).getBytes(UTF_8));
        return HexFormat.of().formatHex(digest, 0, ID_BYTES);
    }

    public boolean isResend() {
        return !id.equals(idAt(position, signature));
    }

    /** The hash of the token that it would put in force. */
    public Optional<String> grantedHash() {
        return switch (change) {
            case Event.TokenGranted(var grant) -> Optional.of(grant.tokenHash());
            case Event.TokenEnabled(var hash) -> Optional.of(hash);
            case Event.Flagged _, Event.RulesChanged _, Event.Acted _, Event.ProviderChanged _, Guarded.Data _ ->
                Optional.empty();
        };
    }

    public Optional<PaymentOutcome> outcome() {
        return change.event() instanceof Event.OutcomeTold(var outcome) ? Optional.of(outcome) : Optional.empty();
    }

    /** The transfer, case or account that it is about, if any. */
    public Optional<Precondition.Thing.Actions> subject() {
        var event = change.event();
        if (event instanceof Event.Acted(var action)) {
            return Optional.of(new Precondition.Thing.Actions(action.target(), action.subject()));
        } else if (event instanceof Event.OutcomeTold(var outcome)) {
            return Optional.of(new Precondition.Thing.Actions(Action.Target.TRANSFER, outcome.transfer()));
        }
        return event instanceof Event.Flagged flag && flag.flag() != Flag.EXEMPT_IDENTIFIER
                ? Optional.of(new Precondition.Thing.Actions(Action.Target.ACCOUNT, flag.subject()))
                : Optional.empty();
    }

    /** The lowest that may approve it. That is an admin, but for a release, a verdict, the removal of a mule flag and an account's exemption. */
    public Grant.Role role() {
        var what = change instanceof Event.Acted(var action) && action.flag().isPresent()
                ? action.flag().get()
                : change;
        boolean isCasework = what instanceof Event.Acted
                || (what instanceof Event.Flagged(var _, var flag, boolean _)
                        && (flag == Flag.MULE || flag == Flag.EXEMPT_ACCOUNT));
        return isCasework ? Grant.Role.ANALYST : Grant.Role.ADMIN;
    }

    /** Why someone may not give this answer. Whoever asked may only withdraw it, and that from format 6 on. */
    public Optional<String> barTo(String name, Grant.Role hers, boolean approves, int format) {
        if (signature.isBy(name) && approves) {
            return Optional.of("it needs another name than " + signature.who() + ", who asked for it");
        } else if (signature.isBy(name) && !keepsRefusals(format)) {
            return Optional.of("a request can be withdrawn only after `upgrade --finish`. Have a colleague decline it");
        }
        // An analyst can ask to trust an account, and the ledger of format 6 lets any answer that.
        var lowest =
                change instanceof Event.Acted && (format < 7 || signature.isBy(name)) ? Grant.Role.ANALYST : role();
        return hers == Grant.Role.ADMIN || hers == lowest
                ? Optional.empty()
                : Optional.of("your role has no right to this change");
    }

    /** What an answer saves, as one batch. A no stays on the record of its transfer or account, since the ledger forgets requests. */
    public List<Event> answeredBy(String name, boolean approves, long atMicros, int format) {
        var events = new ArrayList<Event>();
        var verb = signature.isBy(name) ? Action.Verb.WITHDRAW : Action.Verb.DECLINE;
        if (approves && change instanceof Event.Acted(var action)) {
            events.add(new Event.Acted(action.withApproval(name, atMicros)));
            action.flag().ifPresent(events::add);
        } else if (approves) {
            events.add(change.event());
        } else if (keepsRefusals(format)
                && change instanceof Event.Acted(var action)
                && action.verb() == Action.Verb.RELEASE) {
            events.add(new Event.Acted(new Action(action.target(), action.subject(), verb, name, atMicros, "", 0, 0)
                    .forTransferAt(action.transferPosition())));
        } else if (format >= 7) {
            subject()
                    .filter(on -> on.target() == Action.Target.ACCOUNT)
                    .ifPresent(on -> events.add(
                            new Event.Acted(new Action(on.target(), on.subject(), verb, name, atMicros, "", 0, 0))));
        }
        events.add(new Event.Answered(
                id, approves, name, atMicros, !approves && keepsRefusals(format) && signature.isBy(name)));
        return events;
    }

    private static boolean keepsRefusals(int format) {
        return format >= 6;
    }

    /** Whether one name asks for the same in both, as in a resend. */
    public boolean repeats(ApprovalRequest first) {
        return signature.who().equals(first.signature.who())
                && switch (change.event()) {
                    case Event.Acted(var action)
                    when first.change instanceof Event.Acted(var earlier) ->
                        action.subject().equals(earlier.subject())
                                && action.repeats(earlier)
                                && action.overruled().equals(earlier.overruled());
                    case Event.OutcomeTold(var outcome)
                    when first.change.event() instanceof Event.OutcomeTold(var earlier) ->
                        outcome.at(earlier.atMicros()).equals(earlier);
                    case Event.Payment _,
                            Event.Reference _,
                            Event.Numbered _,
                            Event.Setting _,
                            Event.Access _,
                            Event.Acted _,
                            Event.OutcomeTold _,
                            Event.Requested _,
                            Event.Answered _,
                            Event.Upkeep _ -> change.equals(first.change);
                };
    }
}
