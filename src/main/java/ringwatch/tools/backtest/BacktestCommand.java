package ringwatch.tools.backtest;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.base.input.EventParser;
import ringwatch.base.loop.Nanos;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.Replies;
import ringwatch.tools.dataset.FileOptions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code ringwatch backtest}. */
@Command(
        name = "backtest",
        sortOptions = false,
        modelTransformer = RuleOptions.class,
        description = "Judges saved transfers under other rules, beside the rules in force. Changes nothing.")
public final class BacktestCommand extends OnCluster implements Callable<Integer> {
    private static final long RECENT_POSITIONS = 100_000;
    private static final long DEFAULT_SAMPLE = 2_000;
    private static final long PROGRESS_NANOS = Nanos.seconds(5);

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

    @Option(
            names = "--fraud",
            paramLabel = "FILE",
            description = "A CSV file whose column id names known fraud. Tells how much of it each setting stops.")
    private @Nullable Path fraudFile;

    @Option(names = "--json", description = "Print one JSON object instead of a table.")
    private boolean json;

    @Mixin
    private FileOptions files = new FileOptions();

    private long lastProgressNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(!all || sample == null, "Give --all or --sample, not both");
        require(requireNonNullElse(sample, 1L) > 0, "--sample must be 1 or more");
        require(top >= 0, "--top must be 0 or more");
        require(requireNonNullElse(from, 1L) > 0 && requireNonNullElse(to, 1L) > 0, "Positions start at 1");
        require(from == null || to == null || from <= to, "--from must not lie above --to");
        try (var client = dir.connect()) {
            var selection = select(client);
            var fraud = fraudFile == null ? null : judgeFraud(client, fraudFile);
            var tally = judge(client, RuleOptions.change(spec()), selection.positions());
            if (tally.transfers() == 0) {
                throw new Failure("Found no transfer at " + selection.size() + " positions from " + selection.from()
                        + " to " + selection.to() + ". Choose others with --from and --to, or more with --sample");
            }
            print(new Report(selection, tally, top), fraud);
            return fraud == null || fraud.notJudged() == 0 ? 0 : 1;
        }
    }

    private void print(Report report, @Nullable FraudReport fraud) {
        if (json) {
            out().println(fraud == null ? report.json() : report.json().set("fraud", fraud.json()));
        } else {
            report.lines().forEach(out()::println);
            (fraud == null ? List.<String>of() : fraud.lines()).forEach(out()::println);
        }
    }

    private Tally judge(RingwatchClient client, ObjectNode change, LongStream positions) throws InterruptedException {
        int nodes = dir.folder().urls().size();
        return new Driver(some -> step(client, change, some), nodes, this::showProgress).run(positions);
    }

    private FraudReport judgeFraud(RingwatchClient client, Path file) throws IOException, InterruptedException {
        var config = dir.folder().config();
        var fraud = KnownFraud.read(
                file,
                files.options(config.currency()),
                new EventParser(config.currency(), config.zone()),
                id -> positionOf(client, id));
        fraud.problems().forEach(err()::println);
        long[] positions = fraud.positions().stream().mapToLong(Long::longValue).toArray();
        var change = RuleOptions.change(spec());
        var tally = judge(client, change, LongStream.of(positions));
        if (tally.transfers() == 0) {
            throw new Failure(file + " names no transfer that is in the graph. Give a bank's T1 as NAME:T1");
        }
        var alone = new LinkedHashMap<String, Tally>();
        for (var field : change.size() > 1 ? change.propertyNames() : List.<String>of()) {
            alone.put(field, judge(client, change.deepCopy().retain(field), LongStream.of(positions)));
        }
        return new FraudReport(tally, fraud.problems().size() + positions.length - tally.transfers(), alone);
    }

    private static Optional<Long> positionOf(RingwatchClient client, String id) {
        var reply = client.get("/v1/transfers/" + Call.encode(id)).join();
        return List.of(HTTP_NOT_FOUND, HTTP_BAD_REQUEST, HTTP_CONFLICT).contains(reply.status())
                ? Optional.empty()
                : Optional.of(reply.orThrow().json().required("position").asLong());
    }

    private void require(boolean holds, String mistake) {
        if (!holds) {
            throw mistake(mistake);
        }
    }

    private Selection select(RingwatchClient client) {
        long newest = Replies.jsonOf(client.get("/v1/committed"))
                .required("announced_through")
                .asLong();
        long last = Math.min(newest, requireNonNullElse(to, newest));
        long first = requireNonNullElse(from, Math.max(1, last - RECENT_POSITIONS + 1));
        if (first > last) {
            throw new Failure("Nothing is saved from position " + first + " on. The newest is " + newest);
        }
        return new Selection(first, last, all ? Long.MAX_VALUE : requireNonNullElse(sample, DEFAULT_SAMPLE));
    }

    private static CompletableFuture<JsonNode> step(RingwatchClient client, ObjectNode change, List<Long> positions) {
        var body = change.deepCopy();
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
