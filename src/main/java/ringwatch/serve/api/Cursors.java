package ringwatch.serve.api;

import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import ringwatch.base.config.Lineage;
import ringwatch.base.input.BadInput;

/**
 * The text of one feed's cursors. A restore gives the numbers beyond its backup to other items, so a number has the mark of the
 * restored cluster that made its item. That text is the same on every cluster that has the item, and no other takes it.
 */
final class Cursors {
    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18})(-[0-9a-f]{8})?");

    /** The cursor before a feed's first item. A plain 0 is where programs begin: at the oldest that is kept. */
    static final String BEFORE_FIRST = "00";

    /** The numbers above {@code after} have this suffix, until the next stretch. */
    private record Stretch(long after, String suffix) {}

    /** Those of a cluster that was never restored. */
    static final Cursors PLAIN = new Cursors(List.of());

    private final List<Stretch> stretches;

    private Cursors(List<Stretch> stretches) {
        this.stretches = stretches;
    }

    static Cursors of(Lineage lineage, ToLongFunction<Lineage.Fork> end) {
        return new Cursors(lineage.forks().stream()
                .map(fork -> new Stretch(end.applyAsLong(fork), "-" + fork.mark()))
                .toList());
    }

    String text(long number) {
        return number == 0 ? BEFORE_FIRST : number + suffixOf(number);
    }

    /** Refuses a cursor whose item this cluster does not have. */
    long parse(String field, String text) {
        refuseUnlessSame(field, text, withinBackup(field, text));
        return number(field, text);
    }

    static void refuseUnlessSame(String field, String cursor, String withinBackup) {
        if (!cursor.equals(withinBackup)) {
            throw new BadInput(field
                    + ": this cursor is not known to lie within the backup from which the cluster was restored,"
                    + " so other items may have taken the place of those. Read again from cursor "
                    + withinBackup);
        }
    }

    /** The cursor itself, or the end of the backup if the cluster that it is from went on beyond that. */
    String withinBackup(String field, String text) {
        long number = number(field, text);
        var suffix = Objects.requireNonNullElse(match(field, text).group(2), "");
        if (suffix.equals(suffixOf(number))) {
            return text;
        }
        var earlier = "";
        for (var stretch : stretches) {
            if (earlier.equals(suffix) && number > stretch.after) {
                return text(stretch.after);
            }
            earlier = stretch.suffix;
        }
        throw new BadInput(
                field + ": this cursor is another cluster's, or newer than the backup that this one came from");
    }

    /** Whichever cluster's it is. */
    static long number(String field, String text) {
        return Long.parseLong(match(field, text).group(1));
    }

    static BadInput bad(String field, String text) {
        return new BadInput(field, text, "a cursor that an earlier page gave as next");
    }

    private static MatchResult match(String field, String text) {
        var match = CURSOR.matcher(text);
        if (!match.matches()) {
            throw bad(field, text);
        }
        return match;
    }

    private String suffixOf(long number) {
        return stretches.reversed().stream()
                .filter(stretch -> number > stretch.after)
                .map(Stretch::suffix)
                .findFirst()
                .orElse("");
    }
}
