package ringwatch.base.input;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A column or field that is none of a row's own, and whose name says that it changes the row's meaning. */
public record Qualifier(String name, Kind kind) {
    private static final Pattern WORD_BREAK = Pattern.compile("[^\\p{L}]+|(?<=\\p{Ll})(?=\\p{Lu})");

    /** Words for the row itself, as against its parties, fees and origins. */
    private static final String OF_ROW =
            "(?:(?:transaction|txn?|trx|trans?|payment|pmt|pay|transfer|booking|settlement|sttlm"
                    + "|processing|clearing|execution|order|entry|record|row|final|current|amount|amt|iso|time|timestamp|date|local"
                    + "|flag|buchungs|zahlungs|transaktions) ?)*";

    private static final String CODE = "(?: ?(?:code|cd|id|iso|name|text|desc|description|symbol))*";
    private static final String CURRENCY_WORD =
            "(?:currency|ccy|curr?|crncy|w(?:ä|ae?)hrungs?|whg|devise|monnaie|moneda|divisa|moeda|waluta|munt|waers|valuuta|měna|валюта)";
    private static final String STATE_WORD = "(?:state|status|sts|statut|[eé]tat|estado|stato|zustand)";
    private static final String ZONE_WORD =
            "(?:time ?zone|tz|zeitzone|fuseau(?: horaire)?|zona horaria|(?:utc|gmt) ?offset)";
    private static final String YES_OR_NO = "(?:is ?|was ?|has ?)?" + OF_ROW;

    /** A currency, state or zone of something else, such as {@code fee_currency}, {@code kyc_status} or {@code device_tz}. */
    private static final Pattern OF_ANOTHER_THING = Pattern.compile(String.join(
            "|",
            ".*\\b(?:fees?|charges?|commission|tax|vat|orig(?:inal)?|foreign|instructed|instd|con|cross|multi|is(?: \\w+)?) ?"
                    + CURRENCY_WORD + ".*",
            ".*\\b(?:kyc|e ?mail|sms|notification|webhook|sync|account|card|customer) ?" + STATE_WORD + CODE,
            ".*\\b(?:device|browser|ip) ?" + ZONE_WORD + ".*"));

    /** The first whose pattern fits a name counts. */
    public enum Kind {
        /** Such as {@code Ccy} or {@code Payment Currency}. */
        CURRENCY(OF_ROW + CURRENCY_WORD + CODE),
        /** Such as {@code source_currency}. It counts where nothing else gives the currency. {@code Valuta} may hold a date. */
        SOME_CURRENCY(
                "(?!.*\\b(?:rate|balance|pair)\\b)(?:.*(?:currency|ccy|hrung).*|.* " + CURRENCY_WORD + "|valuta)"),
        /** Such as {@code unit}. It counts only if its value is a unit of money. */
        SOME_UNIT(OF_ROW + "(?:units?|asset|denomination|scale|fx|currencies|einheit)" + CODE),
        STATE(OF_ROW + STATE_WORD + CODE),
        /** Such as {@code payer_state} or {@code result}. It counts only if its value says that the row does not hold. */
        SOME_STATE("(?:.*" + STATE_WORD + "|" + OF_ROW + "(?:result|outcome|type|stage|phase|disposition))" + CODE + "|"
                + STATE_WORD + " .*"),
        /** Such as {@code is_settled}. */
        HOLDS(YES_OR_NO + "(?:settled|booked|completed?|success(?:ful)?|succeeded|executed|approved|active|valid)"),
        IS_PENDING(YES_OR_NO + "pending"),
        /** Such as {@code reversed} or {@code cancelled_at}. */
        IS_VOID(YES_OR_NO
                + "(?:reversed|reversal|reverted|cancell?ed|void(?:ed)?|failed|rejected|declined|returned|refunded"
                + "|deleted?|removed?|revoked|storno|storniert|rvsl)(?: ?(?:at|on|date|flag|ind|indicator))?"),
        /** Such as {@code reject_reason} or {@code error_code}. */
        FAULT(OF_ROW + "(?:errors?(?: ?(?:code|message|msg|reason))?"
                + "|(?:reject(?:ion)?|fail(?:ure)?|decline|return|cancel(?:lation)?|reversal) ?(?:code|reason)" + CODE
                + ")"),
        /** Such as {@code payer_timezone}. The time may or may not be in it. */
        PARTYS_ZONE(".*\\b(?:payer|payee|sender|receiver|debtor|creditor|user|customer|client|merchant|account|home) ?"
                + ZONE_WORD + ".*"),
        ZONE(OF_ROW + "zone ?offset" + CODE + "|(?:.* )?" + ZONE_WORD + "(?: ?offset)?(?: minutes| hours)?" + CODE),
        /** It counts only if its value looks like a time zone. Other offsets count rows or bytes, and other zones are areas. */
        SOME_ZONE(OF_ROW + "(?:offset|zone" + CODE + ")");

        private final Pattern names;

        Kind(String names) {
            this.names = Pattern.compile(names);
        }

        public boolean isState() {
            return this == STATE
                    || this == SOME_STATE
                    || this == HOLDS
                    || this == IS_PENDING
                    || this == IS_VOID
                    || this == FAULT;
        }

        public boolean isZone() {
            return this == ZONE || this == PARTYS_ZONE || this == SOME_ZONE;
        }
    }

    /** Empty for a name that says nothing of the kind. */
    static Optional<Qualifier> named(String name) {
        var words = WORD_BREAK.matcher(name).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
        return Stream.of(Kind.values())
                .filter(kind -> kind.names.matcher(words).matches())
                .findFirst()
                .filter(_ -> !OF_ANOTHER_THING.matcher(words).matches())
                .map(kind -> new Qualifier(name, kind));
    }
}
