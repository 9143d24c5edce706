package ringwatch.base.input;

import java.util.regex.Pattern;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/** Turns what an earlier release made of an input into what is made of it today. Doing so twice changes nothing. */
public final class OldNames {
    /** These link today. But 0.2.0 dropped them in an upgrade, and copies must agree whichever release has upgraded each. */
    private static final Pattern DROPPED =
            Pattern.compile("email:(?:.{3}x{4,}.{0,3}|[._-]*n[._-]*o[._-]*o[._-]*n[._-]*e[._-]*)@.*");

    private OldNames() {}

    /** An identifier that now links nobody becomes its own removal, since every position must keep an event. */
    public static Event respell(Event event) {
        return switch (event) {
            case Event.Live(var transfer) -> new Event.Live(respell(transfer));
            case Event.History(var transfer) -> new Event.History(respell(transfer));
            case Event.Account(var account, var customer, var bank, var country) ->
                new Event.Account(
                        account(account), customer != null && isCustomer(customer) ? customer : null, bank, country);
            case Event.Identifier(var customer, var identifier, boolean remove) -> {
                var now = identifier(identifier);
                yield new Event.Identifier(
                        customer,
                        now,
                        remove
                                || !isCustomer(customer)
                                || !Names.links(now.toString())
                                || DROPPED.matcher(now.toString()).matches());
            }
            case Event.Flagged(var subject, var flag, boolean remove) ->
                new Event.Flagged(
                        flag == Flag.EXEMPT_IDENTIFIER ? identifier(subject) : account(subject), flag, remove);
            case Event.Acted(var action)
            when action.target() == Action.Target.ACCOUNT -> new Event.Acted(action.on(account(action.subject())));
            case Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Acted _,
                    Event.OutcomeTold _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.Upkeep _ -> event;
        };
    }

    public static Transfer respell(Transfer old) {
        return old.between(account(old.payer()), account(old.payee()));
    }

    public static Name account(Name old) {
        var text = old.toString();
        var spelt = Accounts.isSpelt(text) ? text : Accounts.spelling(text);
        return spelt.equals(text) ? old : Name.of(spelt);
    }

    private static Name identifier(Name old) {
        return Name.of(Names.withPlus(old.toString()));
    }

    private static boolean isCustomer(Name customer) {
        var text = customer.toString();
        return !Names.isNoCustomer(text) && !NonValues.hasRounded(text);
    }
}
