package ringwatch.pipeline.check;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Checks that have timed out and not begun. Their senders take turns, so that one's alert does not wait behind thousands of another's,
 * as after a restart. The ledger's owed checks bound it. Owned by a check loop.
 */
final class LateChecks {
    private final SequencedMap<String, ArrayDeque<CheckRun>> bySender = new LinkedHashMap<>();

    boolean isEmpty() {
        return bySender.isEmpty();
    }

    void add(CheckRun run) {
        bySender.computeIfAbsent(run.subject.sender(), _ -> new ArrayDeque<>()).add(run);
    }

    /** The oldest of the sender whose turn it is. */
    CheckRun remove() {
        var turn = Objects.requireNonNull(bySender.pollFirstEntry());
        var run = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) {
            bySender.put(turn.getKey(), turn.getValue());
        }
        return run;
    }
}
