package ringwatch.serve.metrics;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Cutoff;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.mesh.ClusterClock;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.placement.ArchiveBound;
import ringwatch.cluster.placement.PlacementController;
import ringwatch.pipeline.ingest.Ingest;

/** How a node and its cluster stand. Values are worked out when they are scraped, on the scraper's thread. */
public final class Gauges {
    private static final long ALERT_DUE_NANOS = Nanos.seconds(5);

    private record Books(long index, long lastPosition, int owed, long late, Cutoff cutoff, long earlyThrough) {}

    private final PrometheusRegistry registry;
    private final Ledger ledger;
    private final Presence presence;
    private final int self;
    private volatile Books books = new Books(0, 0, 0, 0, Cutoff.NONE, 0);
    private volatile Archives.State archives;
    private final RecentPast saved = new RecentPast();

    public Gauges(PrometheusRegistry registry, int self, Ledger ledger, Presence presence, Supplier<Outlook> outlook) {
        this.registry = registry;
        this.self = self;
        this.ledger = ledger;
        this.presence = presence;
        archives = ledger.archives().state();
        addRelease();
        addLog();
        addCopies();
        add("ready", "1 if this node serves", () -> own().ready() ? 1 : 0);
        add("owed_checks", "Saved transfers whose checks have not finished", () -> books.owed);
        add("late_checks", "Of those, the ones saved over 5 s ago, whose alerts are overdue", () -> books.late);
        add(
                "disk_free_bytes",
                "Free on the fullest of the volumes of edges, facts and log",
                () -> own().freeDiskBytes());
        add(
                "edges_forgotten_early_position",
                "Edges through here were forgotten before their retention ended, for want of room",
                () -> books.earlyThrough);
        add(
                "memory_free_bytes",
                "Memory that more edges can take before any go cold",
                () -> outlook.get().freeMemoryBytes());
        add(
                "memory_until_full_bytes",
                "Memory that the summaries of cold edges can take before this node refuses",
                () -> outlook.get().memoryUntilFullBytes());
        add(
                "memory_hours_until_cold",
                "Until edges go cold, at the pace of live traffic",
                () -> outlook.get().hoursToColdEdges());
        add(
                "disk_hours_left",
                "Until this node refuses for want of disk, at the pace of live traffic",
                () -> outlook.get().hoursToFullDisk());
        add(
                "memory_hours_left",
                "Until this node refuses for want of memory, at the pace of live traffic",
                () -> outlook.get().hoursToFullMemory());
    }

    public void watch(Ingest ingest) {
        add(
                "refusing",
                "1 if this node refuses or sheds the transfers of some sender",
                () -> ingest.isRefusing() ? 1 : 0);
        add(
                "transfer_queue_delay_seconds",
                "How much longer the cluster's answers take, on average, than under a load that it carries well",
                () -> Unit.nanosToSeconds(ingest.queueDelayNanos()));
    }

    public void watch(ClusterClock clock, LongSupplier nowNanos) {
        add(
                "stamping",
                "1 if transfers without a time can be stamped",
                () -> ledger.stamps().refusal() == null ? 1 : 0);
        add(
                "clock_offset_seconds",
                "How far this node's wall clock is ahead of the cluster's",
                () -> Unit.nanosToSeconds(MICROSECONDS.toNanos(
                        clock.ownMicros() - clock.read(nowNanos.getAsLong()).micros())));
    }

    public void watch(PlacementController placement, Supplier<Outlook> outlook) {
        add(
                "sites",
                "Sites that are named and not declared lost",
                () -> placement.siteReport().sites());
        add(
                "log_members_that_may_fail",
                "How many more members the log could go on without",
                () -> placement.siteReport().membersThatMayFail());
        add(
                "sites_that_may_fail",
                "How many sites could be lost now, whichever they are, with nothing saved lost and service going on",
                () -> placement.siteReport().mayFail());
        add(
                "sites_away",
                "Sites of which no node answers this one",
                () -> placement.siteReport().away().size());
        add(
                "hours_without_a_site",
                "How long service goes on at the present pace without the sites that are away, or else without any one",
                () -> placement.siteReport().hoursWithoutASite(outlook.get().hoursToFullDisk()));
    }

