package ringwatch.base.model;

import java.util.Optional;

/** Reads International Bank Account Numbers (ISO 13616). */
public final class Iban {
    private static final int MIN_CHARS = 5;
    private static final int MAX_CHARS = 34;
    private static final int HEAD_CHARS = 4;
    private static final int MODULUS = 97;

    private Iban() {}

    /** The country of an account whose name is an IBAN that passes the mod-97 test. */
    public static Optional<String> country(Name account) {
        var text = account.toString();
        return isValid(text) ? Optional.of(text.substring(0, 2)) : Optional.empty();
    }

    /** Takes it in upper case, with nothing between its letters and digits. */
    public static boolean isValid(String text) {
        return hasIbanHead(text) && passesMod97(text);
    }

    private static boolean hasIbanHead(String text) {
        return text.length() >= MIN_CHARS
                && text.length() <= MAX_CHARS
                && isLetter(text.charAt(0))
                && isLetter(text.charAt(1))
                && isDigit(text.charAt(2))
                && isDigit(text.charAt(3));
    }

    /** The head counts as if it stood last, and the letters as 10 to 35. */
    private static boolean passesMod97(String text) {
        int remainder = 0;
        for (int i = HEAD_CHARS; i < text.length() + HEAD_CHARS; i++) {
            char c = text.charAt(i < text.length() ? i : i - text.length());
            if (isDigit(c)) {
                remainder = (remainder * 10 + c - '0') % MODULUS;
            } else if (isLetter(c)) {
                remainder = (remainder * 100 + c - 'A' + 10) % MODULUS;
            } else {
                return false;
            }
        }
        return remainder == 1;
    }

    private static boolean isLetter(char c) {
        return c >= 'A' && c <= 'Z';
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }
}
