package ringwatch.base.input;

import java.util.BitSet;
import java.util.Locale;
import java.util.Map;

/** The codes that an IBAN or a BIC can carry: those of ISO 3166, and Kosovo's. */
public final class CountryCodes {
    private static final int LETTERS = 26;
    private static final BitSet KNOWN = new BitSet();

    /** Codes that the European Union and others use in place of the standard's. */
    private static final Map<String, String> MEANT = Map.of("UK", "GB", "EL", "GR", "XI", "GB", "KV", "XK");

    static {
        Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).forEach(code -> KNOWN.set(index(code, 0)));
        KNOWN.set(index("XK", 0));
    }

    private CountryCodes() {}

    /** Whether a code, in upper case, stands at this place of the text. */
    public static boolean startsAt(String text, int start) {
        int index = index(text, start);
        return index >= 0 && KNOWN.get(index);
    }

    /** In any letter case. */
    public static boolean isCode(String text) {
        var code = text.strip().toUpperCase(Locale.ROOT);
        return code.length() == 2 && startsAt(code, 0);
    }

    static String parse(String field, String text) {
        var code = twoLetters(field, text);
        if (!startsAt(code, 0)) {
            throw new BadInput(
                    field,
                    text,
                    MEANT.containsKey(code) ? MEANT.get(code) + ", its code in ISO 3166" : Names.A_COUNTRY);
        }
        return code;
    }

    /** Any two letters, as an earlier release may have stored them. */
    static String twoLetters(String field, String text) {
        var given = text.strip();
        var code = given.toUpperCase(Locale.ROOT);
        if (given.length() != 2 || Math.max(given.charAt(0), given.charAt(1)) > 'z' || index(code, 0) < 0) {
            throw new BadInput(field, text, Names.A_COUNTRY);
        }
        return code;
    }

    private static int index(String text, int start) {
        if (text.length() < start + 2) {
            return -1;
        }
        int first = text.charAt(start) - 'A';
        int second = text.charAt(start + 1) - 'A';
        return first >= 0 && first < LETTERS && second >= 0 && second < LETTERS ? first * LETTERS + second : -1;
    }
}
