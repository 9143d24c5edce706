package ringwatch.base.input;

import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Name;

/** The one spelling of an account that banks write in several ways. Ids come here in upper case and without spaces. */
public final class Accounts {
    static final int SHORTEST_IBAN = 15;
    private static final int IBAN_HEAD_CHARS = 4;
    private static final int UUID_CHARS = 36;
    private static final int BIC_CHARS = 8;
    private static final int BRANCH_BIC_CHARS = 11;
    private static final int BIC_COUNTRY = 4;

    private static final Pattern SLASH_BEFORE_DIGIT = Pattern.compile(":/(?=\\p{Nd})");

    /** In an MT message, a clearing code follows two slashes, and {@code /C/} or {@code /D/} marks a credit or debit. */
    private static final Pattern LONE_SLASH = Pattern.compile(":/(?![CD]?/|$)");

    private Accounts() {}

    /** In Unicode's composed form. An IBAN loses its dashes, its dots and the words beside it, a head office's BIC its {@code XXX}. */
    static String spelling(String given) {
        var id = withoutSlash(Names.composed(given));
        int colon = id.lastIndexOf(':');
        var iban = ibanFrom(id, colon + 1);
        if (!iban.isEmpty()) {
            return iban;
        }
        var labelled = LabelledIban.in(id);
        if (labelled != null && labelled.beside() != LabelledIban.Beside.NUMBERS) {
            return labelled.iban();
        }
        return id.startsWith("XXX:", BIC_CHARS) && isBic(id, BIC_CHARS)
                ? id.substring(0, BIC_CHARS).concat(id.substring(BRANCH_BIC_CHARS))
                : id;
    }

    /** An MT103 writes one before a number. It goes only where the bank or a digit shows that the id is no path. */
    private static String withoutSlash(String id) {
        return id.contains(":/")
                ? (startsWithBank(id) ? LONE_SLASH : SLASH_BEFORE_DIGIT)
                        .matcher(id)
                        .replaceAll(":")
                : id;
    }

    /** Whether {@link #spelling} has left a slash before the number that may or may not be part of it. A URL's are. */
    static boolean hasDoubtfulSlash(String id) {
        return id.contains(":/") && (startsWithBank(id) || !id.contains("://"));
    }

    /** With a BIC, or with the digits of a clearing system's member. */
    private static boolean startsWithBank(String id) {
        var bank = id.substring(0, id.indexOf(':'));
        return !countryOfBic(bank).isEmpty() || bank.chars().allMatch(c -> Character.isDigit(c) || c == '-');
    }

    /**
     * Whether it looks like an IBAN in its normal form, and has nothing that any rule looks for: every mask in letters has an X or
     * a D, a filler has zeros for check digits, and a hash is longer. One pass then does for most accounts what all rules would.
     */
    static boolean isBeyondDoubt(String text) {
        if (!Iban.hasItsCountrysLength(text) || text.length() >= Fillers.MD5_HEX_CHARS || text.startsWith("00", 2)) {
            return false;
        }
        for (int i = IBAN_HEAD_CHARS; i < text.length(); i++) {
            char c = text.charAt(i);
            if ((c < '0' || c > '9') && (c < 'A' || c > 'Z' || c == 'X' || c == 'D')) {
                return false;
            }
        }
        return true;
    }

    /** Whether {@link #spelling} would leave the text as it is. It spares nearly every id that work. */
    static boolean isSpelt(String text) {
        return Names.isPlainUpperCase(text) && (Iban.hasItsCountrysLength(text) || LabelledIban.in(text) == null);
    }

    /** Whether it holds an IBAN beside something that is no label, and that may or may not make it another account. */
    static boolean hasDoubtfulIban(String text) {
        if (text.length() <= SHORTEST_IBAN || Iban.hasItsCountrysLength(text)) {
            return false;
        }
        var labelled = LabelledIban.in(Names.isPlainUpperCase(text) ? text : Names.upperCaseWithoutSpaces(text));
        return labelled != null && labelled.beside() != LabelledIban.Beside.LABELS;
    }

    /**
     * The name that the second release gave this account, if that was another. It took a number for an IBAN whatever its
     * country and length, and dropped its bank, dashes and dots.
     */
    public static Optional<Name> formerName(Name account) {
        var id = account.toString();
        var bare = Names.isPlainUpperCase(id) ? id : bareFrom(id, id.lastIndexOf(':') + 1);
        return !bare.equals(id) && bare.length() >= SHORTEST_IBAN && Iban.hasCheckDigits(bare)
                ? Optional.of(Name.of(bare))
                : Optional.empty();
    }

    /** Whether an id is no mark for "none", rounded number, mask or filler, and, as {@code bank:number}, has none as a part. */
    static boolean isNamed(String id) {
        return !NonValues.hasNone(id) && !NonValues.hasRounded(id) && !Masks.hideAnId(id) && !Fillers.isId(id);
    }

    /** Takes the text in any letter case, and with any spaces, dashes, dots and labels. */
    public static boolean isIban(String text) {
        return Iban.isValid(spelling(Names.upperCaseWithoutSpaces(text))) && !hasDoubtfulIban(text);
    }

    /** The code of a BIC's country, or the empty text if this is no BIC. */
    public static String countryOfBic(String text) {
        var bic = Names.upperCaseWithoutSpaces(text);
        boolean isBic = (bic.length() == BIC_CHARS || bic.length() == BRANCH_BIC_CHARS) && isBic(bic, bic.length());
        return isBic && CountryCodes.startsAt(bic, BIC_COUNTRY) ? bic.substring(BIC_COUNTRY, BIC_COUNTRY + 2) : "";
    }

    /** Empty unless the rest of the id is an IBAN, in any spelling. */
    private static String ibanFrom(String id, int start) {
        var bare = bareFrom(id, start);
        return Iban.isValid(bare) ? bare : "";
    }

    /** The rest of the id without dashes and dots, if it starts like an IBAN. A UUID is left alone. */
    private static String bareFrom(String id, int start) {
        if (id.length() - start < SHORTEST_IBAN || !CountryCodes.startsAt(id, start) || isUuid(id, start)) {
            return "";
        }
        var bare = new StringBuilder(id.length());
        for (int i = start; i < id.length(); i++) {
            if (!isSeparator(id.charAt(i))) {
                bare.append(id.charAt(i));
            }
        }
        return bare.toString();
    }

    /** Whether {@link #spelling} could change an id that has this character. */
    static boolean mayVary(char c) {
        return c == ':' || isSeparator(c);
    }

    static boolean isSeparator(char c) {
        return c == '-' || c == '.' || (c > 0x7f && Character.getType(c) == Character.DASH_PUNCTUATION);
    }

    private static boolean isUuid(String id, int start) {
        return id.length() - start == UUID_CHARS && id.charAt(start + 8) == '-' && id.charAt(start + 13) == '-';
    }

    private static boolean isBic(String text, int length) {
        for (int i = 0; i < length; i++) {
            char c = text.charAt(i);
            boolean inCountry = i == BIC_COUNTRY || i == BIC_COUNTRY + 1;
            if (!(c >= 'A' && c <= 'Z') && (inCountry || c < '0' || c > '9')) {
                return false;
            }
        }
        return true;
    }
}
