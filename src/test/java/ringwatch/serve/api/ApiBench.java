package ringwatch.serve.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/**
 * Measures the HTTP layer alone: {@code wrk} and {@code h2load} drive a real server whose node approves all that came,
 * once a millisecond and from another thread. The arguments are put before the clients' commands, as in
 * {@code taskset -c 2,3}.
 */
final class ApiBench {
    private static final int SECONDS = 8;
    /** Sends the bodies in a file, which are separated by NUL, round and round. */
    private static final String SCRIPT = """
            local requests, at = {}, 0
            function init(args)
              for body in io.open(args[1]):read("*a"):gmatch("[^%z]+") do
                requests[#requests + 1] = wrk.format("POST", nil, nil, body)
              end
            end
            function request() at = at % #requests + 1; return requests[at] end
            """;

    private final SampleBodies samples = new SampleBodies();
    private final LongAdder decided = new LongAdder();
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final List<String> launcher;
    private final Path dir;
    private final Served served = new Served(
            new FakeService() {
                @Override
                @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It keeps nothing.
                public CompletableFuture<List<Outcome>> submit(String sender, List<Transfer> transfers, long nanos) {
                    var outcomes = new CompletableFuture<List<Outcome>>();
                    decided.add(transfers.size());
                    waiting.add(() ->
                            outcomes.complete(transfers.stream().map(outcome).toList()));
                    return outcomes;
                }
            },
            Optional.empty(),
            Limits.DEFAULT);

    private ApiBench(List<String> launcher, Path dir) {
        this.launcher = launcher;
        this.dir = dir;
    }

    static void main(String[] launcher) throws Exception {
        var bench = new ApiBench(List.of(launcher), Files.createTempDirectory("api-bench"));
        Thread.ofPlatform().daemon().start(bench::decide);
        try (var _ = bench.served) {
            for (var round : List.of("warming up", "first", "second")) {
                System.out.println(round);
                bench.run();
            }
        } finally {
            for (var file : List.of("bodies", "script.lua", "")) {
                Files.deleteIfExists(bench.dir.resolve(file));
            }
        }
    }

    private void run() throws Exception {
        wrk("JSON", Reply.JSON, "*/*", () -> samples.json(1));
        wrk("pacs.008", Reply.XML, "*/*", () -> samples.pacs008(1));
        wrk("pacs.008 to pacs.002", Reply.XML, Reply.XML, () -> samples.pacs008(1));
        wrk("NDJSON of 100", Reply.NDJSON, "*/*", () -> samples.json(100));
        var body = Files.writeString(dir.resolve("bodies"), samples.json(1)).toString();
        measure(
                "JSON, HTTP/2",
                "h2load",
                "-c8",
                "-m32",
                "-D" + SECONDS,
                "-d",
                body,
                "-H",
                "Authorization: Bearer admin",
                url());
    }

    private void wrk(String name, String type, String accept, Supplier<String> body) throws Exception {
        var bodies = Stream.generate(body).limit(2000).collect(Collectors.joining("\0"));
        var script = Files.writeString(dir.resolve("script.lua"), SCRIPT).toString();
        var file = Files.writeString(dir.resolve("bodies"), bodies).toString();
        measure(
                name,
                "wrk",
                "-t2",
                "-c256",
                "-d" + SECONDS,
                "-s",
                script,
                "-HAuthorization: Bearer admin",
                "-HContent-Type: " + type,
                "-HAccept: " + accept,
                url(),
                file);
    }

    private void measure(String name, String... client) throws IOException, InterruptedException {
        var command = new ArrayList<>(launcher);
        command.addAll(List.of(client));
        decided.reset();
        var cpuBefore = cpu();
        var process = new ProcessBuilder(command).redirectErrorStream(true).start();
        var report = process.inputReader().readAllAsString();
        if (process.waitFor() != 0 || report.matches("(?s).*(Non-2xx|Socket errors|[1-9]\\d* (4xx|5xx|failed)).*")) {
            throw new IllegalStateException(report);
        }
        System.out.printf(
                "  %-22s %,10d transfers/s %6.1f us of CPU each%n",
                name, decided.sum() / SECONDS, (double) cpu().minus(cpuBefore).toNanos() / 1e3 / decided.doubleValue());
    }

    private void decide() {
        while (true) {
            LockSupport.parkNanos(1_000_000);
            for (int left = waiting.size(); left > 0; left--) {
                waiting.remove().run();
            }
        }
    }

    private String url() {
        return served.admin.node() + "/v1/transfers";
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
