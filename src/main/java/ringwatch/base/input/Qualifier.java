package ringwatch.base.input;

import static ringwatch.base.input.Words.CODE;
import static ringwatch.base.input.Words.OF_ROW;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A column or field that is none of a row's own, and whose name or value says that it changes the row's meaning. */
public record Qualifier(String name, Kind kind) {
    private static final String IS = "(?:is ?|was ?|has ?|soft )*" + OF_ROW;
    private static final String INDICATOR = "(?: ?(?:flag|flg|ind|indicator|yn))?";
    private static final String WHEN_OR_WHO = "(?: ?(?:at|on|date|by))?" + INDICATOR;

    private static final String OF_PAYEE =
            "(?:payee|bene(?:f|ficiary)?|creditor|cdtr|receiv(?:er|ing)|recipient|dest(?:ination)?|target|to) ?";
    private static final String COUNTRY = "(?:country|ctry)" + CODE;
    private static final Pattern REASON = Pattern.compile(OF_ROW + "reason" + CODE);

    /** A currency, state or zone of something else, such as {@code fee_currency}, {@code kyc_status} or {@code device_tz}. */
    private static final Pattern OF_ANOTHER_THING = Pattern.compile(String.join(
            "|",
            ".*\\b(?:fees?|charges?|commission|tax|vat|balance|orig(?:inal)?|foreign|instructed|instd|cross|multi|is(?: \\w+)?) ?"
                    + Words.CURRENCY + ".*",
            ".*\\b(?:kyc|e ?mail|sms|notification|webhook|sync|account|card|customer) ?" + Words.STATE + CODE,
            ".*\\b(?:device|browser|ip) ?" + Words.ZONE + ".*"));

    private static final int MAX_TELLING_CHARS = 32;

    private enum About {
        MONEY,
        STANDING,
        TIME,
        PLACE
    }

