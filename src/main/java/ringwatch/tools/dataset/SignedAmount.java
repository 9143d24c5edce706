package ringwatch.tools.dataset;

import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.input.NonValues;

/** An amount with a sign, as a statement writes it: {@code +5}, {@code -5}, {@code 5-}, {@code (5)}, {@code 5 DR} or {@code 5 CR}. */
record SignedAmount(boolean isNegative, String digits) {
    private static final Pattern SIGNED =
            Pattern.compile("(?si)([+\\u2212\\u2013-])(.*\\d)|(\\d.*)([+\\u2212\\u2013-]|DR|CR)|\\((.*\\d.*)\\)");
    private static final int MAX_CHARS = 64;

    /** Empty if it has none. */
    static Optional<SignedAmount> in(String cell) {
        var text = NonValues.unpadded(cell);
        var parts = SIGNED.matcher(text);
        if (text.length() > MAX_CHARS || !parts.matches()) {
            return Optional.empty();
        } else if (parts.group(5) != null) {
            return Optional.of(new SignedAmount(true, parts.group(5)));
        }
        return Optional.of(
                parts.group(1) != null
                        ? new SignedAmount(!parts.group(1).equals("+"), parts.group(2))
                        : new SignedAmount(!parts.group(4).matches("(?i)\\+|CR"), parts.group(3)));
    }
}
