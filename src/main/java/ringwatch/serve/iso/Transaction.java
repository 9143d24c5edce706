package ringwatch.serve.iso;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Accounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.CountryCodes;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Transfer;

/** One transaction of a pacs.008, under the names of a transfer's fields. Asking for one that it lacks throws {@link BadInput}. */
public final class Transaction implements Item {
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

    /** Empty unless it has a time of its own that the releases before format 3 did not read. */
    Optional<Transaction> asMisread() {
        return ownTime() != null && parts.get(Part.ACCEPTED) == null ? Optional.of(withoutOwnTime()) : Optional.empty();
    }

    /** Empty unless it has one, which the releases before format 7 did not read. */
    public Optional<Transaction> withoutBranchCountry() {
        return parts.first(Part.PAYEE_BRANCH_COUNTRY) == null
                ? Optional.empty()
                : Optional.of(
                        new Transaction(message, header, parts.without(Part.PAYEE_BRANCH_COUNTRY), number, place));
    }

    Transaction withoutOwnTime() {
        return new Transaction(message, header, parts.without(Part.ACCEPTED, Part.NESTED_ACCEPTED), number);
    }

    @Override
    public @Nullable String get(String name) {
        return switch (name) {
            case "id" -> id();
            case "payer" -> Party.PAYER.account(parts);
            case "payee" -> Party.PAYEE.account(parts);
            case "amount" -> required(parts.get(Part.AMOUNT), name, "IntrBkSttlmAmt");
            case "currency" -> required(parts.get(Part.CURRENCY), name, "the attribute Ccy of IntrBkSttlmAmt");
            case "time" -> asRfc3339(either(ownTime(), header.get(Part.CREATED)));
            case EventParser.TIME_OFFSET -> ownTime() != null || number == 1 ? null : Integer.toString(number - 1);
            case EventParser.RESEND_TIME -> resendTime();
            case "payee_country" -> payeeCountry();
            default -> null;
        };
    }

    /** Takes what the parser made of these fields, and adds all that tells the payment and its accounts from others. */
    public Transfer identify(Transfer parsed, EventParser parser, String idPrefix) {
        return Identity.of(this, parsed, parser, idPrefix);
    }

    @Override
    public Message message() {
        return message;
    }

    Parts header() {
        return header;
    }

    Parts parts() {
        return parts;
    }

    int number() {
        return number;
    }

    Twins.Place place() {
        return place;
    }

    @Nullable
    String uetr() {
        return parts.reference(Part.UETR);
    }

    @Nullable
    String txId() {
        return parts.reference(Part.TRANSACTION_ID);
    }

    /** Never the end-to-end id: the payer chooses that, and it is often the same for all of their payments. */
    String id() {
        var uetr = uetr();
        return orPlace(uetr != null ? References.uetr(uetr) : txId());
    }

    /** Earlier releases took it as it was written, even if it was a filler. */
    String formerId() {
        return orPlace(either(parts.get(Part.UETR), parts.get(Part.TRANSACTION_ID)));
    }

    private String orPlace(@Nullable String own) {
        return own != null
                ? own
                : required(header.get(Part.MESSAGE_ID), "id", "PmtId/UETR, PmtId/TxId or GrpHdr/MsgId") + ":" + number;
    }

    /** With an id of its own, a transaction may be sent again without its neighbours, and so at another place. */
    private @Nullable String resendTime() {
        if (ownTime() != null) {
            return null;
        }
        return uetr() != null ? "any" : txId() != null ? "any_offset" : null;
    }

    @Nullable
    String ownTime() {
        var accepted = parts.get(Part.ACCEPTED);
        return accepted != null ? accepted : parts.get(Part.NESTED_ACCEPTED);
    }

    /** From the branch's address, else the agent's BIC, else its address, else its clearing system, whose code starts with its country's. */
    private @Nullable String payeeCountry() {
        var ofBranch = parts.get(Part.PAYEE_BRANCH_COUNTRY);
        if (ofBranch != null) {
            return ofBranch;
        }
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
