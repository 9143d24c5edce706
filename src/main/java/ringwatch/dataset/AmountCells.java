package ringwatch.dataset;

import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.dataset.ReadOptions.DecimalMark;
import ringwatch.input.BadInput;

/** Rewrites amounts with a decimal comma or grouped thousands as plain decimals. Other text is left for the parser. */
final class AmountCells {
    private static final Pattern BOTH_WAYS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern WITH_POINT = grouped(",", "\\.");
    private static final Pattern WITH_COMMA = grouped("\\.", ",");
    private static final Pattern NOT_A_DIGIT_OR_POINT = Pattern.compile("[^\\d.]");
    private static final int GROUP_DIGITS = 3;
    private static final int MAX_CHARS = 40;

    private final Spelling<DecimalMark> mark;
    private final boolean commaSeparated;

    /** In a file with commas between its cells, a point is a decimal point unless the file shows otherwise. */
    AmountCells(Optional<DecimalMark> stated, boolean commaSeparated) {
        this.mark = new Spelling<>(stated);
        this.commaSeparated = commaSeparated;
    }

    Spelling<DecimalMark> spelling() {
        return mark;
    }

    void learn(String cell) {
        var text = cell.strip();
        if (BOTH_WAYS.matcher(text).matches()) {
            if (!isStandard(text)) {
                mark.isNeeded();
            }
        } else if (text.length() <= MAX_CHARS) {
            boolean point = WITH_POINT.matcher(text).matches();
            if (point != WITH_COMMA.matcher(text).matches()) {
                mark.shows(point ? DecimalMark.POINT : DecimalMark.COMMA);
            }
        }
    }

    /** Safe on any thread once learning is over. */
    String plain(String cell) {
        if (isPlain(cell) || cell.length() > MAX_CHARS) {
            return cell;
        }
        var text = cell.strip();
        if (BOTH_WAYS.matcher(text).matches()) {
            return readWith(
                    text,
                    mark.convention()
                            .or(() -> isStandard(text) ? Optional.of(DecimalMark.POINT) : Optional.empty())
                            .orElseThrow(() -> new BadInput("amount: \"" + text + "\" may have a decimal mark or a"
                                    + " thousands mark. Give --decimal-mark point or --decimal-mark comma")));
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
        for (int i = 0; i < cell.length(); i++) {
            if (i != point && (cell.charAt(i) < '0' || cell.charAt(i) > '9')) {
                return false;
            }
        }
        return point < 0 || point > GROUP_DIGITS || cell.length() - point - 1 != GROUP_DIGITS;
    }

    private static Pattern grouped(String thousands, String decimal) {
        var group = "(" + thousands + "|[ '\\u2019\\u00a0\\u202f])";
        return Pattern.compile("(?:\\d+|[1-9]\\d{0,2}" + group + "\\d{3}(?:\\1\\d{3})*)(?:" + decimal + "\\d+)?");
    }
}
