package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import ringwatch.cluster.ledger.Aging.Mark;
import ringwatch.cluster.ledger.Aging.Progress;

/** How far the ledger had come at some moments, the oldest first. There is always one. */
final class Marks {
    /** Marks lie apart by at most this part of their age, which bounds both their number and how late forgetting comes. */
    private static final int PRECISION = 16;

    private final List<Mark> marks;

    Marks(List<Mark> marks) {
        this.marks = new ArrayList<>(marks);
    }

    Mark last() {
        return marks.getLast();
    }

    void add(Mark mark, long clockMicros) {
        marks.add(mark);
        for (int i = marks.size() - 2; i > 0; i--) {
            long newer = marks.get(i + 1).clockMicros();
            if (newer - marks.get(i - 1).clockMicros() <= (clockMicros - newer) / PRECISION) {
                marks.remove(i);
            }
        }
    }

    void replaceLast(Mark mark) {
        marks.set(marks.size() - 1, mark);
    }

    /** How far it had come by a time of the clock, or a little earlier. */
    Progress at(long clockMicros) {
        var progress = Progress.NONE;
        for (int i = 0; i < marks.size() && marks.get(i).clockMicros() <= clockMicros; i++) {
            progress = marks.get(i).progress();
        }
        return progress;
    }

    List<Mark> all() {
        return List.copyOf(marks);
    }
}
