package ringwatch.serve.casework;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.serve.casework.CaseQueue.View;

/**
 * The {@link Runs} of one shard's queues at which no case stands, so that they are stepped over only once. Their alerts are closed, fail
 * the filter, or follow the one that their case stands at. Before each scan, the runs are cut wherever that may have ceased to be so. Any
 * thread may call.
 */
final class PassedAlerts {
    /** With more cases or alerts than this to catch up on, it forgets the runs instead. */
    private static final int MAX_NEWS = 10_000;

    private static final int MAX_FILTERS = 16;

    /** The least amount only ends a scan of the largest, so all such scans share their runs. */
    private record Index(View view, List<Reason> reasons, long minAmountMinor, String bank) {
        static Index of(CaseQueue.Filter filter) {
            return new Index(
                    filter.view(),
                    filter.reasons(),
                    filter.view() == View.LARGEST ? 0 : filter.minAmountMinor(),
                    filter.bank());
        }
    }

    /** Of one queue. The alert that an open case stands at is its head. */
    static final class Passed {
        final Runs<Rank> runs = new Runs<>();
        private final Map<String, Long> oldestHeads = new LinkedHashMap<>();
        private long newestHead;

        void relyOn(CaseQueue.Hit head) {
            oldestHeads.merge(head.caseId(), head.number(), Math::min);
            newestHead = Math.max(newestHead, head.number());
        }
    }

    private final Archive archive;
    private final int shard;
    private final Queue<String> changedCases = new LinkedBlockingQueue<>(MAX_NEWS);
    private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
    private final LinkedHashMap<Index, Passed> runs = new LinkedHashMap<>(16, 0.75f, true);
    private long alertsThrough;

    PassedAlerts(Archive archive, int shard) {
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
    synchronized void lend(CaseQueue.Filter filter, long through, Consumer<Passed> scan) {
        cutAtNewAlerts(Math.max(alertsThrough, through));
        var index = Index.of(filter);
        noteFallenHeads(runs.getOrDefault(index, new Passed()));
        if (hasMissedChanges.getAndSet(false)) {
            runs.clear();
        }
        for (int left = MAX_NEWS; !changedCases.isEmpty(); changedCases.remove()) {
            left -= runs.isEmpty() ? 0 : cutAtOpenAlerts(changedCases.element(), left);
        }
        var passed = runs.computeIfAbsent(index, _ -> new Passed());
        // A query that a later one has overtaken does not see all the heads.
        scan.accept(passed.newestHead <= through ? passed : new Passed());
        if (passed.oldestHeads.size() > ListMerge.MAX_STEPS) {
            runs.remove(index);
        } else if (runs.size() > MAX_FILTERS) {
            runs.pollFirstEntry();
        }
    }

    /** A retention, or a new alert in a reopened case, can end a head with no action on its case. */
    private void noteFallenHeads(Passed passed) {
        passed.oldestHeads.entrySet().removeIf(head -> {
            boolean hasFallen =
                    head.getValue() <= Math.max(archive.facts.cutoff().alerts(), closedThrough(head.getKey()));
            if (hasFallen) {
                onChanged(head.getKey());
            }
            return hasFallen;
        });
    }

    private long closedThrough(String caseId) {
        var history = archive.history(Action.Target.CASE, Name.of(caseId));
        return CaseState.closedThrough(archive, shard, caseId, history, alertsThrough);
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
        var open = archive.alertNumbers(shard, caseId, closedThrough(caseId), alertsThrough, tooMany);
        if (open.size() == tooMany) {
            runs.clear();
        } else {
            open.forEach(number -> cutAt(archive.alert(shard, caseId, number)));
        }
        return open.size();
    }

    private void cutAt(Alert alert) {
        runs.forEach((index, passed) -> {
            if (index.reasons.contains(alert.evidence().kind())) {
                var rank = rankIn(index.view, alert);
                passed.runs.cut(rank, new Rank(rank.major(), rank.minor() + 1));
            }
        });
    }
}
