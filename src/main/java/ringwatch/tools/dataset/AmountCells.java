package ringwatch.tools.dataset;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;

/** Rewrites amounts with a decimal comma, grouped digits or an exponent as plain decimals. Other text is left for the parser. */
public final class AmountCells {
    private static final Pattern BOTH_WAYS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern THREE_AFTER_MARK = Pattern.compile("\\d+[.,]\\d{3}");
    private static final Pattern WITH_POINT = grouped(",", "\\.");
    private static final Pattern WITH_COMMA = grouped("\\.", ",");
    private static final Pattern NOT_A_DIGIT_OR_POINT = Pattern.compile("[^\\d.]");
    private static final Pattern EXPONENT = Pattern.compile("\\d+(?:[.,]\\d+)?[eE][+-]?\\d{1,2}");

    /** From ten million up, with the 15 digits that a double is sure of. A spreadsheet, which rounds, writes a sign. */
    private static final Pattern JAVA_DOUBLE = Pattern.compile("[1-9]\\.\\d{1,14}E(?:[7-9]|1\\d)");

    private static final int GROUP_DIGITS = 3;
    private static final int MAX_CHARS = 40;

    private final Dialect.Conventions conventions;
    private final ReadOptions options;

    AmountCells(Dialect dialect) {
        conventions = dialect.conventions();
        options = dialect.stated();
    }

    /** Empty if either mark may have written the text, or neither. */
    public static Optional<DecimalMark> shownBy(String text) {
        if (text.length() > MAX_CHARS || readsBothWays(text)) {
            return Optional.empty();
        }
        boolean point = WITH_POINT.matcher(text).matches();
        return point == WITH_COMMA.matcher(text).matches()
                ? Optional.empty()
                : Optional.of(point ? DecimalMark.POINT : DecimalMark.COMMA);
    }

    public static boolean readsBothWays(String text) {
        int mark = text.length() - GROUP_DIGITS - 1;
        return mark > 0
                && !Character.isDigit(text.charAt(mark))
                && BOTH_WAYS.matcher(text).matches();
    }

    /** Safe on any thread. */
    String plain(String cell) {
        var text = exact(cell);
        int point = text.indexOf('.');
        if (options.roundTo().isEmpty()
                || point < 0
                || text.length() == 1
                || text.length() > MAX_CHARS
                || !isDecimal(text)) {
            return text;
        }
        return new BigDecimal(text)
                .setScale(options.roundTo().getAsInt(), RoundingMode.HALF_EVEN)
                .toPlainString();
    }

    private String exact(String cell) {
        if (isPlain(cell)) {
            return cell;
        }
        var text = bare(cell);
        if (text.length() > MAX_CHARS) {
            return text;
        } else if (readsBothWays(text)) {
            return readWith(
                    text,
                    conventions
                            .markOf(text)
                            .orElseThrow(() -> new BadInput("amount: \"" + text + "\" may have a decimal mark or a"
                                    + " thousands mark. Give --decimal-mark point or --decimal-mark comma")));
        } else if (options.decimalMark().isPresent()
                && THREE_AFTER_MARK.matcher(text).matches()
                && !shownBy(text).equals(options.decimalMark())) {
            throw new BadInput("amount", text, "the mark that --decimal-mark gives, or whole groups of thousands");
        }
        if (EXPONENT.matcher(text).matches()) {
            if (!options.exactExponents() && !JAVA_DOUBLE.matcher(text).matches()) {
                throw new BadInput(
                        "amount",
                        text,
                        "all of its digits, with no exponent: a spreadsheet may have rounded it."
                                + " If it is exact, give --exact-exponents");
            }
            return new BigDecimal(text.replace(',', '.')).toPlainString();
        }
        if (WITH_POINT.matcher(text).matches()) {
            return readWith(text, DecimalMark.POINT);
        }
        return WITH_COMMA.matcher(text).matches() ? readWith(text, DecimalMark.COMMA) : text;
    }

    /** Without the padding and the plus sign that some banks give a credit. */
    static String bare(String cell) {
        var text = NonValues.unpadded(cell);
        var unsigned = text.startsWith("+") ? NonValues.unpadded(text.substring(1)) : text;
        return unsigned.startsWith("+") ? text : unsigned;
    }

    private static String readWith(String text, DecimalMark mark) {
        var pointed = mark == DecimalMark.POINT ? text : text.replace(".", "").replace(',', '.');
        return NOT_A_DIGIT_OR_POINT.matcher(pointed).replaceAll("");
    }

    /** Digits, with at most one point, which three digits do not follow. */
    private static boolean isPlain(String cell) {
        int point = cell.indexOf('.');
        return isDecimal(cell) && (point < 0 || cell.length() - point - 1 != GROUP_DIGITS);
    }

    private static boolean isDecimal(String cell) {
        int point = cell.indexOf('.');
        for (int i = 0; i < cell.length(); i++) {
            if (i != point && (cell.charAt(i) < '0' || cell.charAt(i) > '9')) {
                return false;
            }
        }
        return true;
    }

    /** In threes, or as in India: one three, and twos before it. */
    private static Pattern grouped(String thousands, String decimal) {
        var group = "(" + thousands + "|[ '\\u2019\\u00a0\\u202f])";
        return Pattern.compile(
                "(?:\\d+|[1-9]\\d{0,2}" + group + "(?:(?:\\d{3}\\1)*|(?:\\d\\d\\1)+)\\d{3})(?:" + decimal + "\\d+)?");
    }
}