    public void watch(ArchiveBound bound) {
        add(
                "archives",
                "Archives that the cluster knows of",
                () -> archives.archives().size());
        add(
                "archive_lag_seconds",
                "How far the slowest archive last said that it is behind the log",
                () -> archives.lagMicros() / 1e6);
        add(
                "archive_hold_ratio",
                "Of the log that is kept for archives. At 1 it is trimmed without them",
                () -> bound.usedBy(archives));
        add(
                "archive_continues_backup",
                "1 if a restore could replay an archive on the last backup",
                () -> archives.continuesBackup() ? 1 : 0);
        add("backup_age_seconds", "Of the newest whole backup, or +Inf", () -> {
            var now = archives;
            var backup = now.backup();
            return backup == null ? Double.POSITIVE_INFINITY : (now.last().micros() - backup.micros()) / 1e6;
        });
    }

    /** From any thread: as of the last tick. */
    public Archives.State archives() {
        return archives;
    }

    /** On the front loop, which owns the ledger. */
    public void tick(long nowNanos) {
        archives = ledger.archives().state();
        saved.note(nowNanos, ledger.lastPosition());
        long late = ledger.owed().through(saved.at(nowNanos - ALERT_DUE_NANOS)).count();
        books = new Books(
                ledger.index(),
                ledger.lastPosition(),
                ledger.owed().size(),
                late,
                ledger.policy().cutoff(),
                ledger.aging().earlyThrough());
    }

    private void addRelease() {
        Info.builder()
                .name("ringwatch_build")
                .help("The release that this node runs")
                .labelNames("version")
                .register(registry)
                .setLabelValues(Release.VERSION);
        add("format", "The format in force", ledger::format);
        add("newest_format", "The newest format that this node reads", () -> Formats.NEWEST);
    }

    private void addLog() {
        add("log_leader", "1 if this node believes that it leads", () -> own().leader() == self ? 1 : 0);
        add("log_term", "Rises with each change of leader", () -> own().term());
        add(
                "log_seats_ready",
                "Of the members of the log, those that are ready",
                () -> presence.statuses()
                        .filter(status -> status.seated() && status.ready())
                        .count());
        add("log_applied_index", "The last entry that this node has read", () -> books.index);
        add("log_checkpoint_index", "The entry that a restart would begin after", () -> own().checkpointIndex());
        add("saved_position", "The last event saved", () -> books.lastPosition);
        add("announced_position", "The last event announced", () -> own().announcedThrough());
        add("edges_forgotten_position", "The last transfer that has left the graph", () -> books.cutoff.edges());
        add("records_forgotten_position", "The last transfer whose record is forgotten", () -> books.cutoff.records());
    }

    private void addCopies() {
        add(
                "writer_lag_seconds",
                "How long this node's oldest unwritten entry has waited",
                () -> Unit.nanosToSeconds(own().writerLagNanos()));
        add("edges", "List entries that this node holds", () -> own().edges());
        add("shards_held", "Shards that this node can answer for", () -> own().wholeShards().length);
        add(
                "shards_moving",
                "Shards that are being copied to another node",
                () -> ledger.placement().moving());
        add(
                "shards_short_of_copies",
                "Shards with fewer than three whole copies on nodes that answer",
                () -> wholeCopies().filter(copies -> copies < Placement.COPIES).count());
        add(
                "fewest_copies",
                "Whole copies of the shard that has the fewest",
                () -> wholeCopies().min().orElse(0));
    }

    private IntStream wholeCopies() {
        var copies = new int[ledger.placement().copies().size()];
        presence.statuses()
                .filter(status -> ledger.placement().hasFullCopies(status.id()))
                .flatMapToInt(status -> Arrays.stream(status.wholeShards()))
                .forEach(shard -> copies[shard]++);
        return Arrays.stream(copies);
    }

    private NodeStatus own() {
        return presence.lastStatus(self).orElseThrow();
    }

    private void add(String name, String help, DoubleSupplier value) {
        new Meters(registry).gauge("ringwatch_" + name, help, value);
    }
}
