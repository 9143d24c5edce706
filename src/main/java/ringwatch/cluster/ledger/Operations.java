package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Operation;

/** The last few operations of each kind that are in the feed of changes, so that each gets there once. Owned by the front loop. */
public final class Operations {
    /** It decides which are saved, so it is part of the format. */
    private static final int KEPT_OF_A_KIND = 64;

    private final List<Operation> oldestFirst;

    Operations(List<Operation> state) {
        oldestFirst = new ArrayList<>(state);
    }

    public boolean has(Operation operation) {
        return oldestFirst.stream().anyMatch(operation::repeats);
    }

    void add(Operation operation) {
        var alike =
                oldestFirst.stream().filter(operation.getClass()::isInstance).toList();
        if (alike.size() == KEPT_OF_A_KIND) {
            oldestFirst.remove(alike.getFirst());
        }
        oldestFirst.add(operation);
    }

    List<Operation> state() {
        return List.copyOf(oldestFirst);
    }
}
