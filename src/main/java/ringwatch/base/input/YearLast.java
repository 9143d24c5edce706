package ringwatch.base.input;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The dates in which the day or the month may come first, each with its time of day. */
public enum YearLast {
    /** Or with dashes. */
    SLASHED("[-/]"),
    DOTTED("\\.");

    static final int MONTHS = 12;

    private final Pattern form;

    YearLast(String mark) {
        form = TimeSpellings.spelled("(?<a>\\d\\d?)" + mark + "(?<b>\\d\\d?)" + mark + "(?<y>\\d{4})");
    }

    public boolean fits(String cell) {
        return parts(cell).isPresent();
    }

    public boolean readsBothWays(String cell) {
        return parts(cell)
                .filter(it -> first(it) != second(it) && Math.max(first(it), second(it)) <= MONTHS)
                .isPresent();
    }

    /** Empty unless only one of its first two numbers can be a month. */
    public Optional<Boolean> showsDayFirst(String cell) {
        return parts(cell)
                .filter(it -> first(it) > MONTHS != second(it) > MONTHS)
                .map(it -> first(it) > MONTHS);
    }

    Optional<Matcher> parts(String cell) {
        return TimeSpellings.isPlain(cell)
                ? Optional.empty()
                : Optional.of(form.matcher(cell.strip())).filter(Matcher::matches);
    }

    static int first(Matcher parts) {
        return Integer.parseInt(parts.group("a"));
    }

    static int second(Matcher parts) {
        return Integer.parseInt(parts.group("b"));
    }
}
