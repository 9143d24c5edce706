package ringwatch.serve.casework;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.serve.casework.CaseQueue.Filter;
import ringwatch.serve.casework.CaseQueue.Hit;
import ringwatch.serve.casework.CaseQueue.View;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Answers one question for a shard's open cases, by the order of their alerts. It jumps over the {@link PassedAlerts}, and extends them. */
final class OpenAlertScan {
    /** There are no reverse scans, so the newest come from a stretch of the feed with about this many on each shard. */
    private static final int STRETCH_PER_SHARD = 64;

    /** So many alerts that are passed with no look-up count as one step. */
    private static final int KNOWN_PER_STEP = 10;

    private final Archive archive;
    private final int shard;
    private final Filter filter;
    private final long through;
    private final PassedAlerts.Passed passed;
    private final BoundedScan<Hit> hits;
    private final Map<String, Long> closedThrough = new HashMap<>();
    private final Map<String, Hit> listed = new HashMap<>();
    private int known;
    private @Nullable Rank toSeek;

    /** The last alert that was visited, if it was passed. */
    private @Nullable Rank lastPassed;

    OpenAlertScan(Archive archive, int shard, CaseQueue.Scan scan, PassedAlerts.Passed passed, BoundedScan<Hit> hits) {
        this.archive = archive;
        this.shard = shard;
        this.filter = scan.filter();
        this.through = scan.through();
        this.passed = passed;
        this.hits = hits;
        this.toSeek = scan.from();
    }

    void run() {
        while (toSeek != null) {
            var from = toSeek;
            toSeek = null;
            if (filter.view() == View.LARGEST) {
                largest(from);
            } else if (filter.view() == View.NEWEST) {
                newest(from);
            } else {
                archive.alerts(shard, Math.max(0, from.major() - 1), through, this::visit);
            }
        }
    }

    private void largest(Rank from) {
        var prefix = new Indexes.Worklist.ByValue(filter.reasons().getFirst()).prefix();
        var first = FactKey.of(FactKey.of(prefix, from.major()), from.minor());
        archive.facts.scan(shard, Table.WORKLISTS, prefix, first, (key, value) -> {
            var rank = new Rank(ByteBuffer.wrap(key).getLong(prefix.length), FactKey.number(key));
            var hit = new Hit(rank, new String(value, UTF_8), rank.minor());
            return Indexes.falling(rank.major()) >= filter.minAmountMinor()
                    && visit(hit, filter.bank().isEmpty() || isOfBank(hit));
        });
    }

    /** The index by value does not say. */
    private boolean isOfBank(Hit hit) {
        return OpenedCases.isId(hit.caseId())
                ? OpenedCases.alertOf(archive.facts, shard, hit.caseId())
                        .filter(filter::isOfBank)
                        .isPresent()
                : filter.isOfBank(archive.alert(shard, hit.caseId(), hit.number()));
    }

    /** Weak alerts leave gaps of any length, so a stretch grows while it has few and shrinks if it has too many. */
    private void newest(Rank from) {
        long stretch = (long) STRETCH_PER_SHARD * archive.keys.shards();
        long end = Math.min(through, Indexes.falling(from.major()));
        // Moving on to a stretch is a step too, so a shard with few alerts is not searched without end.
        while (end > 0 && hits.step(Rank.of(Indexes.falling(end)), Optional::empty)) {
            var alerts = new ArrayList<Alert>();
            archive.alerts(
                    shard,
                    Math.max(0, end - stretch),
                    end,
                    alert -> alerts.add(alert) && alerts.size() < ListMerge.MAX_STEPS);
            if (alerts.size() == ListMerge.MAX_STEPS) {
                stretch /= 4;
                continue;
            }
            for (var alert : alerts.reversed()) {
                if (!visit(alert)) {
                    return;
                }
            }
            end -= stretch;
            stretch *= alerts.size() < STRETCH_PER_SHARD ? 2 : 1;
        }
    }

    private boolean visit(Alert alert) {
        var caseId = alert.evidence().weak() ? OpenedCases.idOf(alert) : alert.caseId();
        return visit(new Hit(PassedAlerts.rankIn(filter.view(), alert), caseId, alert.number()), filter.passes(alert));
    }

    /** Tells whether to go on with the next alert. */
    private boolean visit(Hit alert, boolean passesFilter) {
        var rank = alert.rank();
        if (lastPassed != null) {
            passed.runs.add(lastPassed, rank);
        }
        boolean isLookedUp = passesFilter && !closedThrough.containsKey(alert.caseId());
        if (passesFilter && alert.number() > closedThrough.computeIfAbsent(alert.caseId(), this::lastClosedOf)) {
            var head = listed.get(alert.caseId());
            if (head == null) {
                lastPassed = null;
                return hits.step(rank, () -> list(alert));
            }
            passed.relyOn(head);
        }
        lastPassed = rank;
        if ((isLookedUp || ++known % KNOWN_PER_STEP == 0) && !hits.step(rank, Optional::empty)) {
            return false;
        }
        var end = passed.runs.skip(rank);
        toSeek = end.equals(rank) ? null : end;
        return toSeek == null;
    }

    private Optional<Hit> list(Hit alert) {
        if (alert.number() > through) {
            return Optional.empty();
        }
        listed.put(alert.caseId(), alert);
        return Optional.of(alert);
    }

    /** A restored cluster may list a weak alert whose case it does not have. */
    private long lastClosedOf(String caseId) {
        if (OpenedCases.isId(caseId)
                && OpenedCases.alertOf(archive.facts, shard, caseId).isEmpty()) {
            return Long.MAX_VALUE;
        }
        var history = archive.history(Action.Target.CASE, Name.of(caseId));
        return CaseState.closedThrough(archive, shard, caseId, history, through);
    }
}
