package ringwatch.serve.iso;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.CountryCodes;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;

/** One transaction of a pacs.008, under the names of a transfer's fields. Asking for one that it lacks throws {@link BadInput}. */
public final class Transaction implements Item {
    /** Where one side's account is named. The agent's ids are in the order of preference. */
    private record Party(String tag, Part iban, Part other, List<Part> agent) {}

    private static final Party PAYER = new Party(
            "Dbtr",
            Part.PAYER_IBAN,
            Part.PAYER_OTHER,
            List.of(Part.PAYER_BIC, Part.PAYER_MEMBER, Part.PAYER_AGENT_OTHER));
    private static final Party PAYEE = new Party(
            "Cdtr",
            Part.PAYEE_IBAN,
            Part.PAYEE_OTHER,
            List.of(Part.PAYEE_BIC, Part.PAYEE_MEMBER, Part.PAYEE_AGENT_OTHER));
    private static final String END_OF_DAY = "T24:00:00";
    private static final int DATE_CHARS = 10;

    /** Of a code that starts with its country's. Those of three letters, such as {@code TGT}, name no country. */
    private static final int SYSTEM_CHARS = 5;

    private static final Pattern ZONE_ALONE = Pattern.compile("(\\.0+)?([Z+-].*)?");

    private final Message message;
    private final Parts header;
    private final Parts parts;
    private final int number;
    private final Twins.Place place;

    Transaction(Message message, Parts header, Parts parts, int number) {
        this(message, header, parts, number, Twins.Place.FIRST);
    }

    private Transaction(Message message, Parts header, Parts parts, int number, Twins.Place place) {
        this.message = message;
        this.header = header;
        this.parts = parts;
        this.number = number;
        this.place = place;
    }

    Transaction at(Twins.Place amongTwins) {
        return new Transaction(message, header, parts, number, amongTwins);
    }

    /** As the releases that saved no keys read it, if that gave it the message's time in place of its own. */
    Optional<Transaction> asMisread() {
        return hasOwnTime() && parts.get(Part.ACCEPTED) == null
                ? Optional.of(new Transaction(message, header, parts.without(Part.NESTED_ACCEPTED), number))
                : Optional.empty();
    }

    /** What its place in the message adds to its time. */
    int offsetMicros() {
        return hasOwnTime() ? 0 : number - 1;
    }

    boolean hasUetr() {
        return parts.get(Part.UETR) != null;
    }

    @Override
    public @Nullable String get(String name) {
        return switch (name) {
            case "id" -> id();
            case "payer" -> account(name, PAYER);
            case "payee" -> account(name, PAYEE);
            case "amount" -> required(parts.get(Part.AMOUNT), name, "IntrBkSttlmAmt");
            case "currency" -> required(parts.get(Part.CURRENCY), name, "the attribute Ccy of IntrBkSttlmAmt");
            case "time" -> asRfc3339(either(ownTime(), header.get(Part.CREATED)));
            case EventParser.TIME_OFFSET -> offsetMicros() == 0 ? null : Integer.toString(offsetMicros());
            case EventParser.RESEND_TIME -> resendTime();
            case EventParser.RESEND_KEY -> resendKey();
            case EventParser.RESEND_MATCH -> place.needsKey() ? "key" : null;
            case EventParser.RESEND_KEYLESS_TIMES -> keylessTimes();
            case "payee_country" -> payeeCountry();
            default -> null;
        };
    }

    @Override
    public Message message() {
        return message;
    }

    Parts parts() {
        return parts;
    }

    /** Never the end-to-end id: the payer chooses that, and it is often the same for all of their payments. */
    private String id() {
        var own = either(parts.get(Part.UETR), parts.get(Part.TRANSACTION_ID));
        return own != null
                ? own
                : required(header.get(Part.MESSAGE_ID), "id", "PmtId/UETR, PmtId/TxId or GrpHdr/MsgId") + ":" + number;
    }

    /** With an id of its own, a transaction may be sent again without its neighbours, and so at another place. */
    private @Nullable String resendTime() {
        if (hasOwnTime()) {
            return null;
        }
        return hasUetr() ? "any" : parts.get(Part.TRANSACTION_ID) != null ? "any_offset" : null;
    }

    /**
     * No resend changes the end-to-end id or drops its own time, while it may well have a new {@code MsgId}. No value begins
     * with a space, so a marked key is no other's.
     */
    String resendKey() {
        var endToEnd = Objects.requireNonNullElse(parts.firstValue(Part.END_TO_END_ID), "NOTPROVIDED");
        var mark =
                (place.earlierTwins() == 0 ? "" : Integer.toString(place.earlierTwins())) + (hasOwnTime() ? "t" : "");
        return mark.isEmpty() ? endToEnd : " " + mark + " " + endToEnd;
    }

    private @Nullable String keylessTimes() {
        var times = place.keylessTimes();
        return times == null ? null : Times.format(times.firstMicros()) + "/" + Times.format(times.lastMicros());
    }

    boolean hasOwnTime() {
        return ownTime() != null;
    }

    private @Nullable String ownTime() {
        var accepted = parts.get(Part.ACCEPTED);
        return accepted != null ? accepted : parts.get(Part.NESTED_ACCEPTED);
    }

    /** A number that is no IBAN means something only at its own bank. */
    private String account(String field, Party party) {
        var international = parts.get(party.iban);
        if (international != null) {
            return international;
        }
        var local = required(parts.get(party.other), field, party.tag + "Acct with an IBAN or an Othr/Id");
        if (Accounts.isIban(local)) {
            return local;
        }
        for (var id : party.agent) {
            var agent = parts.get(id);
            if (agent != null) {
                return agent + ":" + local;
            }
        }
        throw BadInput.missing(
                field, party.tag + "Agt with a BIC, a member id or an Othr/Id, as the account has no IBAN");
    }

    /** From the agent's BIC, else its address, else its clearing system, whose code starts with its country's. */
    private @Nullable String payeeCountry() {
        var bic = parts.get(Part.PAYEE_BIC);
        var ofBic = bic == null ? "" : Accounts.countryOfBic(bic);
        if (!ofBic.isEmpty()) {
            return ofBic;
        }
        var system = parts.get(Part.PAYEE_CLEARING_SYSTEM);
        var ofSystem = system != null && system.length() == SYSTEM_CHARS && CountryCodes.startsAt(system, 0)
                ? system.substring(0, 2)
                : null;
        return either(parts.get(Part.PAYEE_AGENT_COUNTRY), ofSystem);
    }

    /** ISO 20022 also writes midnight as the 24th hour of the day that ends. What is no time is left for the parser. */
    private static @Nullable String asRfc3339(@Nullable String time) {
        if (time == null || !time.startsWith(END_OF_DAY, DATE_CHARS)) {
            return time;
        }
        var rest = time.substring(DATE_CHARS + END_OF_DAY.length());
        try {
            var nextDay = LocalDate.parse(time.substring(0, DATE_CHARS)).plusDays(1);
            return ZONE_ALONE.matcher(rest).matches() ? nextDay + "T00:00:00" + rest : time;
        } catch (DateTimeParseException _) {
            return time;
        }
    }

    private static @Nullable String either(@Nullable String first, @Nullable String second) {
        return first != null ? first : second;
    }

    private static String required(@Nullable String text, String field, String accepted) {
        if (text == null) {
            throw BadInput.missing(field, accepted);
        }
        return text;
    }
}
