package ringwatch.base.input;

import static java.util.Objects.requireNonNullElse;

import java.time.ZoneId;
import java.util.Currency;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;

/** Turns a row into an event in its normal form, or throws {@link BadInput} for its first bad field. */
public final class EventParser {
    /** The field for microseconds to add to the time, which put in order transfers that share one. */
    public static final String TIME_OFFSET = "time_offset";

    /** The field for the zone of a time that has no offset. */
    public static final String TIME_ZONE = "time_zone";

    /** The field that says how a resend's time may differ from the first transfer's. */
    public static final String RESEND_TIME = "resend_time";

    /** The field whose text tells apart two payments that agree in all else. */
    public static final String RESEND_KEY = "resend_key";

    private static final int MAX_DECIMALS = 3;
    private static final Set<String> REQUIRED = Set.of("id", "payer", "payee", "amount");

    private final Currency currency;
    private final ZoneId zone;

    /** Takes a cluster's settlement currency, and its zone for times that are written without one. */
    public EventParser(Currency currency, ZoneId zone) {
        if (currency.getDefaultFractionDigits() < 0 || currency.getDefaultFractionDigits() > MAX_DECIMALS) {
            throw new BadInput("currency", currency.getCurrencyCode(), "one with 0 to 3 decimals");
        }
        this.currency = currency;
        this.zone = zone;
    }

    public Currency currency() {
        return currency;
    }

    public ZoneId zone() {
        return zone;
    }

    public Transfer transfer(Fields row) {
        return transfer(row, "");
    }

    /** Puts {@code idPrefix}, such as a bank's {@code NAME:}, before the id. It does not count toward the id's length. */
    public Transfer transfer(Fields row, String idPrefix) {
        return transfer(row, idPrefix, true);
    }