    /** The first whose pattern fits a name's {@link Words} counts. */
    public enum Kind {
        /** Such as {@code Ccy}: another name for {@code currency}. */
        CURRENCY(About.MONEY, "(?:(?:amount|amt|iso) ?)?" + Words.CURRENCY + "(?: ?(?:code|cd|iso))*"),
        /** Such as {@code Payment Currency} or {@code currency_id}. */
        ROWS_CURRENCY(About.MONEY, OF_ROW + Words.CURRENCY + CODE),
        /** Such as {@code source_currency}. {@code Valuta} may hold a date. */
        SOME_CURRENCY(About.MONEY, ".* " + Words.CURRENCY + CODE + "|valuta"),
        /** Such as {@code multiplier}, by which the amount would have to be changed. */
        FACTOR(About.MONEY, OF_ROW + "(?:(?:currency|ccy|unit|scal(?:e|ing)) ?)?(?:multiplier|factor|divisor|divider)"),
        /** Such as {@code currency_exponent}, beside which 1050 may mean 10.50. */
        EXPONENT(
                About.MONEY,
                OF_ROW + "(?:(?:currency|ccy|asset|is|in|implied) ?)*(?:exponent|scale|precision|decimals"
                        + "|(?:decimal|fraction) ?(?:places|digits)|minor ?units?|cents|nachkommastellen)"),
        /** Such as {@code currency_sent} or {@code currency_rate}. It counts only if its value is a currency. */
        MAYBE_CURRENCY(About.MONEY, ".*(?:currency|ccy|hrung).*"),
        /** Such as {@code unit}. It counts only if its value is a unit of money. */
        SOME_UNIT(About.MONEY, OF_ROW + "(?:units?|asset|denomination|fx|currencies|einheit)" + CODE),
        STATE(About.STANDING, OF_ROW + Words.STATE + CODE),
        /** Such as {@code result} or {@code gateway_status}. It counts only if its value says that the row does not hold. */
        SOME_STATE(
                About.STANDING,
                OF_ROW + "(?:result|outcome|type|stage|phase|disposition)" + CODE
                        + "|(?:(?:gateway|provider|processor|psp|bank|scheme|network|payout) ?)?" + OF_ROW + Words.STATE
                        + "(?: .*)?|.* (?:transaction|txn?|payment|transfer) " + Words.STATE + CODE),
        /** Such as {@code vop_status}: likewise, except in a payment that is yet to be decided. */
        OTHER_STATE(About.STANDING, "(?:.* " + Words.STATE + "|.*status)" + CODE),
        /** Such as {@code action} or {@code op}, in a feed of changes. */
        ACTION(About.STANDING, OF_ROW + "(?:action|op|operation|change|event)(?: ?type)?" + CODE),
        /** Such as {@code is_settled}, which is false for a payment on its way. */
        IS_DONE(About.STANDING, IS + "(?:settled|booked|completed?|executed|approved)" + INDICATOR),
        HOLDS(About.STANDING, IS + "(?:success(?:ful)?|succeeded|active|valid)" + INDICATOR),
        /** It says nothing of a payment. */
        IS_ENABLED(About.STANDING, IS + "(?:enabled?|activated|aktiv|current|in force)" + INDICATOR),
        /** It counts only in a mule's flag, and only if it denies it. So do the next two in their rows. */
        IS_MULE(About.STANDING, IS + "(?:money ?)?mule" + INDICATOR),
        IS_EXEMPT(About.STANDING, IS + "(?:exempt(?:ed|ion)?|(?:white|allow) ?listed)" + INDICATOR),
        IS_HIGH_RISK(About.STANDING, IS + "(?:high ?risk|risky)" + INDICATOR),
        /** Such as {@code flagged} or a flag's {@code value}, which may deny any flag or country. */
        IS_LISTED(
                About.STANDING,
                IS + "(?:flagged|listed|marked|set|on|value|effective|in effect|applies|applicable|confirmed)"
                        + INDICATOR),
        /** Such as {@code valid_to}. Nothing here ends by itself, so the row would outlast it. */
        LAST_DAY(
                About.STANDING,
                OF_ROW + "(?:(?:(?:valid|effective|active|exempt|g(?:ü|ue?)ltig) ?)?(?:until|till?|thru|through|bis)"
                        + "|(?:valid(?:ity)?|effective|active|date) ?(?:to|end)|to date|ends?|ttl"
                        + "|expir(?:y|es?|ation)(?: ?(?:in|after))?)(?: ?(?:at|on|date|time|dt|ts))?"),
        IS_PENDING(About.STANDING, IS + "pending" + INDICATOR),
        /** Such as {@code reversed} or {@code cancelled_at}. */
        IS_VOID(
                About.STANDING,
                IS + "(?:reversed|reversal|reverted|cancell?ed|void(?:ed)?|failed|rejected|declined|returned|refunded"
                        + "|expired|deleted?|removed?|revoked|storno|storniert|rvsl)" + WHEN_OR_WHO),
        /** Such as {@code inactive} or {@code disabled_at}. It says nothing of a payment. */
        IS_ENDED(About.STANDING, IS + "(?:del|cleared|" + States.ENDED_WORDS + ")" + WHEN_OR_WHO),
        /** Such as {@code reject_reason} or {@code error_code}. */
        FAULT(
                About.STANDING,
                OF_ROW + "(?:errors?(?: ?(?:code|message|msg|reason))?"
                        + "|(?:reject(?:ion)?|fail(?:ure)?|decline|return|cancel(?:lation)?|reversal) ?(?:code|reason)"
                        + CODE + ")"),
        /** Only in a file: over the API, a bank's test wants its decision. */
        IS_TEST(About.STANDING, IS + "(?:test|sandbox|simulated)(?: ?mode)? ?" + OF_ROW + INDICATOR),
        /** Only in a statement, whose holder is the payer of a debit and the payee of a credit. */
        DIRECTION(
                About.STANDING,
                OF_ROW
                        + "(?:direction|(?:(?:credit|debit|cdt|dbt|cr|dr|soll|haben) ?(?:or )?){2}(?:kennzeichen)?|d ?c|in ?out)"
                        + INDICATOR + CODE),
        /** Such as {@code payer_timezone}. The time may or may not be in it. */
        PARTYS_ZONE(
                About.TIME,
                ".*\\b(?:payer|payee|sender|receiver|debtor|creditor|user|customer|client|merchant|account|home) ?"
                        + Words.ZONE + ".*"),
        ZONE(
                About.TIME,
                "(?:(?:local ?)?" + OF_ROW + "zone ?offset|offset (?:from )?(?:utc|gmt)|(?:.* )?" + Words.ZONE
                        + "(?: ?offset)?)(?:(?: in)? ?(?:" + CountedOffsets.UNIT_WORDS + "))?" + CODE
                        + "|" + OF_ROW + "offset (?:minutes|mins?|hours)"),
        /** It counts only if its value looks like a time zone. Other offsets count rows or bytes, and other zones are areas. */
        SOME_ZONE(About.TIME, "(?:local ?)?" + OF_ROW + "(?:offset(?: seconds)?|zone" + CODE + ")"),
        /** Such as {@code beneficiary_bank_country}: another name for {@code payee_country}. */
        BANKS_COUNTRY(About.PLACE, OF_PAYEE + "(?:bank|agent|agt|account) ?" + COUNTRY),
        /** Such as {@code beneficiary_country}, which may also be where the payee lives. */
        PAYEES_COUNTRY(About.PLACE, OF_PAYEE + COUNTRY);

