package ringwatch.pipeline.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import ringwatch.base.model.Action;

/** Which closings of a case stand. */
public final class Closings {
    private Closings() {}

    /** Takes a case's actions in order. Each reopening undoes the last closing, however often that was repeated. */
    public static <T> List<T> among(List<T> entries, Function<T, Action> actionOf) {
        var closings = new ArrayList<T>();
        for (var entry : entries) {
            var action = actionOf.apply(entry);
            boolean closes = action.verb().closesCase();
            if (!closings.isEmpty()
                    && (closes
                            ? action.repeats(actionOf.apply(closings.getLast()))
                            : action.verb() == Action.Verb.REOPEN)) {
                closings.removeLast();
            }
            if (closes) {
                closings.add(entry);
            }
        }
        return closings;
    }
}
