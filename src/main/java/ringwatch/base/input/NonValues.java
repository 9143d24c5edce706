package ringwatch.base.input;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognises text that stands where a name should, and names nothing. Whoever shared it would be linked by mistake. */
public final class NonValues {
    private static final Set<String> MARKS = words("""
            \\N N/A N.A. N.A <NA> NULL (NULL) <NULL> [NULL] <NIL> <NONE> (NONE) (N/A) <MISSING> NOTPROVIDED NOT_PROVIDED
            NOTAVAILABLE NOT_AVAILABLE NOTAPPLICABLE NOT_APPLICABLE NOTAVAIL NOTAVAILXXX NOTPROVI
            (BLANK) (EMPTY) (LEER) (VIDE) (VUOTO) (LEEG) (VAZIO) (ENBLANCO) (PUSTE) (TOM) (ПУСТО) (空白)
            #NV #NA #ND #YOK #HIÁNYZIK [OBJECTOBJECT] - -- --- ? \u2013 \u2014""");
    private static final Set<String> PLAIN_WORDS = words("NONE NIL NAN UNKNOWN UNDEFINED .");

    /** Those of the above that a program writes for what it has failed to read or reckon. */
    private static final Set<String> RENDERINGS = words("NAN UNDEFINED [OBJECTOBJECT]");

    /** These may be an account's id, but nobody shares them with a stranger on purpose. */
    private static final Set<String> NO_DETAILS = words("""
            NA OBJECTOBJECT EMPTY MISSING NODATA NOTKNOWN NOTSET NOTGIVEN UNAVAILABLE UNSPECIFIED N/D N.D. N/V K.A. KEINE
            KEINEANGABE UNBEKANNT N.V.T. ONBEKEND INCONNU NÉANT NONRENSEIGNÉ DESCONOCIDO DESCONHECIDO SCONOSCIUTO""");

    /** Likewise, but only as written here: {@code Nat} and {@code Blank} are people. */
    private static final Set<String> NO_DETAILS_AS_WRITTEN = words("NaT blank");

    /** In any language, as {@code #N/A}, {@code #DIV/0!}, {@code #WERT!} or {@code #¿NOMBRE?}; or a cell too narrow. */
    private static final Pattern SPREADSHEET_ERROR =
            Pattern.compile("#(?:\\p{L}/\\p{L}|[¡¿]?[\\p{L}._]+(?:/0)?[!?]|#{2,})");

    private static final Pattern FILLER = Pattern.compile("[\\p{Pd}._*?/#\\u2026\\u2212\\h]+");

    /** What stands between and around the parts of a joined value, from the loosest to the tightest. */
    private static final List<Pattern> JOINTS = Stream.of("[,;|\"'()\\[\\]{}<>]+", "\\h+", "[\\p{P}\\p{Punct}]+")
            .map(Pattern::compile)
            .toList();

    private static final Pattern PUNCTUATION = Pattern.compile("[\\p{P}\\p{Punct}\\u2212]+");

    private static final Set<String> BARE_WORDS = Stream.of(MARKS, PLAIN_WORDS, NO_DETAILS, NO_DETAILS_AS_WRITTEN)
            .flatMap(Set::stream)
            .map(NonValues::bare)
            .collect(Collectors.toUnmodifiableSet());

    private static final int MAX_MARK_CHARS = 24;

    private NonValues() {}

    /** A mark or a word for "no value", in any letter case and with any spaces. */
    public static boolean isNone(String text) {
        return isMark(text) || isAmong(PLAIN_WORDS, text);
    }

    /**
     * A spreadsheet's error, or what a program makes of a value that it could not render. It names nothing either, but a value was
     * there and is lost.
     */
    public static boolean isBroken(String text) {
        return isAmong(RENDERINGS, text) || (unpadded(text).startsWith("#") && isMark(text));
    }

    /** Whether an optional field has no value. Throws {@link BadInput} if it has a broken one. */
    public static boolean isAbsent(String field, String text) {
        boolean isNone = text.isBlank() || isNone(text);
        if (isNone && isBroken(text)) {
            throw new BadInput(field, text, "the value that this mark has replaced, or none at all");
        }
        return isNone;
    }

