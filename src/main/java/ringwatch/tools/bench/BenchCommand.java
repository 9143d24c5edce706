package ringwatch.tools.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import ringwatch.client.CallFailed;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.Feed;
import ringwatch.tools.audit.Records;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.generate.Share;
import ringwatch.tools.generate.WorkloadOptions;

/** {@code ringwatch bench}. */
@Command(
        name = "bench",
        sortOptions = false,
        description = {
            "Measures whether a cluster sustains a rate, and checks its answers. Exits 0 if it does.",
            "Load it first with `generate --dir`, at the same seed and scale. The transfers sent stay in the cluster."
        })
public final class BenchCommand implements Callable<Integer> {
    private static final Duration RETRY_FOR = Duration.ofSeconds(30);
    private static final int MAX_LINES = 10_000;

    /** So that the clients of one run, which each work out the same first block, all do so before any sends. */
    private static final Duration LEAST_NOTICE = Duration.ofSeconds(1);

    @Mixin
    private DirOption dir = new DirOption();

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--rate", description = "Transfers a second, over all clients. Default: ${DEFAULT-VALUE}.")
    private long rate = 1_000;

    @Option(names = "--search", description = "Find the highest rate that passes, starting from --rate.")
    private boolean search;

    @Option(names = "--seconds", description = "How long to measure. Default: ${DEFAULT-VALUE}.")
    private int seconds = 600;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The time before that, in which the rate rises from 0. Default: ${DEFAULT-VALUE}.")
    private int warmUp = 20;

    @Option(names = "--lines", description = "Transfers in a request: 1 (default) sends JSON, more send NDJSON.")
    private int lines = 1;

    @Option(
            names = "--approvals",
            description = "How many approvals to check with a separate search. Default: ${DEFAULT-VALUE}.")
    private int approvals = 200;

    @Option(names = "--banks", description = "Send each transfer with a token of its payer's bank, not the admin's.")
    private boolean asBanks;

    @Option(names = "--costs", description = "Print what each transfer cost the nodes, and where its time went.")
    private boolean withCosts;

    @Option(names = "--csv", paramLabel = "FILE", description = "Write the figures of each second to this file.")
    private @Nullable Path csv;

