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
            "(?:currency|ccy|curr?|crncy|w(?:ä|ae?)hrungs?|whg|devise|monnaie|moneda|divisa|moeda|waluta|munt)";
    private static final String STATE_WORD = "(?:state|status|sts|statut|[eé]tat|estado|stato|zustand)";
    private static final String ZONE_WORD =
            "(?:time ?zone|tz|zeitzone|fuseau(?: horaire)?|zona horaria|(?:utc|gmt) ?offset)";
    private static final String YES_OR_NO = "(?:is ?|was ?|has ?)?" + OF_ROW;

    /** The first whose pattern fits a name counts. */
    public enum Kind {
        /** Such as {@code Ccy} or {@code Payment Currency}. */
        CURRENCY(OF_ROW + CURRENCY_WORD + CODE),
        /** Such as {@code fee_currency}. It counts where nothing else gives the currency. {@code Valuta} may hold a date. */
        SOME_CURRENCY(
                "(?!.*\\b(?:rate|balance|pair)\\b)(?:.*(?:currency|ccy|hrung).*|.* " + CURRENCY_WORD + "|valuta)"),
        STATE(OF_ROW + STATE_WORD + CODE),
        /** Such as {@code payer_state} or {@code result}. It counts only if its value says that the row does not hold. */
        SOME_STATE("(?:.*" + STATE_WORD + "|" + OF_ROW + "(?:result|outcome))" + CODE + "|" + STATE_WORD + " .*"),
        /** Such as {@code is_settled}. */
        HOLDS(YES_OR_NO + "(?:settled|booked|completed?|success(?:ful)?|succeeded|executed|active|valid)"),
        /** Such as {@code reversed} or {@code cancelled_at}. */
        IS_VOID(YES_OR_NO
                + "(?:reversed|reversal|reverted|cancell?ed|void(?:ed)?|failed|rejected|declined|returned|refunded"
                + "|deleted?|removed?|revoked|storno|storniert|rvsl)(?: ?(?:at|on|date|flag|ind|indicator))?"),
        ZONE(OF_ROW + "zone(?: ?offset)?" + CODE + "|(?:.* )?" + ZONE_WORD + "(?: ?offset)?(?: minutes| hours)?"
                + CODE),
        /** It counts only if its value has a sign. Others count rows or bytes. */
        SOME_OFFSET(OF_ROW + "offset");

        private final Pattern names;

        Kind(String names) {
            this.names = Pattern.compile(names);
        }

        public boolean isState() {
            return this == STATE || this == SOME_STATE || this == HOLDS || this == IS_VOID;
        }

        public boolean isZone() {
            return this == ZONE || this == SOME_OFFSET;
        }
    }

    /** Empty for a name that says nothing of the kind. */
    static Optional<Qualifier> named(String name) {
        var words = WORD_BREAK.matcher(name).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
        return Stream.of(Kind.values())
                .filter(kind -> kind.names.matcher(words).matches())
                .findFirst()
                .map(kind -> new Qualifier(name, kind));
    }
}