        private final About about;
        private final Pattern names;

        Kind(About about, String names) {
            this.about = about;
            this.names = Pattern.compile(names);
        }

        public boolean isState() {
            return about == About.STANDING;
        }

        public boolean concernsPayments() {
            return switch (this) {
                case IS_ENABLED, IS_ENDED, IS_MULE, IS_EXEMPT, IS_HIGH_RISK, IS_LISTED, LAST_DAY -> false;
                default -> true;
            };
        }

        private boolean countsOnlyInFiles() {
            return this == IS_TEST || this == DIRECTION;
        }

        public boolean isCountry() {
            return about == About.PLACE;
        }

        public boolean isZone() {
            return about == About.TIME;
        }
    }

    /** For a column whose name says nothing: its whole value is a zone, or a state in which such a row does not hold. */
    static Optional<Qualifier> shownBy(String name, String value, States states) {
        if (value.isEmpty() || value.length() > MAX_TELLING_CHARS || Character.isDigit(value.charAt(0))) {
            return Optional.empty();
        } else if (states.isDeniedBy(value)) {
            // A flag's reason says why it holds, as "suspended" may.
            return Optional.of(new Qualifier(name, Kind.OTHER_STATE))
                    .filter(_ -> states.isOfPayment()
                            || !REASON.matcher(Words.of(name)).matches());
        }
        return Zones.isOne(value) ? Optional.of(new Qualifier(name, Kind.PARTYS_ZONE)) : Optional.empty();
    }

    /** For a name that says nothing in JSON. */
    public static Optional<Qualifier> namedInFile(String name) {
        var words = Words.of(name);
        return Stream.of(Kind.values())
                .filter(kind -> kind.countsOnlyInFiles()
                        && name.length() <= MAX_TELLING_CHARS
                        && kind.names.matcher(words).matches())
                .findFirst()
                .map(kind -> new Qualifier(name, kind));
    }

    /** A nested object may be about anything, so its field counts only if the value bears the name out. */
    Optional<Qualifier> ifNestedWith(String value) {
        var cautious = switch (kind) {
            case CURRENCY, ROWS_CURRENCY, SOME_CURRENCY -> Kind.MAYBE_CURRENCY;
            case STATE -> Kind.SOME_STATE;
            case ZONE, SOME_ZONE -> Kind.PARTYS_ZONE;
            default -> kind;
        };
        return Optional.of(new Qualifier(name, cautious))
                .filter(_ -> !kind.isZone() || Zones.isOne(value) || Zones.isAbbreviation(value));
    }

    static boolean isOfAnotherThing(String name) {
        return OF_ANOTHER_THING.matcher(Words.of(name)).matches();
    }

    /** Empty for a name that says nothing of the kind. */
    static Optional<Qualifier> named(String name) {
        var words = Words.of(name);
        return PickedColumn.kindOf(name)
                .or(() -> Stream.of(Kind.values())
                        .filter(kind -> !kind.countsOnlyInFiles()
                                && kind.names.matcher(words).matches())
                        .findFirst()
                        .filter(_ -> !isOfAnotherThing(name)))
                .map(kind -> new Qualifier(name, kind));
    }
}
