package ringwatch.base.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognises what has the form of a value, and is what people and programs enter when they have none. */
final class Fillers {
    static final int MD5_HEX_CHARS = 32;
    private static final int MD5_BASE64_CHARS = 22;
    private static final int SHORTEST_RUN = 5;
    private static final String RUNS = "012345678901234567890 09876543210";

    /** Other repeated digits are left alone: clearing houses' own test accounts have them. */
    private static final Pattern NUMBER = Pattern.compile("(?:0[ .-]?){4,}|9{9,}|[A-Z]{2}0{13,}");

    /** A lone 0 is left alone, since ledgers that count their accounts begin there. */
    private static final Pattern NEGATIVE = Pattern.compile("-(?:[12]|9+)(?:\\.0+)?");

    private static final Pattern WORDS =
            Pattern.compile("(?i)NONREF|TBD|DUMMY|PLACEHOLDER|MASKED|\\{\\{.*\\}\\}|\\$\\{.*\\}"
                    + "|(?:NO|UNKNOWN|MISSING|DUMMY)[ _-]?(?:ACCOUNT|IBAN|CUSTOMER)");

    /** A bank that counts its devices reaches 111111 and 123456 too. */
    private static final Pattern SERIAL_NUMBER = Pattern.compile("[1-8]\\d{0,7}");

    /** What a form is filled with, also after a country's code, and what is too short to be anyone's. */
    private static final Pattern PHONE = Pattern.compile("\\d{1,3}|(?:\\+(?>[17]|" + Names.COUNTRY_CODE
            + ")?)?0*(?:(\\d)\\1{6,})?|(\\d)\\2+|(?:123){3,}4?|(?:12){4,}");

    private static final Pattern BEFORE_RUN = Pattern.compile("^\\+(?:1(?=1))?");
    private static final Pattern MAILBOX_GAPS = Pattern.compile("[._-]");

    private static final Pattern NOBODYS_MAILBOX =
            Pattern.compile("(?:(?:no|keine?|sans|pasde|sin|sem|geen)(?:e?mail|correo)"
                    + "(?:address|adresse)?\\d*|noreply|donotreply|no|none|nobody|null|undefined|unknown|unbekannt|keine|missing"
                    + "|not(?:provided|available|applicable|given|known)|declined|refused|dummy|fake|placeholder|default|invalid"
                    + "|anonymous|deleted|test|example|asdf|xxx)");

    /** In any kind. */
    private static final Pattern TEXT = Pattern.compile(String.join(
            "|",
            "(?:0[ .:-]?){4}[0 .:-]*|(?:f[:-]?){12,}|(\\w)\\1{5,}|xxx|0|-1",
            "\\[?(?:no|unknown|default|missing)[ _-]?(?:e-?mail|phone|address|device)(?:[ _-]?id)?\\]?",
            "tb[acd]|todo|test|dummy|placeholder|default|string|true|false|array|object|n\\.?f\\.?a\\.?",
            "no fixed (?:abode|address)|homeless|ohne festen wohnsitz|sans domicile fixe|general delivery",
            "address unknown|(?:same as|as|see) above|same",
            "system\\.(?:object|string|byte|dbnull)(?:\\[\\])?|\\{\\{.*\\}\\}|\\$\\{.*\\}|%s"));

    /** What phones, emulators and proxies report in place of a device's own id. */
    private static final Set<String> DEVICES = NonValues.words("""
            020000000000 9774D56D682E549C 0123456789ABCDEF 004999010640000 127001 LOCALHOST DEFAULTSTRING
            TOBEFILLEDBYOEM SYSTEMSERIALNUMBER 03000200040005000006000700080009""");

    private static final Pattern HASH_LABEL = Pattern.compile("^(?:(?i:sha-?\\d+|md5)[:=$_-]|0[xX]|\\\\[xX])");

    /** A bank that hashes its values sends one of these for each that it lacks. */
    private static final Set<String> HASHES_OF_NOTHING = Stream.of(
                    "| |\n|null|NULL|None|none|nan|NaN|N/A|n/a|NA|na|\\N|-|undefined|unknown|UNKNOWN".split("\\|", -1))
            .flatMap(text -> Stream.of(
                            "MD5", "SHA-1", "SHA-224", "SHA-256", "SHA-384", "SHA-512", "SHA3-256", "SHA3-512")
                    .map(algorithm -> hash(algorithm, text)))
            .flatMap(hash -> Stream.of(
                    HexFormat.of().formatHex(hash), Base64.getEncoder().encodeToString(hash)))
            .map(NonValues::bare)
            .collect(Collectors.toUnmodifiableSet());

    private Fillers() {}

    /** For an account or a customer, also as {@code bank:number}. */
    static boolean isId(String id) {
        if (id.isEmpty() || id.length() > Names.MAX_ID_CHARS) {
            return false;
        }
        var number = id.substring(id.lastIndexOf(':') + 1);
        boolean mayBeWords = !Character.isDigit(id.charAt(id.length() - 1));
        return (number.startsWith("-") && NEGATIVE.matcher(number).matches())
                || (mayBeWords && WORDS.matcher(number).matches())
                || ((number.endsWith("00") || number.endsWith("9999"))
                        && NUMBER.matcher(number).matches())
                || (number.length() >= MD5_HEX_CHARS
                        && HASHES_OF_NOTHING.contains(Names.upperCaseWithoutSpaces(number)));
    }

    /** Takes both in their normal form. */
    static boolean isIdentifier(String kind, String value) {
        if (kind.equals("device") && SERIAL_NUMBER.matcher(value).matches()) {
            return false;
        }
        return TEXT.matcher(value).matches()
                || isRun(value)
                || (value.length() >= MD5_BASE64_CHARS
                        && HASHES_OF_NOTHING.contains(
                                NonValues.bare(HASH_LABEL.matcher(value).replaceFirst(""))))
                || switch (kind) {
                    case "phone" ->
                        PHONE.matcher(value).matches()
                                || isRun(BEFORE_RUN.matcher(value).replaceFirst(""));
                    case "email" -> isEmail(value);
                    case "device" -> DEVICES.contains(NonValues.bare(value));
                    default -> false;
                };
    }

    private static boolean isRun(String digits) {
        return digits.length() >= SHORTEST_RUN && RUNS.contains(digits) && digits.matches("0?(?:12|98)\\d+");
    }

    /** Na and Nan are people, but not at {@code na.com}. */
    private static boolean isEmail(String address) {
        var parts = address.split("@", 2);
        if (parts.length < 2) {
            return false;
        }
        var mailbox = parts[0];
        return mailbox.isEmpty()
                || NOBODYS_MAILBOX
                        .matcher(MAILBOX_GAPS.matcher(mailbox).replaceAll(""))
                        .matches()
                || NonValues.isMark(mailbox)
                || (mailbox.equals("email") && parts[1].matches("(?:e?mail|example|domain|address|test)\\..*"))
                || (parts[1].startsWith(mailbox + ".") && NonValues.isNoDetail(mailbox));
    }

    private static byte[] hash(String algorithm, String text) {
        try {
            return MessageDigest.getInstance(algorithm).digest(text.getBytes(UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
