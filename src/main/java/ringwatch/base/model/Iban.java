package ringwatch.base.model;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.validator.routines.IBANValidator;

/** Reads International Bank Account Numbers (ISO 13616). */
public final class Iban {
    private static final int MIN_CHARS = 5;
    private static final int MAX_CHARS = 34;
    private static final int HEAD_CHARS = 4;
    private static final int MODULUS = 97;

    /** Countries whose banks issue IBANs that the registry does not list yet, with their lengths. */
    private static final String UNREGISTERED =
            "AO25 BF28 BJ28 CF27 CG27 CI28 CM27 CV25 DZ26 GA27 GQ27 GW25 IR26 KM27 MA28 MG27 ML28 MZ25 NE28 SN28 TD27 TG28";

    private static final int LETTERS = 26;
    private static final int[] LENGTHS = lengths();

    private Iban() {}

    private static int[] lengths() {
        var lengths = new int[LETTERS * LETTERS];
        for (var entry : UNREGISTERED.split(" ", -1)) {
            lengths[index(entry)] = Integer.parseInt(entry.substring(2));
        }
        for (var country : Stream.concat(Stream.of(Locale.getISOCountries()), Stream.of("XK"))
                .toList()) {
            var registered = IBANValidator.getInstance().getValidator(country);
            if (registered != null) {
                lengths[index(country)] = registered.getIbanLength();
            }
        }
        return lengths;
    }

    private static int index(String text) {
        return (text.charAt(0) - 'A') * LETTERS + text.charAt(1) - 'A';
    }

    /** Whether the text starts with a country that has IBANs, and is as long as they are. */
    public static boolean hasItsCountrysLength(String text) {
        return hasIbanHead(text) && text.length() == LENGTHS[index(text)];
    }

    /** The length of the IBANs of the country whose code and a digit stand at this place of the text, or 0. */
    public static int lengthAt(String text, int start) {
        char first = text.charAt(start);
        char second = text.charAt(start + 1);
        return isLetter(first) && isLetter(second) && isDigit(text.charAt(start + 2))
                ? LENGTHS[(first - 'A') * LETTERS + second - 'A']
                : 0;
    }

    /**
     * Whether a valid one has letters only where its country has, and is mostly digits. Check digits alone would find an IBAN
     * somewhere in many a long random id.
     */
    public static boolean hasItsCountrysForm(String iban) {
        long letters = iban.chars().filter(c -> isLetter((char) c)).count();
        var registry = IBANValidator.getInstance();
        return registry.hasValidator(iban)
                ? registry.isValid(iban) && 2 * letters <= iban.length()
                : letters <= HEAD_CHARS;
    }

    /** The country of an account whose name is an IBAN. */
    public static Optional<String> country(Name account) {
        var text = account.toString();
        return isValid(text) ? Optional.of(text.substring(0, 2)) : Optional.empty();
    }

    /** Takes it in upper case, with nothing between its letters and digits. */
    public static boolean isValid(String text) {
        return hasItsCountrysLength(text) && passesMod97(text);
    }

    /** One local number in 97 has these by chance, if it starts with two letters. */
    public static boolean hasCheckDigits(String text) {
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
