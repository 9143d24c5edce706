package ringwatch.tools.dataset;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;

/** Rewrites amounts with a decimal comma, grouped digits or an exponent as plain decimals. Other text is left for the parser. */
final class AmountCells {
    private static final Pattern BOTH_WAYS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern WITH_POINT = grouped(",", "\\.");
    private static final Pattern WITH_COMMA = grouped("\\.", ",");
    private static final Pattern NOT_A_DIGIT_OR_POINT = Pattern.compile("[^\\d.]");
    private static final Pattern EXPONENT = Pattern.compile("\\d+(?:[.,]\\d+)?[eE][+-]?\\d{1,2}");

    /** From ten million up, with the 15 digits that a double is sure of. A spreadsheet, which rounds, writes a sign. */
    private static final Pattern JAVA_DOUBLE = Pattern.compile("[1-9]\\.\\d{1,14}E(?:[7-9]|1\\d)");

    private static final int GROUP_DIGITS = 3;
    private static final int MAX_CHARS = 40;

    private final Spelling<DecimalMark> mark;
    private final ReadOptions options;
    private final boolean commaSeparated;

    /** In a file with commas between its cells, a point is a decimal point unless the file shows otherwise. */
    AmountCells(ReadOptions options, boolean commaSeparated, Runnable learnAll) {
        this.options = options;
        this.mark = new Spelling<>(options.decimalMark(), learnAll);
        this.commaSeparated = commaSeparated;
    }

    Spelling<DecimalMark> spelling() {
        return mark;
    }

    void learn(String cell) {
        var text = cell.strip();
        if (text.length() <= MAX_CHARS && !BOTH_WAYS.matcher(text).matches()) {
            boolean point = WITH_POINT.matcher(text).matches();
            if (point != WITH_COMMA.matcher(text).matches()) {
                mark.shows(point ? DecimalMark.POINT : DecimalMark.COMMA);
            }
        }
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
        if (isPlain(cell) || cell.length() > MAX_CHARS) {
            return cell;
        }
        var text = cell.strip();
        if (BOTH_WAYS.matcher(text).matches()) {
            return readWith(
                    text,
                    mark.convention(isStandard(text) ? Optional.of(DecimalMark.POINT) : Optional.empty())
                            .orElseThrow(() -> new BadInput("amount: \"" + text + "\" may have a decimal mark or a"
                                    + " thousands mark. Give --decimal-mark point or --decimal-mark comma")));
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
        return WITH_COMMA.matcher(text).matches() ? readWith(text, DecimalMark.COMMA) : cell;
    }

    private boolean isStandard(String text) {
        return commaSeparated && text.contains(".");
    }

    private static String readWith(String text, DecimalMark mark) {
        var pointed = mark == DecimalMark.POINT ? text : text.replace(".", "").replace(',', '.');
        return NOT_A_DIGIT_OR_POINT.matcher(pointed).replaceAll("");
    }

    /** Digits, with at most one point that cannot be a thousands mark. */
    private static boolean isPlain(String cell) {
        int point = cell.indexOf('.');
        return isDecimal(cell) && (point < 0 || point > GROUP_DIGITS || cell.length() - point - 1 != GROUP_DIGITS);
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
