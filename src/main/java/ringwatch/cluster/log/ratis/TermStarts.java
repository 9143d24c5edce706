package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.StoredFile;
import ringwatch.base.wire.Sealed;

/**
 * Where each term begins in a member's log, in a file apart from the entries. So it names the entries that the member has lost,
 * whoever offers them. It describes the log of its last term's leader, and that never changes. So an old file is true too. Owned by the keeper's thread.
 */
final class TermStarts {
    private static final Sealed<Stored> SEALED = new Sealed<>(Stored.class, 1);

    /** With no term left out. The first may have begun earlier, below the trim point. */
    record Stored(List<Place> newestFirst) {}

    private final Path file;
    private List<Place> newestFirst;

    TermStarts(Path file) throws IOException {
        this.file = file;
        newestFirst = Files.notExists(file)
                ? List.of()
                : SEALED.open(StoredFile.readAllOrNone(file))
                        .map(Stored::newestFirst)
                        .orElse(List.of());
    }

    /** Whether an entry is in the log of the last term's leader. */
    boolean has(Place entry) {
        return newestFirst.stream()
                .filter(start -> start.index() <= entry.index())
                .limit(1)
                .anyMatch(start -> start.term() == entry.term());
    }

    /** Writes once in a term. {@code placeOf} gives null for an entry that a leader has taken out meanwhile. */
    void note(long trimmed, Place last, LongFunction<@Nullable Place> placeOf) throws IOException {
        if (last.equals(Place.NOWHERE) || has(last)) {
            return;
        }
        var found = new ArrayList<Place>();
        long lowest = Math.max(0, trimmed);
        for (long end = last.index(); end >= lowest; end = found.getLast().index() - 1) {
            var start = startOfTerm(lowest, end, placeOf);
            if (start.isEmpty()) {
                return;
            }
            found.add(start.get());
        }
        // Then no leader has replaced an earlier one either.
        if (last.equals(placeOf.apply(last.index()))) {
            LogFolder.replace(file, SEALED.seal(new Stored(found)));
            newestFirst = found;
        }
    }

    /** Terms never fall, so a binary search finds it. */
    private static Optional<Place> startOfTerm(long lowest, long end, LongFunction<@Nullable Place> placeOf) {
        var start = placeOf.apply(end);
        for (long low = lowest; start != null && low < start.index(); ) {
            var middle = placeOf.apply((low + start.index()) / 2);
            if (middle != null && middle.term() < start.term()) {
                low = middle.index() + 1;
            } else {
                start = middle;
            }
        }
        return Optional.ofNullable(start);
    }
}
