package ringwatch.tools.backtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.base.loop.Nanos;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;
import tools.jackson.databind.JsonNode;

/** {@code ringwatch backtest}. */
@Command(
        name = "backtest",
        sortOptions = false,
        modelTransformer = RuleOptions.class,
        description = "Judges saved transfers under other rules, beside the rules in force. Changes nothing.")
public final class BacktestCommand extends Printing implements Callable<Integer> {
    private static final long RECENT_POSITIONS = 100_000;
    private static final long DEFAULT_SAMPLE = 2_000;
    private static final long PROGRESS_NANOS = Nanos.seconds(5);

    @Mixin
    private DirOption dir = new DirOption();

    @Option(
            names = "--from",
            paramLabel = "POSITION",
            description = "The range's first position. Default: the range has " + RECENT_POSITIONS + ".")
    private @Nullable Long from;

    @Option(names = "--to", paramLabel = "POSITION", description = "Its last. Default: the newest that is announced.")
    private @Nullable Long to;

    @Option(
            names = "--sample",
            paramLabel = "N",
            description = "Judge N positions, spread evenly over the range. Default: " + DEFAULT_SAMPLE + ".")
    private @Nullable Long sample;

    @Option(names = "--all", description = "Judge every transfer of the range.")
    private boolean all;

    @Option(
            names = "--top",
            paramLabel = "N",
            description = "How many accounts and identifiers to name. Default: ${DEFAULT-VALUE}.")
    private int top = 10;

    @Option(names = "--json", description = "Print one JSON object instead of a table.")
    private boolean json;

    private long lastProgressNanos = System.nanoTime();

    @Override
    public Integer call() throws InterruptedException {
        require(!all || sample == null, "Give --all or --sample, not both");
        require(requireNonNullElse(sample, 1L) > 0, "--sample must be 1 or more");
        require(top >= 0, "--top must be 0 or more");
        require(requireNonNullElse(from, 1L) > 0 && requireNonNullElse(to, 1L) > 0, "Positions start at 1");
        require(from == null || to == null || from <= to, "--from must not lie above --to");
        try (var client = dir.connect()) {
            var selection = select(client);
            int nodes = dir.folder().urls().size();
            var tally = new Driver(positions -> step(client, positions), nodes, this::showProgress).run(selection);
            if (tally.transfers() == 0) {
                throw new Failure("Found no transfer at " + selection.size() + " positions from " + selection.from()
                        + " to " + selection.to() + ". Choose others with --from and --to, or more with --sample");
            }
            var report = new Report(selection, tally, top);
            (json ? List.of(report.json().toString()) : report.lines()).forEach(out()::println);
            return 0;
        }
    }

    private void require(boolean holds, String mistake) {
        if (!holds) {
            throw mistake(mistake);
        }
    }

    private Selection select(RingwatchClient client) {
        long newest = client.get("/v1/committed")
                .join()
                .orThrow()
                .json()
                .required("announced_through")
                .asLong();
        long last = Math.min(newest, requireNonNullElse(to, newest));
        long first = requireNonNullElse(from, Math.max(1, last - RECENT_POSITIONS + 1));
        if (first > last) {
            throw new Failure("Nothing is saved from position " + first + " on. The newest is " + newest);
        }
        return new Selection(first, last, all ? Long.MAX_VALUE : requireNonNullElse(sample, DEFAULT_SAMPLE));
    }

    private CompletableFuture<JsonNode> step(RingwatchClient client, List<Long> positions) {
        var body = RuleOptions.change(spec());
        positions.forEach(body.putArray("positions")::add);
        return client.call(new Call(
                        HttpMethod.POST,
                        "/v1/backtest",
                        Call.JSON,
                        body.toString().getBytes(UTF_8),
                        true))
                .thenApply(reply -> reply.orThrow().json());
    }

    private void showProgress(long transfers) {
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_NANOS) {
            lastProgressNanos = System.nanoTime();
            err().println(transfers + " transfers judged");
        }
    }
}
