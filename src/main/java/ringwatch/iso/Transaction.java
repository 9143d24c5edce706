package ringwatch.iso;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.input.BadInput;
import ringwatch.input.Fields;

/** One transaction of a pacs.008, under the names of a transfer's fields. Asking for one that it lacks throws {@link BadInput}. */
public final class Transaction implements Fields {
    private static final Set<String> COUNTRIES = Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2);
    private static final int MIN_BIC_CHARS = 8;
    private static final String END_OF_DAY = "T24:00:00";
    private static final int DATE_CHARS = 10;
    private static final Pattern ZONE_ALONE = Pattern.compile("(\\.0+)?([Z+-].*)?");

    private final Parts header;
    private final Parts parts;
    private final int number;

    Transaction(Parts header, Parts parts, int number) {
        this.header = header;
        this.parts = parts;
        this.number = number;
    }

    @Override
    public @Nullable String get(String name) {
        return switch (name) {
            case "id" -> id();
            case "payer" -> account(name, "Dbtr", Part.PAYER_IBAN, Part.PAYER_OTHER, Part.PAYER_BIC, Part.PAYER_MEMBER);
            case "payee" -> account(name, "Cdtr", Part.PAYEE_IBAN, Part.PAYEE_OTHER, Part.PAYEE_BIC, Part.PAYEE_MEMBER);
            case "amount" -> required(parts.get(Part.AMOUNT), name, "IntrBkSttlmAmt");
            case "currency" -> required(parts.get(Part.CURRENCY), name, "the attribute Ccy of IntrBkSttlmAmt");
            case "time" -> asRfc3339(either(parts.get(Part.ACCEPTED), header.get(Part.CREATED)));
            case "payee_country" -> payeeCountry();
            default -> null;
        };
    }

    Parts header() {
        return header;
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

    /** A number that is no IBAN means something only at its own bank. */
    private String account(String field, String party, Part iban, Part other, Part bic, Part member) {
        var international = parts.get(iban);
        if (international != null) {
            return international;
        }
        var local = parts.get(other);
        if (local == null) {
            throw BadInput.missing(field, party + "Acct with an IBAN or an Othr/Id");
        }
        var agent = either(parts.get(bic), parts.get(member));
        if (agent == null) {
            throw BadInput.missing(field, party + "Agt with a BIC or a member id, as the account has no IBAN");
        }
        return agent + ":" + local;
    }

    /** From the agent's BIC, else its address, else its clearing system, whose code starts with its country's. */
    private @Nullable String payeeCountry() {
        var bic = parts.get(Part.PAYEE_BIC);
        if (bic != null && bic.length() >= MIN_BIC_CHARS) {
            return bic.substring(4, 6);
        }
        var system = parts.get(Part.PAYEE_CLEARING_SYSTEM);
        var ofSystem = system != null && system.length() > 2 ? system.substring(0, 2) : "";
        return either(parts.get(Part.PAYEE_AGENT_COUNTRY), COUNTRIES.contains(ofSystem) ? ofSystem : null);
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
