package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Transfer;

/** Finds the lines of a request that compete with a later one for an id or a name. It reads them only when asked. */
final class EarlierLines {
    private final Submission submission;
    private final Map<Name, ArrayDeque<Integer>> linesById = new HashMap<>();
    private final Map<Name, Map<Numbering, Integer>> firstLinesByAccount = new HashMap<>();
    private int read;

    EarlierLines(Submission submission) {
        this.submission = submission;
    }

    /** Whether a line before {@code end} has the transfer's id, or one of its names under another numbering. */
    boolean haveRival(Transfer transfer, int end) {
        readUpTo(end);
        var lines = linesById.get(transfer.id());
        return (lines != null && !lines.isEmpty() && lines.element() < end)
                || transfer.asRead().numberings().stream().anyMatch(given -> haveOther(given, end));
    }

    /** The line that takes the id. All before {@code end} must be past their inquiry. */
    Optional<Integer> firstUnder(Name id, int end) {
        readUpTo(end);
        var lines = linesById.get(id);
        for (; lines != null && !lines.isEmpty() && lines.element() < end; lines.remove()) {
            if (!submission.wasTurnedAway(lines.element())) {
                return Optional.of(lines.element());
            }
        }
        return Optional.empty();
    }

    private boolean haveOther(Numbering given, int end) {
        return firstLinesByAccount.getOrDefault(given.account(), Map.of()).entrySet().stream()
                .anyMatch(first -> first.getValue() < end && first.getKey().mayContradict(given));
    }

    private void readUpTo(int end) {
        for (; read < end; read++) {
            var transfer = submission.transfers.get(read);
            linesById.computeIfAbsent(transfer.id(), _ -> new ArrayDeque<>(1)).add(read);
            for (var given : transfer.asRead().numberings()) {
                firstLinesByAccount
                        .computeIfAbsent(given.account(), _ -> new LinkedHashMap<>())
                        .putIfAbsent(given, read);
            }
        }
    }
}
