package ringwatch.base.input;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The normal forms of ids, identifiers and countries. Each method names {@code field} when it refuses the text. */
public final class Names {
    public static final int MAX_ID_CHARS = 64;

    static final String AN_ID = "1 to 64 printable characters";
    static final String A_COUNTRY = "a country code of ISO 3166, such as DE";
    static final String A_KIND = "phone, email, address or device";
    static final String A_VALUE = "1 to 512 printable characters";

    private static final int MAX_TEXT_CHARS = 512;
    private static final List<String> KINDS = List.of("phone", "email", "address", "device");
    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
    private static final Pattern PHONE_PUNCTUATION = Pattern.compile("[ .\\p{Pd}\\p{Ps}\\p{Pe}]");

    private static final Pattern ROUNDED_PHONE = Pattern.compile("\\+?\\d[\\d,]*e\\+?\\d+");

    /** The codes after which a number can start with a zero of its own, as Italy's do. A test holds them against libphonenumber. */
    private static final String OWN_ZERO = "39|47|22[5679]|24[127]|25006|26[78]|378|501|67[69]|687|853|88[18]|992";

    /** By E.164, these have two digits, and the rest three. In the zones 1 and 7 no zero is dialled. */
    static final String COUNTRY_CODE = "2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|[2-689]\\d\\d";

    /**
     * A country's code and the zero that is dialled only within it, as in {@code +44 (0)20}. Stored names depend on this, so
     * it must not change with a library's data, but only with an upgrade that respells.
     */
    private static final Pattern TRUNK_ZERO =
            Pattern.compile("^(phone:\\+(?!" + OWN_ZERO + ")(?>" + COUNTRY_CODE + "))0(?=[1-9])");

    private Names() {}

    /** The id of a transfer or customer, which is kept exactly. */
    public static String id(String field, String text) {
        if (NonValues.isMark(anyId(field, text)) || NonValues.isRounded(text)) {
            throw unnamed(field, text);
        }
        return text;
    }

    /** With a colon in it, one bank's ids could spell another's. */
    public static String tokenName(String field, String text) {
        if (id(field, text).contains(":") || !text.equals(text.strip())) {
            throw new BadInput(field, text, "a name with no colon, and no space at either end");
        }
        return text;
    }

    static String anyId(String field, String text) {
        if (!isPrintable(text, MAX_ID_CHARS)) {
            throw new BadInput(field, text, AN_ID);
        }
        return text;
    }

    static String customer(String field, String text) {
        if (isNoCustomer(text) || NonValues.hasRounded(text)) {
            throw unnamed(field, text);
        }
        return id(field, text);
    }

    static boolean isNoCustomer(String text) {
        return NonValues.isNoDetail(text) || NonValues.hasNone(text) || Masks.hideAnId(text) || Fillers.isId(text);
    }

    /** In upper case, without spaces, and in the {@linkplain Accounts one spelling} of an IBAN or a BIC. */
    public static String account(String field, String text) {
        return Accounts.isBeyondDoubt(text) ? text : accountByAllRules(field, text);
    }

    static String accountByAllRules(String field, String text) {
        var normal = anyAccount(field, text);
        if (!Accounts.isNamed(normal)) {
            throw unnamed(field, text);
        } else if (Accounts.hasDoubtfulIban(text)) {
            throw new BadInput(
                    field, text, "the IBAN alone: with the text beside it, it may be another account or the same");
        } else if (Accounts.hasDoubtfulSlash(normal)) {
            throw new BadInput(
                    field, text, "the number alone: with a slash before it, it may be another account or the same");
        }
        return normal;
    }

    /** For looking up and taking away: it also takes what names nothing, since an earlier release may have stored that. */
    public static String anyAccount(String field, String text) {
        var normal = Accounts.isSpelt(text) ? text : Accounts.spelling(upperCaseWithoutSpaces(text));
        if (!isPrintable(normal, MAX_ID_CHARS)) {
            throw new BadInput(field, text, AN_ID + " besides spaces");
        }
        return normal;
    }

    public static String country(String field, String text) {
        return CountryCodes.parse(field, text);
    }

    public static BadInput unnamed(String field, String text) {
        if (Masks.hideAnId(upperCaseWithoutSpaces(text))) {
            return masked(field, text);
        }
        return new BadInput(
                field,
                text,
                text.matches("(?s).*\\b\\d+[eE]\\+?\\d+\\b.*")
                        ? "all of its digits: a spreadsheet has rounded it. Export the column as text"
                        : "a value, not a mark for none or a filler");
    }

    private static BadInput masked(String field, String text) {
        return new BadInput(field, text, "the whole value: a masked one, like a mark for none, may stand for anyone's");
    }

    /** As {@code kind:value}, in lower case and without surplus spaces; a phone without its punctuation too. */
    static String identifier(String field, String kind, String value) {
        var identifier = anyIdentifier(field, kind, value);
        // A phone may have lost the brackets or dots of a mark.
        if (!links(identifier) || NonValues.isNoDetail(value)) {
            throw Masks.hideAnIdentifier(identifier) ? masked(field, value) : unnamed(field, value);
        }
        return identifier;
    }

