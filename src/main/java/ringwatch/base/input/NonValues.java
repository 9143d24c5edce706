package ringwatch.base.input;

import java.util.List;

/** Recognises text that stands where a name should, and names nothing. Whoever shared it would be linked by mistake. */
public final class NonValues {
    private static final List<String> MARKS = words("""
            \\N N/A #N/A N.A. N.A <NA> NULL (NULL) <NULL> [NULL] <NIL> (NONE) (BLANK) (EMPTY) NOTPROVIDED NOT_PROVIDED
            NOTAVAILABLE NOT_AVAILABLE NOTAPPLICABLE NOT_APPLICABLE #VALUE! #REF! #NAME? #NULL! #NUM! #DIV/0! - -- --- ?
            \u2013 \u2014""");
    private static final List<String> PLAIN_WORDS = words("NONE NIL NAN UNKNOWN UNDEFINED");
    private static final int MAX_MARK_CHARS = 20;

    private NonValues() {}

    /** A mark or a word for "no value", in any letter case and with any spaces. */
    public static boolean isNone(String text) {
        return isMark(text) || isAmong(PLAIN_WORDS, text);
    }

    /** Leaves out plain words, which someone may choose as the id of a transfer. Such an id links nothing. */
    static boolean isMark(String text) {
        return isAmong(MARKS, text);
    }

    private static boolean isAmong(List<String> words, String text) {
        if (text.isEmpty() || text.length() > MAX_MARK_CHARS || isDigit(text.charAt(text.length() - 1))) {
            return false;
        }
        var word = text.replace(" ", "");
        for (int i = 0; i < words.size(); i++) {
            if (words.get(i).equalsIgnoreCase(word)) {
                return true;
            }
        }
        return false;
    }

    /** Without spaces of any kind at its ends, also those that do not break or have no width. */
    public static String unpadded(String text) {
        int from = 0;
        int to = text.length();
        while (from < to && isPadding(text.charAt(from))) {
            from++;
        }
        while (from < to && isPadding(text.charAt(to - 1))) {
            to--;
        }
        return text.substring(from, to);
    }

    private static boolean isPadding(char c) {
        return c <= ' '
                ? Character.isWhitespace(c)
                : c > '~' && (Character.isSpaceChar(c) || c == '\u200b' || c == '\ufeff');
    }

    private static List<String> words(String text) {
        return List.of(text.split("\\s+", -1));
    }

    /** Where a value is often missing, R's bare {@code NA} means that too. Elsewhere it is Namibia, or a short id. */
    static boolean isNoDetail(String text) {
        return isNone(text) || text.strip().equalsIgnoreCase("NA");
    }

    /** Such as {@code 1.23457E+17}. A hexadecimal id such as {@code 8000E12} has neither the point nor the sign. */
    static boolean isRounded(String text, int from, int to) {
        int i = from < to && text.charAt(from) == '+' ? from + 1 : from;
        int start = i;
        i = afterDigits(text, start, to);
        if (i == start || i == to) {
            return false;
        }
        boolean marked = text.charAt(i) == '.' || text.charAt(i) == ',';
        i = marked ? afterDigits(text, i + 1, to) : i;
        if (i + 1 >= to || Character.toUpperCase(text.charAt(i++)) != 'E') {
            return false;
        }
        boolean signed = text.charAt(i) == '+';
        i += signed ? 1 : 0;
        return (marked || signed) && i < to && afterDigits(text, i, to) == to;
    }

    static boolean isRounded(String text) {
        var number = text.strip();
        return isRounded(number, 0, number.length());
    }

    private static int afterDigits(String text, int from, int to) {
        int i = from;
        while (i < to && isDigit(text.charAt(i))) {
            i++;
        }
        return i;
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }
}
