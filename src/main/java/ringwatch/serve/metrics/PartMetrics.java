package ringwatch.serve.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Shards;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.store.EdgeMemory;

/** Shows what the parts of a node count for themselves. */
public record PartMetrics(Meters meters) {
    /** Whose checks are hard on this node. The hub's own transfers have the empty sender. */
    public void showHardChecks(Supplier<List<HardChecks>> now, Supplier<Map<String, Long>> totals) {
        meters.gauges(
                "ringwatch_unfinished_hard_checks",
                "Searches that proved hard, and run or wait on this node",
                gauge -> now.get().forEach(hard -> gauge.call(hard.count(), hard.sender())),
                Senders.LABEL);
        meters.gauges(
                "ringwatch_sender_over_quota",
                "1 while this node has so many of the sender's hard checks that its transfers are refused",
                gauge -> now.get().forEach(hard -> gauge.call(hard.overQuota() ? 1 : 0, hard.sender())),
                Senders.LABEL);
        meters.counts(
                "ringwatch_hard_checks_total",
                "Searches that proved hard on this node",
                counter -> totals.get().forEach((sender, count) -> counter.call((double) count, sender)),
                Senders.LABEL);
    }

    /** How many of other nodes' lists this one has cached, and how often they spare a question. */
    public void showLists(ListCache cache) {
        meters.gauges(
                "ringwatch_cached_lists",
                "Large lists of other nodes' shards in this node's memory",
                gauge -> {
                    gauge.call((double) cache.lists(true), "whole");
                    gauge.call((double) cache.lists(false), "loading");
                },
                "state");
        meters.gauge("ringwatch_cached_list_bytes", "The memory that those lists take", cache::bytes);
        meters.tally(
                "ringwatch_large_list_probes",
                "Probes of other nodes' largest lists: those that the cache answered, and why not the rest",
                "answer",
                ListCache.Source.values(),
                cache::probes);
    }

    /** How much of the edges is in memory, and how often the rest is read. */
    public void showEdges(Supplier<EdgeMemory> memory) {
        meters.gauges(
                "ringwatch_edge_memory_bytes",
                "The memory that this node's own edges take",
                gauge -> {
                    var now = memory.get();
                    gauge.call((double) now.wholeBytes(), "whole");
                    gauge.call((double) now.summaryBytes(), "summaries");
                    gauge.call((double) now.cacheBytes(), "cache");
                },
                "use");
        meters.gauge(
                "ringwatch_cold_edge_bytes",
                "The files of edges that do not fit in memory",
                () -> memory.get().coldBytes());
        meters.count(
                "ringwatch_edge_disk_reads",
                "Reads of lists from those files",
                () -> memory.get().diskReads());
    }

    /** What this node has asked of the shards' copies, its own included. */
    public void showReads(Shards shards) {
        meters.tally(
                "ringwatch_question_messages",
                "Messages of questions to copies of shards",
                "why",
                Shards.Sent.values(),
                shards::messagesSent);
        meters.count("ringwatch_questions", "Questions in those messages", shards::questionsSent);
        meters.count(
                "ringwatch_disk_waits",
                "Messages of checks' questions whose answers this node had to read from its disk",
                shards::diskWaits);
        meters.gauge(
                "ringwatch_strain_seconds",
                "How long a task has lately waited for its thread on this node",
                () -> Unit.nanosToSeconds(shards.strains().ownNanos()));
        meters.gauge(
                "ringwatch_weight",
                "How many transfers this node wants for each that a node with room gets",
                () -> shards.strains().weight());
        double[] bounds = {0.00025, 0.0005, 0.001, 0.002, 0.003, 0.004, 0.006, 0.008, 0.012, 0.016, 0.024, 0.04, 0.1};
        var seconds = meters.histogram(
                "ringwatch_question_seconds",
                "Time that messages of checks' questions to other nodes took, whole and in parts",
                "part",
                bounds);
        var parts = new EnumMap<Shards.Wait, DistributionDataPoint>(Shards.Wait.class);
        for (var wait : Shards.Wait.values()) {
            parts.put(wait, seconds.labelValues(wait.name().toLowerCase(Locale.ROOT)));
        }
        shards.onWaits((wait, nanos) -> Objects.requireNonNull(parts.get(wait)).observe(Unit.nanosToSeconds(nanos)));
    }

    /** The work that ended in an exception which the node survived. Each one is a bug. */
    public void showFailures(FailureLog failureLog) {
        meters.tally(
                "ringwatch_failures",
                "Work that ended in an exception, which is in the log",
                "work",
                FailureLog.Work.values(),
                failureLog::count);
    }
}