    /**
     * As earlier releases took it: with any printable ids, any two letters as a country, broken values as absent ones, and the earlier of two instants. Empty if it
     * is bad even so.
     */
    public Optional<Transfer> transferWithAnyNames(Fields row, String idPrefix) {
        Fields withoutBroken = name -> {
            var text = row.get(name);
            return text != null && !REQUIRED.contains(name) && NonValues.isBroken(text) ? null : text;
        };
        try {
            return Optional.of(transfer(withoutBroken, idPrefix, false));
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    private Transfer transfer(Fields row, String idPrefix, boolean strict) {
        BinaryOperator<String> asId = strict ? Names::id : Names::anyId;
        BinaryOperator<String> asAccount = strict ? Names::account : Names::anyAccount;
        var id = asId.apply("id", required(row, "id", Names.AN_ID));
        var payer = Name.of(asAccount.apply("payer", required(row, "payer", Names.AN_ID)));
        var payee = Name.of(asAccount.apply("payee", required(row, "payee", Names.AN_ID)));
        var amount = required(row, "amount", Amounts.AN_AMOUNT);
        requireCurrency(row);
        long amountMinor = Amounts.parse(amount, currency);
        var time = optional(row, "time", (_, text) -> text);
        int offsetMicros = time == null ? 0 : offsetMicros(row);
        return new Transfer(
                Name.of(idPrefix.isEmpty() ? id : idPrefix.concat(id)),
                payer,
                payee,
                amountMinor,
                time == null ? 0 : Math.min(time(row, time, strict) + offsetMicros, Transfer.MAX_TIME_MICROS),
                time == null,
                optional(row, "payee_country", strict ? Names::country : CountryCodes::twoLetters),
                fingerprint(row, offsetMicros),
                reading(row));
    }

    private long time(Fields row, String text, boolean strict) {
        return Times.parse(text, local -> {
            var named = optional(row, TIME_ZONE, (_, given) -> given);
            var its = named == null ? zone : Zones.named(TIME_ZONE, named, local);
            return strict ? Zones.onlyOffset(its, local) : its.getRules().getOffset(local);
        });
    }

    /** Of an outcome. 0 if it has none. */
    public long amountIfAny(Fields row) {
        var amount = row.get("amount");
        requireCurrency(row);
        return amount == null ? 0 : Amounts.parse(amount, currency);
    }

    private void requireCurrency(Fields row) {
        var code = optional(row, "currency", (_, text) -> text.strip());
        if (code != null) {
            Currencies.require(currency, "currency", code);
        }
    }

    private static int offsetMicros(Fields row) {
        var text = optional(row, TIME_OFFSET, (_, given) -> given);
        try {
            int micros = text == null ? 0 : Integer.parseInt(text);
            if (micros >= 0) {
                return micros;
            }
        } catch (NumberFormatException _) {
            // Refused below, like a negative one.
        }
        throw new BadInput(TIME_OFFSET, String.valueOf(text), "a whole number of microseconds, from 0");
    }

    private static @Nullable Reading reading(Fields row) {
        var text = optional(row, RESEND_TIME, (_, given) -> Names.keyword(given));
        return switch (text == null ? "same" : text) {
            case "same" -> null;
            case "any_offset" -> Reading.of(Reading.ResendTime.ANY_OFFSET);
            case "any" -> Reading.of(Reading.ResendTime.ANY);
            default -> throw new BadInput(RESEND_TIME, String.valueOf(text), "same, any_offset or any");
        };
    }

    private static @Nullable Fingerprint fingerprint(Fields row, int offsetMicros) {
        long key = Fingerprint.digest(requireNonNullElse(optional(row, RESEND_KEY, (_, given) -> given), ""));
        return key == 0 && offsetMicros == 0
                ? null
                : new Fingerprint(Fingerprint.Kind.OWN_ID, key, 0, 0, offsetMicros, 0);
    }

    public Event.History history(Fields row) {
        var transfer = transfer(row, "", true);
        if (transfer.stamped()) {
            throw BadInput.missing("time", Times.A_TIME);
        }
        return new Event.History(transfer);
    }

    public Event.Account account(Fields row) {
        var account = accountName(row, "account");
        var customer = Names.isNoCustomer(requireNonNullElse(row.get("customer"), ""))
                ? null
                : detail(row, "customer", Names::customer);
        if (remove(row)) {
            throw new BadInput("remove", "true", "none: an account's row can be replaced, but not taken away");
        }
        var country = row.get("country");
        return new Event.Account(
                account,
                customer == null ? null : Name.of(customer),
                detail(row, "bank", Names::text),
                country == null || country.isBlank() || NonValues.isNone(country)
                        ? null
                        : Names.country("country", country));
    }

    public Event.Identifier identifier(Fields row) {
        boolean remove = remove(row);
        var given = required(row, "customer", Names.AN_ID);
        var customer = remove ? Names.anyId("customer", given) : Names.customer("customer", given);
        var kind = required(row, "kind", Names.A_KIND);
        var value = required(row, "value", Names.A_VALUE);
        var identifier = remove ? Names.anyIdentifier("value", kind, value) : Names.identifier("value", kind, value);
        return new Event.Identifier(Name.of(customer), Name.of(identifier), remove);
    }

    /** A subject is an identifier if it starts with a kind and a colon. Any other is an account, colon or not. */
    public Event.Flagged flag(Fields row) {
        var subject = required(row, "subject", "an account, or for exempt an identifier as kind:value");
        var label = required(row, "flag", "mule, exempt or trusted");
        var flag = Flag.ofAccount(Names.keyword(label))
                .orElseThrow(() -> new BadInput("flag", label, "mule, exempt or trusted"));
        if (!Names.isIdentifier(subject)) {
            var account = remove(row) ? Names.anyAccount("subject", subject) : Names.account("subject", subject);
            return new Event.Flagged(Name.of(account), flag, remove(row));
        }
        if (flag != Flag.EXEMPT_ACCOUNT) {
            throw new BadInput(
                    "subject", subject, "an account: an identifier can be exempt, but not a mule or trusted");
        }
        var identifier = remove(row) ? Names.anyIdentifier("subject", subject) : Names.identifier("subject", subject);
        return new Event.Flagged(Name.of(identifier), Flag.EXEMPT_IDENTIFIER, remove(row));
    }

    public Event.HighRisk highRisk(Fields row) {
        var text = required(row, "country", Names.A_COUNTRY);
        return remove(row)
                ? new Event.HighRisk(CountryCodes.twoLetters("country", text), true)
                : new Event.HighRisk(Names.country("country", text), false);
    }

    /** Reads {@code true} or {@code false}, in any letter case. */
    public static boolean bool(String field, String text) {
        return switch (Names.keyword(text)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new BadInput(field, text, "true or false");
        };
    }

    private static boolean remove(Fields row) {
        var remove = row.get("remove");
        return remove != null
                && !NonValues.isAbsent("remove", remove)
                && !NonValues.isOneWordForNoDetail(remove)
                && bool("remove", remove);
    }

    private static Name accountName(Fields row, String field) {
        return Name.of(Names.account(field, required(row, field, Names.AN_ID)));
    }

    private static String required(Fields row, String field, String accepted) {
        var text = row.get(field);
        if (text == null || text.isBlank()) {
            throw BadInput.missing(field, accepted);
        }
        return text;
    }

    /** A cell of spaces looks empty, and is: as a customer it would tie together every account that has one. */
    private static @Nullable String optional(Fields row, String field, BinaryOperator<String> normalise) {
        var text = row.get(field);
        return text == null || NonValues.isAbsent(field, text) ? null : normalise.apply(field, text);
    }

    private static @Nullable String detail(Fields row, String field, BinaryOperator<String> normalise) {
        var text = row.get(field);
        return text == null || text.isBlank() || NonValues.isNoDetail(text) ? null : normalise.apply(field, text);
    }
}
