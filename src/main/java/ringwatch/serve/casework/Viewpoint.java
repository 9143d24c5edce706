package ringwatch.serve.casework;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;

/**
 * What the author of an action was shown. This is the one rule for every action that lets money go, stops it for good, or lifts a
 * protection: it is refused if its subject's standing holds something that she neither was shown nor did herself.
 *
 * @param isBlind she names no view. Then only warnings count: those that nobody who stands for her has seen
 * @param shown null if her page had the whole standing. Else the positions of the remarks that it did have, as a case's file has
 *     only part of its transfers' standings
 */
public record Viewpoint(
        String author,
        ReadMark seen,
        boolean isBlind,
        @Nullable Set<Long> shown) {
    public static final String ADVICE = ". Read its file, and send the seen that it has";

    private static final int MAX_NAMED = 3;

    public Viewpoint(String author, ReadMark seen) {
        this(author, seen, false, null);
    }

    public static Viewpoint blind(String author) {
        return new Viewpoint(author, new ReadMark(0, Long.MAX_VALUE), true, null);
    }

    /** For a preview, which shows all that it finds. */
    public static Viewpoint ofAll(String author) {
        return new Viewpoint(author, new ReadMark(Long.MAX_VALUE, Long.MAX_VALUE));
    }

    /** The position after which any action of a colleague is news to her. */
    public long statedPosition() {
        return isBlind ? Long.MAX_VALUE : seen.position();
    }

    /** Her page had these remarks too, if they were there by then. */
    public Viewpoint alsoShown(LongStream remarks) {
        return shown == null
                ? this
                : new Viewpoint(
                        author,
                        seen,
                        isBlind,
                        Stream.concat(shown.stream(), remarks.boxed()).collect(toUnmodifiableSet()));
    }

    /** What she has missed, as the cause of a refusal. Warnings come first, and then the newest. */
    public Optional<String> missed(Stream<Bearing> standing, Action.Verb verb) {
        var missed = standing.filter(each -> misses(each, verb))
                .sorted(comparing((Bearing each) -> each.warning().isAgainst(verb))
                        .thenComparingLong(Bearing::position)
                        .reversed())
                .map(Bearing::text)
                .distinct()
                .toList();
        var more = missed.size() > MAX_NAMED ? ", and " + (missed.size() - MAX_NAMED) + " more" : "";
        var advice = isBlind || shown != null ? ADVICE : "";
        return Optional.of(missed.stream().limit(MAX_NAMED).collect(joining(", and ")) + more + advice)
                .filter(_ -> !missed.isEmpty());
    }

    /** Whether her page lacked a colleague's warning that was there when it was read. */
    boolean hides(Bearing bearing, Action.Verb verb) {
        return shown != null
                && verb.loosens()
                && bearing.warning().isAgainst(verb)
                && bearing.position() <= seen.position()
                && !bearing.by().equals(author)
                && !shown.contains(bearing.position());
    }

    private boolean misses(Bearing bearing, Action.Verb verb) {
        return bearing.alert() > seen.alerts()
                || hides(bearing, verb)
                || (bearing.position() > seen.position()
                        && !bearing.by().equals(author)
                        && (bearing.warning().isAgainst(verb)
                                || !(isBlind || bearing.warning() == Bearing.Warning.REPORT)));
    }
}
