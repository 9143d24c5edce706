package ringwatch.base.input;

import java.util.regex.Pattern;

/** Recognises a value of which a part is hidden, such as {@code ****4417}. Two that look alike need not be one. */
final class Masks {
    private static final String STAR = "[*\\u2022\\u25cf\\u25a0\\u2588\\u00d7\\u2217\\u2731\\uff0a\\u2026]";
    private static final String SIGN = "[#?.\\u00b7\\u2219]";

    private static final Pattern BY_SIGNS = Pattern.compile(String.join(
            "|",
            STAR + "{3}",
            "^[A-Z]{2}\\d\\d(?:" + STAR + "|\\.\\.)\\d{4}$",
            STAR + "{2}[ -]?[\\d@]|\\d[ -]?" + STAR + "{2}",
            "(?:^|:)" + STAR + "\\d{3,}$|\\d\\u2026|\\u2026\\d",
            SIGN + "{3}[ -]?\\d|\\d[ -]?" + SIGN + "{3}|_{4}\\d{1,6}(?!\\d)"));

    private static final Pattern BY_WORDS =
            Pattern.compile("(?i)REDACTED$|ANONYMI[SZ]ED$|^WITHHELD$|(?<![PSLV])ENDING ?(?:IN|WITH) ?\\d{2,4}$"
                    + "|[\\[(<](?:REDACTED|ANONYMI[SZ]ED|WITHHELD|MASKED|HIDDEN|FILTERED|REMOVED|DELETED)[\\])>]");

    /** A BIC can end in six of them, and a random id can have four, so it matters what stands around them. */
    private static final Pattern BY_LETTERS = Pattern.compile("(?i)(?:[A-Z]{2}(?:\\d\\d[A-Z]{4})?)?\\d*X{4,}\\d*"
            + "|\\p{L}+\\d*X{4}\\d{2,4}|XX\\d{4}|\\d*XXX\\d+|\\d+XXX|.*X{7}.*");

    private static final Pattern GAPS = Pattern.compile("[ .\\p{Pd}]");
    private static final Pattern IN_IDENTIFIER = Pattern.compile(
            "phone:(?:.*" + STAR + ".*|[+\\d/x]*xx[\\d/]*)|email:(?:.*" + STAR + ".*|.{0,2}x{4,}.{0,3}@.*)");

    private Masks() {}

    /** For an account or a customer, also as {@code bank:number}. */
    static boolean hideAnId(String id) {
        if (id.length() > Names.MAX_ID_CHARS || !mayHide(id)) {
            return false;
        }
        var number = GAPS.matcher(id.substring(id.lastIndexOf(':') + 1)).replaceAll("");
        return BY_SIGNS.matcher(id).find()
                || BY_WORDS.matcher(id).find()
                || BY_LETTERS.matcher(number).matches();
    }

    /** Takes it in its normal form. */
    static boolean hideAnIdentifier(String identifier) {
        return mayHide(identifier)
                && (hideAnId(identifier)
                        || BY_SIGNS.matcher(identifier).find()
                        || IN_IDENTIFIER.matcher(identifier).matches());
    }

    /** Spares nearly every value the patterns. */
    private static boolean mayHide(String id) {
        char last = 0;
        for (int i = 0; i < id.length(); i++) {
            char c = Character.toUpperCase(id.charAt(i));
            boolean isDoubled = (c == last && (c == 'X' || c == '_')) || (isSign(c) && isSign(last));
            boolean mayBeWord = c == 'D'
                    && (last == 'E'
                            ? i >= id.length() - 2
                            : id.regionMatches(true, i - 2, "ENDING", 0, 6)
                                    || id.regionMatches(true, i - 3, "HELD", 0, 4));
            if (c == '*' || c == '<' || c == '(' || c == '[' || c > '~' || isDoubled || mayBeWord) {
                return true;
            }
            last = c;
        }
        return false;
    }

    private static boolean isSign(char c) {
        return c == '#' || c == '?' || c == '.';
    }
}
