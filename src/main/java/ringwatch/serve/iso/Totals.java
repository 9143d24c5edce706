package ringwatch.serve.iso;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;

/** Counts and adds up one message's transactions, to compare them with what a header states. */
public final class Totals {
    /** The reply's header that tells of a mismatch. */
    private static final String HEADER = "Ringwatch-Totals";

    private static final Pattern NUMBER = Pattern.compile("\\+?(\\d{1,30}(\\.\\d{0,30})?|\\.\\d{1,30})");

    /**
     * A stated total that the transactions do not bear out. Its text holds no input but numbers.
     *
     * @param isShort they come to less, so some may be missing
     */
    public record Mismatch(int line, String element, boolean isShort, String stated, String found) {
        /** For {@link #HEADER}: the first that is short, or else the first. */
        static Optional<Mismatch> worstOf(List<Mismatch> all) {
            return all.stream().min(Comparator.comparing(it -> !it.isShort));
        }

        boolean isOfCount() {
            return element.endsWith("NbOfTxs");
        }

        public String text() {
            return (isShort ? "short" : "wrong") + "; the message at line " + line + " has " + element + " " + stated
                    + ", and its transactions come to " + found;
        }
    }

    private final int line;
    private long count;

    /** Null once an amount is no number. That transaction is refused by itself. */
    private @Nullable BigDecimal sum = BigDecimal.ZERO;

    /** For the message that starts at this line. */
    Totals(int line) {
        this.line = line;
    }

    /** For a reply. Empty if all totals are right. */
    public static Map<String, String> header(List<Mismatch> all) {
        return Mismatch.worstOf(all).map(it -> Map.of(HEADER, it.text())).orElse(Map.of());
    }

    /** For a command that has sent a file. It notes each, and then throws {@link BadInput} if transactions may be missing. */
    public static void report(Path file, List<Mismatch> all, Consumer<String> notes) {
        all.forEach(it -> notes.accept(file + ": totals " + it.text()));
        if (all.stream().anyMatch(Mismatch::isShort)) {
            throw new BadInput(file + " may lack transactions. All that it holds were sent");
        }
    }

    static Optional<BigDecimal> number(@Nullable String text) {
        return Optional.ofNullable(text).filter(NUMBER.asMatchPredicate()).map(BigDecimal::new);
    }

    void add(@Nullable String amount) {
        count++;
        var before = sum;
        sum = before == null ? null : number(amount).map(before::add).orElse(null);
    }

    Optional<Mismatch> ofCount(String element, @Nullable String stated) {
        return compare(element, stated, BigDecimal.valueOf(count));
    }

    Optional<Mismatch> ofSum(String element, @Nullable String stated) {
        return sum == null ? Optional.empty() : compare(element, stated, sum);
    }

    private Optional<Mismatch> compare(String element, @Nullable String text, BigDecimal found) {
        var stated = number(text);
        int order = stated.map(found::compareTo).orElse(1);
        var shown = stated.map(BigDecimal::toPlainString).orElse("that is no number");
        return text == null || order == 0
                ? Optional.empty()
                : Optional.of(new Mismatch(line, element, order < 0, shown, found.toPlainString()));
    }
}
