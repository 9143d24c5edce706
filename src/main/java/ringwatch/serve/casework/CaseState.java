package ringwatch.serve.casework;

import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;

/**
 * Where a case stands. Reading it costs the same however many alerts the case has.
 *
 * @param alerts how many it has, counted no further than {@link #MAX_COUNT}, as are {@code openAlerts}
 */
public record CaseState(String id, History history, long closedThrough, int alerts, int openAlerts) {
    public static final int MAX_COUNT = 1000;

    static CaseState read(Archive archive, int shard, String id, long through) {
        var history = archive.history(Action.Target.CASE, Name.of(id));
        long closed = closedThrough(archive, shard, id, history, through);
        int alerts = archive.alertNumbers(shard, id, 0, through, MAX_COUNT).size();
        int open = closed == 0
                ? alerts
                : archive.alertNumbers(shard, id, closed, through, MAX_COUNT).size();
        return new CaseState(id, history, closed, alerts, open);
    }

    static long closedThrough(Archive archive, int shard, String id, History history, long through) {
        return history.closedThrough(
                after -> !archive.alertNumbers(shard, id, after, through, 1).isEmpty());
    }

    /** What was done to the case itself. */
    public Stream<Bearing> bearings() {
        return Bearing.allOf(history, Long.MAX_VALUE);
    }

    /** The positions of that. */
    public LongStream remarks() {
        return history.entries().stream().mapToLong(History.Entry::position);
    }

    /** Nothing if it is open. */
    public Optional<Action.Verb> outcome() {
        return history.outcome().filter(_ -> openAlerts == 0);
    }

    /** What was said of its last alerts, or nothing if it is open. */
    public Optional<Action.Verb> lastClosing() {
        return history.closing().filter(_ -> openAlerts == 0).map(Action::verb);
    }
}
