package ringwatch.cluster.reads;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * The batches that wait for room at a copy. Those with the same copies stand in one line, of which only the head is tried, so that a
 * reply costs the same however many wait. Owned by its courier's loop.
 */
final class HeldBack {
    private final ArrayDeque<ArrayDeque<QuestionBatch>> lines = new ArrayDeque<>();

    boolean isEmpty() {
        return lines.isEmpty();
    }

    void add(QuestionBatch batch) {
        for (var line : lines) {
            if (Arrays.equals(line.element().group.copies(), batch.group.copies())) {
                line.add(batch);
                return;
            }
        }
        lines.add(new ArrayDeque<>());
        lines.getLast().add(batch);
    }

    /** The lines take turns, until no head leaves. The one that has gone longest without a turn is first. */
    void release(Predicate<QuestionBatch> leaves) {
        if (lines.isEmpty()) {
            return;
        }
        var moving = new ArrayDeque<>(lines);
        lines.clear();
        for (var line = moving.poll(); line != null; line = moving.poll()) {
            if (!leaves.test(line.element())) {
                lines.add(line);
            } else if (line.size() > 1) {
                line.remove();
                moving.add(line);
            }
        }
    }

    void removeIf(Predicate<QuestionBatch> isGone) {
        lines.forEach(line -> line.removeIf(isGone));
        lines.removeIf(ArrayDeque::isEmpty);
    }
}
