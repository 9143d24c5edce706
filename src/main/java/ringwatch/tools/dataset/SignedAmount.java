package ringwatch.tools.dataset;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.input.Currencies;
import ringwatch.base.input.NonValues;

/**
 * An amount as a statement writes it.
 *
 * @param digits all of the cell if its mark is not known, so that it is refused as an amount
 */
record SignedAmount(Mark mark, String digits) {
    private static final Pattern PARTS = Pattern.compile("(?s)(\\D*?)(\\.?\\d(?:.*\\d)?\\.?)(\\D*)");
    private static final int MAX_CHARS = 64;

    /** What stands around the digits. */
    enum Mark {
        NONE,
        PLUS,
        MINUS,
        DR,
        CR,
        UNKNOWN;

        /** Letters say it themselves. Only a sign, or the lack of one, goes by what the user has said. */
        boolean isCredit(Directions.Minus minus) {
            return switch (this) {
                case DR, UNKNOWN -> false;
                case CR -> true;
                case MINUS -> minus == Directions.Minus.CREDIT;
                case NONE, PLUS -> minus == Directions.Minus.DEBIT;
            };
        }
    }

    /** Empty if it has no digits, or only a currency beside them. */
    static Optional<SignedAmount> in(String cell) {
        var parts = PARTS.matcher(cell);
        if (NonValues.unpadded(cell).length() > MAX_CHARS || !parts.matches()) {
            return Optional.empty();
        }
        var around = (NonValues.unpadded(parts.group(1)) + NonValues.unpadded(parts.group(3))).toUpperCase(Locale.ROOT);
        if (Currencies.isSign(around) || Currencies.isUnit(around)) {
            return Optional.empty();
        }
        var mark = switch (around) {
            case "" -> Mark.NONE;
            case "+" -> Mark.PLUS;
            case "-", "\u2212", "\u2013", "()" -> Mark.MINUS;
            case "DR" -> Mark.DR;
            case "CR" -> Mark.CR;
            default -> Mark.UNKNOWN;
        };
        return Optional.of(new SignedAmount(mark, mark == Mark.UNKNOWN ? cell : parts.group(2)));
    }
}
