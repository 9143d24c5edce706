package ringwatch.serve.casework;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.serve.casework.CaseQueue.View;

/**
 * The {@link Runs} of one shard's queues that have no open alert, so that finished work is stepped over only once. Before each
 * scan, they are cut at every alert that has come or been opened since the last. Any thread may call.
 */
final class ClosedAlerts {
    /** With more cases or alerts than this to catch up on, it forgets the runs instead. */
    private static final int MAX_NEWS = 10_000;

    private static final List<View> VIEWS = List.of(View.LARGEST, View.OLDEST, View.NEWEST);

    /** Only the largest have an index for each reason. */
    private record Index(View view, @Nullable Reason reason) {
        static Index of(View view, List<Reason> reasons) {
            return new Index(view, view == View.LARGEST ? reasons.getFirst() : null);
        }
    }

    private final Archive archive;
    private final int shard;
    private final Queue<String> changedCases = new LinkedBlockingQueue<>(MAX_NEWS);
    private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
    private final Map<Index, Runs<Rank>> runs = new HashMap<>();
    private long alertsThrough;

    ClosedAlerts(Archive archive, int shard) {
        this.archive = archive;
        this.shard = shard;
    }

    static Rank rankIn(View view, Alert alert) {
        return switch (view) {
            case LARGEST -> new Rank(Indexes.falling(alert.amountMinor()), alert.number());
            case OLDEST -> Rank.of(alert.number());
            case NEWEST -> Rank.of(Indexes.falling(alert.number()));
            case MINE, CLOSED, UNRESOLVED -> throw new IllegalArgumentException(view + " lists no alerts");
        };
    }

    /** Once the change is stored. It never waits for a scan. */
    void onChanged(String caseId) {
        if (!changedCases.offer(caseId)) {
            hasMissedChanges.set(true);
        }
    }

    /** For a scan of the alerts through a number, which may add to the runs. */
    synchronized void lend(CaseQueue.Filter filter, long through, Consumer<Runs<Rank>> scan) {
        cutAtNewAlerts(Math.max(alertsThrough, through));
        if (hasMissedChanges.getAndSet(false)) {
            runs.clear();
        }
        for (int left = MAX_NEWS; !changedCases.isEmpty(); changedCases.remove()) {
            left -= runs.isEmpty() ? 0 : cutAtOpenAlerts(changedCases.element(), left);
        }
        scan.accept(runs.computeIfAbsent(Index.of(filter.view(), filter.reasons()), _ -> new Runs<>()));
    }

    /** Only by its amount can a new alert stand between older ones. */
    private void cutAtNewAlerts(long through) {
        int[] left = {MAX_NEWS};
        if (!runs.isEmpty()) {
            archive.alerts(shard, alertsThrough, through, alert -> {
                cutAt(alert);
                return --left[0] > 0;
            });
        }
        if (left[0] == 0) {
            runs.keySet().removeIf(index -> index.view == View.LARGEST);
        }
        alertsThrough = through;
    }

    /** Tells how many there were. */
    private int cutAtOpenAlerts(String caseId, int tooMany) {
        var history = archive.history(Action.Target.CASE, Name.of(caseId));
        long closed = CaseState.closedThrough(archive, shard, caseId, history, alertsThrough);
        var open = archive.alertNumbers(shard, caseId, closed, alertsThrough, tooMany);
        if (open.size() == tooMany) {
            runs.clear();
        } else {
            open.forEach(number -> cutAt(archive.alert(shard, caseId, number)));
        }
        return open.size();
    }

    private void cutAt(Alert alert) {
        for (var view : VIEWS) {
            var ofIndex = runs.get(Index.of(view, List.of(alert.evidence().kind())));
            if (ofIndex != null) {
                var rank = rankIn(view, alert);
                ofIndex.cut(rank, new Rank(rank.major(), rank.minor() + 1));
            }
        }
    }
}
