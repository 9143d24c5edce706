package ringwatch.cluster.ledger;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The last position that an earlier release saved, with its other rules for names. All nodes stop for an upgrade, so each
 * learns it from the same entry: the first in today's format. A backup carries it along.
 */
final class OldNamesEnd {
    /** The state has no other room for it than that of a file's chunks. No digest has a space. */
    private static final String NAME = "old names";

    private OptionalLong position;

    /** It counts only beside the last position that it was stored with, since an earlier release would carry it along unread. */
    OldNamesEnd(LedgerState state) {
        position = state.seen().files().stream()
                .filter(file -> file.digest().equals(NAME))
                .map(LedgerState.SeenFile::chunks)
                .filter(numbers -> numbers.length == 2 && numbers[1] == state.lastPosition())
                .mapToLong(numbers -> numbers[0])
                .findAny();
    }

    /** Before the entry is applied. */
    void onEntry(Envelope.Opened entry, long lastPosition) {
        if (position.isEmpty() && entry.uptime().isPresent()) {
            position = OptionalLong.of(lastPosition);
        }
    }

    long orElse(long lastPosition) {
        return position.orElse(lastPosition);
    }

    LedgerState.Seen addedTo(LedgerState.Seen seen, long lastPosition) {
        var own = position.stream().mapToObj(end -> new LedgerState.SeenFile(NAME, new long[] {end, lastPosition}));
        List<LedgerState.SeenFile> files =
                Stream.concat(seen.files().stream(), own).toList();
        return new LedgerState.Seen(seen.batches(), files);
    }
}