    /** Leaves out plain words, which someone may choose as the id of a transfer. Such an id links nothing. */
    public static boolean isMark(String text) {
        var word = unpadded(text);
        return word.isEmpty()
                ? !text.isEmpty()
                : isAmong(MARKS, word)
                        || (word.charAt(0) == '#'
                                && SPREADSHEET_ERROR.matcher(word).matches());
    }

    /** Whether the text, or a part of it between colons, is none. So is an empty end, which SQL's concat makes of a null. */
    static boolean hasNone(String text) {
        return text.indexOf(':') < 0
                ? isNone(text)
                : text.startsWith(":") || text.endsWith(":") || parts(text).anyMatch(NonValues::isNone);
    }

    static boolean hasRounded(String text) {
        return text.indexOf(':') < 0 ? isRounded(text) : parts(text).anyMatch(NonValues::isRounded);
    }

    private static Stream<String> parts(String text) {
        return Arrays.stream(text.split(":", -1));
    }

    private static boolean isAmong(Set<String> words, String text) {
        var word = unpadded(text);
        return !word.isEmpty()
                && word.length() <= MAX_MARK_CHARS
                && !isDigit(word.charAt(word.length() - 1))
                && words.contains(Names.upperCaseWithoutSpaces(word));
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

    static Set<String> words(String text) {
        return Set.of(text.split("\\s+", -1));
    }

    /** Where a value is often missing, more words mean that, such as R's bare {@code NA}. Elsewhere it is Namibia. */
    public static boolean isNoDetail(String text) {
        return isOneWordForNoDetail(text) || (!text.isEmpty() && !hasDigit(text) && isJoinedFromNothing(text, JOINTS));
    }

    /** For text that has lost its capitals, so that {@code nat} may have been {@code NaT}. */
    static boolean isNoDetailInLowerCase(String text) {
        return isNoDetail(text.replace("nat", "NaT"));
    }

    /** Whether the text is only words for no detail that have lost what parted or marked them, as {@code nannan} or {@code ka}. */
    static boolean isRunTogether(String text) {
        if (hasDigit(text)) {
            return false;
        }
        return isMadeOf(bare(SPREADSHEET_ERROR.matcher(text).replaceAll("")), BARE_WORDS::contains);
    }

    /** Whether the text can be cut into short words that each pass the test. */
    static boolean isMadeOf(String text, Predicate<String> isWord) {
        var ends = new BitSet();
        ends.set(0);
        for (int from = 0; from >= 0; from = ends.nextSetBit(from + 1)) {
            for (int to = from + 1; to <= Math.min(text.length(), from + MAX_MARK_CHARS); to++) {
                if (isWord.test(text.substring(from, to))) {
                    ends.set(to);
                }
            }
        }
        return ends.get(text.length());
    }

    static String bare(String text) {
        var bare = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || c > '~') {
                return Names.upperCaseWithoutSpaces(PUNCTUATION.matcher(text).replaceAll(""));
            } else if (Character.isLetterOrDigit(c)) {
                bare.append(Character.toUpperCase(c));
            }
        }
        return bare.toString();
    }

    static boolean hasDigit(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isDigit(text.charAt(i))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isOnlyLetters(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!Character.isLetter(text.charAt(i))) {
                return false;
            }
        }
        return true;
    }

    /** Such as {@code nan, nan} or {@code (not set)}. The text as a whole must be no such word. */
    private static boolean isJoinedFromNothing(String text, List<Pattern> joints) {
        return !joints.isEmpty()
                && !isOnlyLetters(text)
                && joints.getFirst()
                        .splitAsStream(text)
                        .allMatch(part -> part.isEmpty()
                                || isOneWordForNoDetail(part)
                                || isJoinedFromNothing(part, joints.subList(1, joints.size())));
    }

    /** Without other punctuation, since a sign such as {@code +} in a column of yes and no may mean yes. */
    static boolean isOneWordForNoDetail(String text) {
        return isNone(text)
                || isAmong(NO_DETAILS, text)
                || NO_DETAILS_AS_WRITTEN.contains(unpadded(text))
                || (!text.isEmpty()
                        && !Character.isLetterOrDigit(text.charAt(0))
                        && FILLER.matcher(text).matches());
    }

    /** Such as {@code 1.23457E+17}. A hexadecimal id such as {@code 8000E12} has neither the point nor the sign. */
    private static boolean isRounded(String text, int from, int to) {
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

    public static boolean isRounded(String text) {
        var number = unpadded(text);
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
