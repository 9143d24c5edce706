package ringwatch.tools.demo;

import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.Records;
import ringwatch.tools.bench.Report;
import ringwatch.tools.bench.Schedule;
import ringwatch.tools.bench.Trial;
import ringwatch.tools.command.Printing;
import ringwatch.tools.generate.Loading;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.generate.Share;

/** {@code ringwatch demo}. */
@Command(
        name = "demo",
        description = "Starts a cluster, loads generated data, streams transfers, and shows what was caught.")
public final class DemoCommand extends Printing implements Callable<Integer> {
    private static final long SEED = 1;
    private static final int APPROVALS_TO_CHECK = 100;
    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final Duration STREAM_FOR = Duration.ofSeconds(12);

    /** The data and the rate grow with the machine, so that the demo takes little time on any. */
    private static final int MOST_CORES = 10;

    private static final double SCALE_PER_CORE = 0.000_05;
    private static final int RATE_PER_CORE = 150;

    /** Nodes that share cores can take little, so they need longer to meet some planted fraud. */
    private static final int CROWDED_RATE = 40;

    /** A request costs three commits however many transfers it has, and those are most of what such nodes can do. */
    private static final int CROWDED_LINES = 10;

    private static final Duration CROWDED_STREAM_FOR = Duration.ofSeconds(45);

    /** A kept cluster gets gentle traffic for a while, from a block that lies beyond the measured stream. */
    private static final long KEPT_FIRST_BLOCK = 100;

    private static final int KEPT_RATE = 100;
    private static final Duration KEPT_STREAM_FOR = Duration.ofHours(1);

    @Option(
            names = "--keep",
            negatable = true,
            description = "Keep the cluster and its console running afterwards, until Ctrl-C. Default: in a terminal.")
    private @Nullable Boolean keep;

    private final int cores = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MOST_CORES);
    private final Meridian meridian = new Meridian(SEED, cores / Math.rint(1 / SCALE_PER_CORE));

    @Override
    public Integer call() throws IOException, InterruptedException {
        out().println("Ringwatch demo. It takes one to three minutes, and Ctrl-C stops it and cleans up.");
        try (var cluster = new PassingCluster(out())) {
            heading("[1/4] Starting five nodes, each a process with its own port and disk folder");
            var folder = cluster.start();
            folder.urls().forEach(url -> out().println("  " + url + " is ready"));
            out().println("  Watch it in the console: " + consoleLink(folder));
            boolean right;
            try (var client = new RingwatchClient(folder)) {
                var records = new Records(client, folder.config().currency());
                load(client);
                var report = stream(records);
                show(records, report);
                right = report.isRight();
            }
            if (keep == null ? isInTerminal() : keep) {
                keepRunning(folder);
            } else {
                heading("To work the cases in the console, run ./ringwatch demo --keep");
            }
            return right ? 0 : 1;
        }
    }

    private void load(RingwatchClient client) {
        heading("[2/4] Loading generated accounts and 90 days of their transfers");
        for (var part : Part.values()) {
            Loading.load(client, meridian, part, Share.WHOLE, out());
        }
    }

    private Report stream(Records records) {
        boolean crowded = cores <= ClusterConfig.LOG_SEATS;
        int rate = crowded ? CROWDED_RATE : cores * RATE_PER_CORE;
        heading(String.format(Locale.ROOT, "[3/4] Streaming %,d transfers a second, with fraud planted in them", rate));
        if (crowded) {
            out().printf(
                            "  Five nodes share %d cores here, so each request carries %d, and some will time out%n",
                            cores, CROWDED_LINES);
        }
        var schedule = new Schedule(
                0, Share.WHOLE, rate, crowded ? CROWDED_LINES : 1, WARM_UP, crowded ? CROWDED_STREAM_FOR : STREAM_FOR);
        return new Trial(records, meridian, schedule)
                .run(Duration.ZERO, APPROVALS_TO_CHECK, second -> out().println(second.line()));
    }

    private void show(Records records, Report report) {
        heading("[4/4] What happened");
        report.lines().forEach(line -> out().println("  " + line));
        var showcase = new Showcase(records, meridian, out());
        heading("Some decisions");
        showcase.decisions();
        heading("One ring that was stopped");
        showcase.ring();
    }

    private void keepRunning(ClusterFolder folder) throws InterruptedException {
        heading("Work the cases in the console. " + KEPT_RATE + " transfers a second keep coming for an hour");
        out().println("  " + consoleLink(folder));
        heading("The cluster keeps running until you press Ctrl-C. In another terminal, try");
        out().printf("  ./ringwatch status --dir %s%n", folder.dir());
        out().printf("  ./ringwatch audit --dir %s%n", folder.dir());
        out().printf(
                        "  curl -H \"Authorization: Bearer $(cat %s)\" '%s/v1/alerts?limit=3'%n",
                        folder.tokenFile(), folder.urls().getFirst());
        try (var client = new RingwatchClient(folder)) {
            var schedule = new Schedule(KEPT_FIRST_BLOCK, Share.WHOLE, KEPT_RATE, 1, Duration.ZERO, KEPT_STREAM_FOR);
            new Trial(new Records(client, folder.config().currency()), meridian, schedule)
                    .run(Duration.ZERO, 0, _ -> {});
        }
        Thread.currentThread().join();
    }

    /** Browsers send no fragment, so the token reaches only the page. */
    private static String consoleLink(ClusterFolder folder) {
        return folder.urls().getFirst() + "/#token=" + folder.adminToken();
    }

    private static boolean isInTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }

    private void heading(String text) {
        out().printf("%n%s%n", text);
    }
}
