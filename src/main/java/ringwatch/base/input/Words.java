package ringwatch.base.input;

import java.util.Locale;
import java.util.regex.Pattern;

/** The words of which the names of columns are made, as patterns for the text that {@link #of} gives. */
final class Words {
    /** Any number of words for the row itself, as against its parties, fees and origins. */
    static final String OF_ROW =
            "(?:(?:transaction|txn?|trx|trans?|payment|pmt|pay|paid|transfer|booking|settlement|sttlm"
                    + "|processing|clearing|execution|order|entry|record|row|final|current|amount|amt|iso|time|timestamp|date"
                    + "|flag|buchungs|zahlungs|transaktions) ?)*";

    static final String CODE = "(?: ?(?:code|cd|id|iso|num|number|numeric|alpha|name|text|desc|description|symbol))*";
    static final String CURRENCY =
            "(?:currency|ccy|curr?|crncy|\\w*w(?:ä|ae?)hrungs?|whg|devise|monnaie|moneda|divisa|moeda|waluta|munt|waers|valuuta|měna|валюта)";
    static final String STATE = "(?:state|status|sts|statut|[eé]tat|estado|stato|zustand)";
    static final String ZONE = "(?:time ?zone|tz|zeitzone|fuseau(?: horaire)?|zona horaria|(?:utc|gmt) ?offset)";

    private static final Pattern BREAK =
            Pattern.compile("[^\\p{L}]+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu}{2})(?=\\p{Lu}\\p{Ll}{2})");

    private Words() {}

    /** In lower case, with one space between them: {@code UTCOffset_min} is {@code utc offset min}. */
    static String of(String text) {
        return BREAK.matcher(text).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
    }
}
