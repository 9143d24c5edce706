package ringwatch.tools.bench;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import ringwatch.tools.export.LocalPostgres;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.generate.WorkloadOptions;

/** What {@code bench/postgres/run} runs. */
@Command(
        name = "bench/postgres/run",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Finds the highest rate at which one PostgreSQL saves transfers and checks them for rings.")
public final class PostgresBaseline implements Callable<Integer> {
    private static final double LIMIT_MILLIS = 150;

    /** A slower run has so few checks that it could miss the slow ones by luck. */
    private static final long LOWEST_RATE = 100;

    @Spec
    private CommandSpec spec;

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--rate", description = "Transfers a second in the first run.")
    private long firstRate = 1000;

    @Option(names = "--no-search", description = "Run only that rate.")
    private boolean noSearch;

    @Option(names = "--seconds", description = "The measured time of each run.")
    private int seconds = 30;

    @Option(names = "--warm-up", description = "Seconds before it, in which the rate rises from 0.")
    private int warmUp = 5;

    @Option(names = "--timeout-percent", description = "The most checks that may be cut off in a run that passes.")
    private double mostTimeouts = 0.1;

    @Option(names = "--clients", description = "Connections.")
    private int clients = Math.max(16, 4 * Runtime.getRuntime().availableProcessors());

    @Option(names = "--hub-degree", description = "A hub has more legs than this in one direction.")
    private int hubDegree = 2000;

    @Option(names = "--sample", description = "How many transfers without a ring the oracle checks.")
    private int sample = 300;

    private record Result(BaselineRun run, boolean passed, String figures) {}

    private long nextBlock;

    /** The highest run that passed or, until one has, the first. */
    private Result shown;

    public static void main(String[] args) {
        System.exit(new CommandLine(new PostgresBaseline()).execute(args));
    }

    /** Missing the bar is a result. Only a wrong answer is a failure. */
    @Override
    public Integer call() throws Exception {
        var meridian = workload.meridian();
        long startNanos = System.nanoTime();
        long highest;
        long loadSeconds;
        try (var server = BaselineDatabase.start(meridian, clients, hubDegree)) {
            progress().println("Loading " + meridian.size(Part.HISTORY) + " transfers");
            BaselineDatabase.load(server, meridian);
            loadSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
            progress().println("Loaded and indexed in " + loadSeconds + " s");
            highest = noSearch || firstRate < LOWEST_RATE
                    ? (passes(server, meridian, firstRate) ? firstRate : 0)
                    : RateSearch.highest(firstRate, rate -> rate >= LOWEST_RATE && passes(server, meridian, rate));
        }
        var marks = new BaselineMarking(shown.run).mark(sample);
        var result = shown.passed && marks.wrong() == 0 ? "pass" : "miss";
        spec.commandLine()
                .getOut()
                .println(String.format(
                        Locale.ROOT,
                        "result=%s highest_rate=%d %s rings=%d no_ring_checked=%d wrong=%d load_seconds=%d",
                        result,
                        highest,
                        shown.figures,
                        marks.rings(),
                        marks.exhaustive(),
                        marks.wrong(),
                        loadSeconds));
        return marks.wrong() == 0 ? 0 : 1;
    }

    private boolean passes(LocalPostgres server, Meridian meridian, long rate) {
        var schedule = new Schedule(
                nextBlock, workload.share(), rate, 1, Duration.ofSeconds(warmUp), Duration.ofSeconds(seconds));
        nextBlock = schedule.endBlock();
        try {
            var result = judge(BaselineRun.of(server, meridian, schedule, clients));
            progress().println((result.passed ? "pass " : "miss ") + result.figures);
            shown = shown == null || result.passed ? result : shown;
            return result.passed;
        } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A run that fell too far behind is described by all that it had answered, warm-up included. */
    private Result judge(BaselineRun run) {
        int first = run.gaveUp() ? 0 : run.schedule.firstMeasuredTurn();
        var measured =
                run.answers().stream().filter(answer -> answer.turn() >= first).toList();
        var millis = measured.stream()
                .mapToDouble(answer -> run.latencyNanos(answer) / 1e6)
                .sorted()
                .toArray();
        double p99 = millis[(int) Math.ceil(0.99 * millis.length) - 1];
        double timeouts =
                100.0 * measured.stream().filter(BaselineRun.Answer::timedOut).count() / millis.length;
        var figures = String.format(
                Locale.ROOT,
                "rate=%.0f seconds=%d decided=%d p50_ms=%.1f p99_ms=%.1f timeout_percent=%.3f gave_up=%b",
                run.schedule.rate(),
                seconds,
                millis.length,
                millis[millis.length / 2],
                p99,
                timeouts,
                run.gaveUp());
        return new Result(run, !run.gaveUp() && p99 <= LIMIT_MILLIS && timeouts <= mostTimeouts, figures);
    }

    private PrintWriter progress() {
        return spec.commandLine().getErr();
    }
}