    @Option(names = "--report", paramLabel = "FILE", description = "Write all figures to this file, for bench-merge.")
    private @Nullable Path reportFile;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECOND",
            description = "When to start, as `date +%%s` counts. Clients that use --part all need the same.")
    private @Nullable Long startAt;

    @Option(names = "--threads", description = "Network threads. Default: half the cores, at most 8.")
    private int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    private final List<Report> reports = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();
    private long notedMillis;

    @Override
    public Integer call() throws IOException {
        checkOptions();
        note("Java");
        var settings = ClientSettings.of(dir.folder()).withThreads(threads).withRetryFor(RETRY_FOR);
        try (var series = new PrintWriter(csv == null ? Writer.nullWriter() : Files.newBufferedWriter(csv), true);
                var client = new RingwatchClient(settings);
                // Behind the transfers, the feed of alerts would be as late as their sender is.
                var reader = new RingwatchClient(settings.withThreads(1));
                var banks = asBanks ? Banks.create(client) : Banks.none(client)) {
            note("tokens");
            series.println(Second.CSV_HEADER);
            var records = new Records(reader, dir.folder().config().currency());
            checkLoaded(records);
            if (warmUp == 0) {
                ClientWarmUp.run(new Records(client, records.currency()), workload.meridian(), settings);
            }
            if (search) {
                RateSearch.highest(rate, next -> passesWhileRight(run(records, banks, next, series)));
            } else {
                run(records, banks, rate, series);
            }
        }
        return conclude();
    }

    /** A step of getting ready has ended. */
    private void note(String step) {
        long millis = ManagementFactory.getRuntimeMXBean().getUptime();
        steps.add(String.format(Locale.ROOT, "%.1f s for %s", (millis - notedMillis) / 1e3, step));
        notedMillis = millis;
    }

    private void checkOptions() {
        if (lines > MAX_LINES || approvals < 0) {
            throw new Failure("--lines can be at most " + MAX_LINES + ", and --approvals not negative");
        }
        if (!workload.share().equals(Share.WHOLE) && startAt == null) {
            throw new Failure("--part needs --start-at, so that all clients start together");
        }
        if (asBanks && lines > 1) {
            throw new Failure("--banks sends single requests, so it does not take --lines");
        }
        if (search && startAt != null) {
            throw new Failure("--search runs from one client alone, so it takes neither --part nor --start-at");
        }
        schedule(0, rate);
    }

    private void checkLoaded(Records records) {
        var meridian = workload.meridian();
        if (records.transfer(meridian.history(meridian.size(Part.HISTORY) - 1).id())
                .isEmpty()) {
            throw new Failure("The cluster does not hold the history of this --seed and --scale. Load it with"
                    + " `generate --dir`, or give the ones that it was loaded with");
        }
    }

    private Report run(Records records, Banks banks, long atRate, PrintWriter series) {
        var out = spec.commandLine().getOut();
        var schedule = schedule(freshBlock(records), atRate);
        // A search only needs to know that a rate misses. Any other run also shows how the cluster recovers.
        var giveUpBehind = search ? Trial.FAR_BEHIND : RETRY_FOR.multipliedBy(2);
        var trial = new Trial(records, banks, workload.meridian(), schedule, giveUpBehind);
        if (reports.isEmpty()) {
            note("look-ups");
            spec.commandLine().getErr().println("Ready after " + String.join(", ", steps));
        }
        var delay = delay();
        out.printf(
                "%d transfers a second, %s, for %d s after %d s of warm-up, from live block %d%n",
                atRate, lines == 1 ? "single JSON" : "NDJSON of " + lines, seconds, warmUp, schedule.firstBlock());
        var meter = new CostMeter(() -> Scrape.of(dir.folder()), warmUp, seconds, atRate);
        var report = trial.run(delay, approvals, second -> {
            if (withCosts) {
                if (second.number() == warmUp / 2) {
                    // A first scrape makes this process compile much of its code anew, so it must not be one that
                    // counts.
                    var _ = CompletableFuture.supplyAsync(() -> Scrape.of(dir.folder()));
                }
                meter.onSecond(second.number(), trial.isSending());
            }
            series.println(second.csv(atRate));
            spec.commandLine().getErr().println(second.line());
        });
        report.lines().forEach(out::println);
        meter.costs().ifPresent(costs -> costs.lines().forEach(out::println));
        out.println(report.conclusion());
        reports.add(report);
        return report;
    }

    private Duration delay() {
        if (startAt == null) {
            return Duration.ZERO;
        }
        var delay = Duration.between(Instant.now(), Instant.ofEpochSecond(startAt));
        if (delay.compareTo(LEAST_NOTICE) < 0) {
            throw new Failure(String.format(
                    Locale.ROOT,
                    "--start-at is %.1f s too soon: it must still be a second away when the client is ready",
                    LEAST_NOTICE.minus(delay).toMillis() / 1e3));
        }
        return delay;
    }

    private Schedule schedule(long firstBlock, long atRate) {
        return new Schedule(
                firstBlock, workload.share(), atRate, lines, Duration.ofSeconds(warmUp), Duration.ofSeconds(seconds));
    }

    /**
     * A block past all that earlier runs sent. Twice the count of saved transfers leaves room for those that were
     * refused, and a lookup makes sure.
     */
    private long freshBlock(Records records) {
        long block = Math.max(
                2 * Math.ceilDiv(records.totals().liveTransfers(), Meridian.BLOCK),
                reports.isEmpty() ? 0 : reports.getLast().schedule().endBlock());
        block = Math.max(block, pastLastDecided(records));
        while (isUsed(records, block)) {
            block += 1 + block / 8;
        }
        return block;
    }

    /** A flood saves so few of its transfers that neither their count nor a lookup shows how far it came. */
    private long pastLastDecided(Records records) {
        var meridian = workload.meridian();
        var feed = new Feed(records.client(), "decisions")
                .skip(Math.max(0, records.totals().decisions() - Feed.PAGE));
        try {
            long last = feed.next().stream()
                    .flatMapToLong(row -> meridian
                            .liveIndexOf(Banks.idAsSent(row.required("id").asString()))
                            .stream())
                    .max()
                    .orElse(0);
            return Math.ceilDiv(last + last / 8, Meridian.BLOCK);
        } catch (CallFailed forgotten) {
            // A retention may have taken those rows, and their ids with them.
            return 0;
        }
    }

    private boolean isUsed(Records records, long firstBlock) {
        var meridian = workload.meridian();
        var indexes = LongStream.range(firstBlock, firstBlock + 16)
                .mapToObj(block -> block * Meridian.BLOCK)
                .toList();
        var isUsed = new AtomicBoolean();
        Records.checkEach(indexes, index -> Banks.find(records, meridian, index).ifPresent(_ -> isUsed.set(true)));
        return isUsed.get();
    }

    /** A lower rate is no cure for a wrong answer. */
    private boolean passesWhileRight(Report report) {
        if (report.checks().wrong().count() > 0 && report.owedAtEnd() == 0) {
            spec.commandLine().getOut().println(report.summary());
            throw new Failure("The search stops, because the cluster gave wrong answers");
        }
        return report.passed();
    }

    private int conclude() throws IOException {
        var best = reports.stream()
                .filter(Report::passed)
                .max(Comparator.comparingDouble(report -> report.schedule().rate()));
        var shown = best.orElse(reports.getLast());
        spec.commandLine().getOut().println(shown.summary());
        if (reportFile != null) {
            ReportFile.write(shown, reportFile);
        }
        return best.isPresent() ? 0 : 1;
    }
}
