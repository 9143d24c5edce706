package ringwatch.serve.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.iso.Messages;

/**
 * Measures the HTTP layer alone: {@code wrk} and {@code h2load} drive a real server whose node approves all that came,
 * once a millisecond and from another thread. The arguments are put before the clients' commands, as in
 * {@code taskset -c 2,3}.
 */
final class ApiBench {
    private static final int SECONDS = 8;
    private static final String PARTY = """
            <%1$s><Nm>Example Trading GmbH</Nm><PstlAdr><StrtNm>Hauptstrasse</StrtNm><BldgNb>12</BldgNb>
            <PstCd>10115</PstCd><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></%1$s>
            <%1$sAgt><FinInstnId><BICFI>COBADEFFXXX</BICFI></FinInstnId></%1$sAgt>
            <%1$sAcct><Id><IBAN>%2$s</IBAN></Id></%1$sAcct>
            """;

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

    private final Random random = new Random();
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
        wrk("JSON", Reply.JSON, "*/*", this::json);
        wrk("pacs.008", Reply.XML, "*/*", this::pacs008);
        wrk("pacs.008 to pacs.002", Reply.XML, Reply.XML, this::pacs008);
        wrk(
                "NDJSON of 100",
                Reply.NDJSON,
                "*/*",
                () -> Stream.generate(this::json).limit(100).collect(Collectors.joining("\n")));
        var body = Files.writeString(dir.resolve("bodies"), json()).toString();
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

    private String json() {
        return Caller.transfer(UUID.randomUUID().toString(), iban(), iban(), amount())
                .replace("}", ",\"time\":\"2027-01-05T10:00:00.%06dZ\"}".formatted(random.nextInt(1_000_000)));
    }

    private String pacs008() {
        return Messages.document("M" + random.nextInt(), """
                <CdtTrfTxInf><PmtId><InstrId>I1</InstrId><EndToEndId>E1</EndToEndId><UETR>%s</UETR></PmtId>
                <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
                <IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-05</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
                %s%s<RmtInf><Ustrd>Invoice 2027-0001 of 5 January</Ustrd></RmtInf></CdtTrfTxInf>""".formatted(
                        UUID.randomUUID(), amount(), PARTY.formatted("Dbtr", iban()), PARTY.formatted("Cdtr", iban())));
    }

    private String iban() {
        return "DE%020d".formatted(random.nextLong(Long.MAX_VALUE));
    }

    private String amount() {
        return "%d.%02d".formatted(1 + (long) (80 * Math.exp(1.4 * random.nextGaussian())), random.nextInt(100));
    }

    private String url() {
        return served.admin.node() + "/v1/transfers";
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