    /** Also takes one that links nobody, since an earlier release may have stored that. */
    static String anyIdentifier(String field, String kind, String value) {
        if (!isKind(kind)) {
            throw new BadInput("kind", kind, A_KIND);
        }
        var normalKind = keyword(kind);
        var normal = text(field, composed(value));
        if (normalKind.equals("phone")) {
            normal = PHONE_PUNCTUATION.matcher(normal).replaceAll("");
            if (normal.isEmpty()) {
                throw new BadInput(field, value, "a phone number");
            }
        }
        var name = new StringBuilder(normalKind).append(':');
        // By way of upper case, so that letters with two small forms, such as sigma, end up as one.
        normal.codePoints().forEach(c -> name.appendCodePoint(Character.toLowerCase(Character.toUpperCase(c))));
        return withPlus(composed(name.toString()));
    }

    /** Writes a phone's international prefix one way, with no zero after it that is not dialled, and leaves any other identifier as it is. */
    static String withPlus(String identifier) {
        var plus =
                identifier.startsWith("phone:00") ? "phone:+" + identifier.substring("phone:00".length()) : identifier;
        return plus.startsWith("phone:+") ? TRUNK_ZERO.matcher(plus).replaceFirst("$1") : plus;
    }

    /**
     * Takes an identifier in its normal form, which is all that an upgrade has. It has lost its capitals, and a phone its
     * spaces, brackets and points.
     */
    static boolean links(String identifier) {
        int colon = identifier.indexOf(':');
        var value = identifier.substring(colon + 1);
        return !NonValues.isNoDetailInLowerCase(value)
                && !NonValues.isRounded(value)
                && !Fillers.isIdentifier(identifier.substring(0, colon), value)
                && !Masks.hideAnIdentifier(identifier)
                && !(identifier.startsWith("phone:")
                        && (ROUNDED_PHONE.matcher(value).matches() || NonValues.isRunTogether(value)));
    }

    /** A letter and its accent may be one character or two, depending on the system that wrote them. */
    public static String composed(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) > '~') {
                return Normalizer.normalize(text, Normalizer.Form.NFC);
            }
        }
        return text;
    }

    /** Takes the identifier as one text, {@code kind:value}. */
    public static String identifier(String field, String text) {
        int colon = endOfKind(field, text);
        return identifier(field, text.substring(0, colon), text.substring(colon + 1));
    }

    /** For looking up and taking away. */
    public static String anyIdentifier(String field, String text) {
        int colon = endOfKind(field, text);
        return anyIdentifier(field, text.substring(0, colon), text.substring(colon + 1));
    }

    private static int endOfKind(String field, String text) {
        if (!isIdentifier(text)) {
            throw new BadInput(field, text, "kind:value, where the kind is " + A_KIND);
        }
        return text.indexOf(':');
    }

    public static boolean isIdentifier(String text) {
        int colon = text.indexOf(':');
        return colon > 0 && isKind(text.substring(0, colon));
    }

    /** Free text, on one line and without surplus spaces. */
    static String text(String field, String text) {
        var normal = (hasOnlySingleSpaces(text) ? text : SPACES.matcher(text).replaceAll(" ")).strip();
        if (!isPrintable(normal, MAX_TEXT_CHARS)) {
            throw new BadInput(field, text, A_VALUE);
        }
        return normal;
    }

    /** It denies this of any text beyond printable ASCII. */
    private static boolean hasOnlySingleSpaces(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return !text.contains("  ");
    }

    private static boolean isKind(String text) {
        return KINDS.contains(keyword(text));
    }

    static String keyword(String text) {
        return text.strip().toLowerCase(Locale.ROOT);
    }

    /** Half a surrogate pair is not: UTF-8 cannot hold it, so two ids that differ in one would be stored as one. */
    static boolean isPrintable(int c) {
        if (c < 0x7f) {
            return c >= ' ';
        }
        return switch (Character.getType(c)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.SURROGATE,
                    Character.UNASSIGNED,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> false;
            default -> true;
        };
    }

    static boolean isPrintable(String text, int maxChars) {
        int chars = 0;
        for (int i = 0; i < text.length(); chars++) {
            int c = text.codePointAt(i);
            if (chars == maxChars || !isPrintable(c)) {
                return false;
            }
            i += Character.charCount(c);
        }
        return chars > 0;
    }

    static boolean isPlainUpperCase(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) <= ' ' || text.charAt(i) >= 'a' || Accounts.mayVary(text.charAt(i))) {
                return false;
            }
        }
        return true;
    }

    /** Letter by letter, because {@link String#toUpperCase} would make one id of {@code ß} and {@code ss}. */
    static String upperCaseWithoutSpaces(String text) {
        var normal = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); ) {
            int c = text.codePointAt(i);
            if (Character.getType(c) != Character.SPACE_SEPARATOR) {
                normal.appendCodePoint(Character.toUpperCase(c));
            }
            i += Character.charCount(c);
        }
        return normal.toString();
    }
}
