package ringwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.ClusterFolder;
import ringwatch.tools.audit.FakeNodes;
import ringwatch.tools.audit.Ran;
import ringwatch.tools.generate.Meridian;

/** Runs against nodes that approve everything, which no benchmark may pass. */
final class BenchCommandTest {
    static final String NO_RETENTION = """
{"edges":null,"edges_forgotten_through":0,"records":null,"records_forgotten_through":0,
"decisions_forgotten":0,"alerts_forgotten":0}""";

    private static final Meridian MERIDIAN = new Meridian(1, 0.000_01);
    private static final int TRANSFERS = 1_000;

    private final AtomicInteger received = new AtomicInteger();
    private final CompletableFuture<Void> allReceived = new CompletableFuture<>();
    private final AtomicInteger toRefuse = new AtomicInteger();
    private String earlierRows = "";
    private int listedNodes = 5;
    private boolean holdAnswers;
    private boolean failReadsAtTheEnd;

    @TempDir
    Path scratch;

    @Test
    void itKeepsSendingWhileNoAnswerComesAndCountsTheWait() throws IOException {
        holdAnswers = true;
        var csv = scratch.resolve("seconds.csv");

        var bench = bench("--scale", "0.00001", "--csv", csv);

        assertThat(bench.lastLine()).startsWith("result=miss rate=500 lines=1 seconds=2 decided=1000 ");
        assertThat(bench.lastLine()).containsPattern("missed=.*p99");
        assertThat(Files.readAllLines(csv))
                .hasSizeGreaterThan(2)
                .first()
                .asString()
                .startsWith("rate,second,");
    }

    /** With a second node, a call could move there before its refusal came. */
    @Test
    void aRefusalCountsInTheSecondThatItCameAndItsTransferIsNotInTime() throws IOException {
        listedNodes = 1;
        toRefuse.set(300);
        var csv = scratch.resolve("seconds.csv");

        var bench = bench("--scale", "0.00001", "--csv", csv);

        assertThat(bench.lastLine()).contains("decided=1000 ", "refused=300 ", "in_time_per_second=");
        var refusals = column(csv, "refusals");
        assertThat(LongStream.of(refusals).sum()).isEqualTo(300);
        assertThat(LongStream.of(refusals).takeWhile(count -> count == 0).count())
                .isLessThan(LongStream.of(column(csv, "retries"))
                        .takeWhile(count -> count == 0)
                        .count());
        assertThat(LongStream.of(column(csv, "in_time")).sum()).isLessThanOrEqualTo(TRANSFERS - 300);
    }

    private static long[] column(Path csv, String name) throws IOException {
        var rows = Files.readAllLines(csv).stream()
                .map(row -> List.of(row.split(",", -1)))
                .toList();
        int column = rows.getFirst().indexOf(name);
        return rows.stream()
                .skip(1)
                .mapToLong(row -> Long.parseLong(row.get(column)))
                .toArray();
    }

    @Test
    void itBeginsPastTheFewTransfersThatAFloodGotSaved() throws IOException {
        earlierRows = "{\"id\":\"" + MERIDIAN.live(800L * Meridian.BLOCK).id() + "\"}";

        assertThat(bench("--scale", "0.00001").text()).contains("from live block 900");
    }

    @Test
    void approvingEverythingIsAMiss() throws IOException {
        var bench = bench("--scale", "0.00001");

        assertThat(bench.text()).contains("0 of 1 rings alerted, 0 stopped", "must give ring");
        assertThat(bench.lastLine()).contains("wrong_answers");
        assertThat(bench.status()).isOne();
    }

    @Test
    void aReadThatFailsIsAMissThatStillHasItsFigures() throws IOException {
        failReadsAtTheEnd = true;

        var bench = bench("--scale", "0.00001");

        assertThat(bench.text()).contains("the answers could not be checked");
        assertThat(bench.lastLine()).startsWith("result=miss rate=500 lines=1 seconds=2 decided=1000 ");
    }

    @Test
    void oneReportMergesToTheSameLines() throws IOException {
        var report = scratch.resolve("report.json");
        var bench = bench("--scale", "0.00001", "--report", report);

        var merged = Ran.command("bench-merge", report);

        assertThat(merged.text()).contains("must give ring");
        assertThat(bench.text()).contains(merged.text().lines().toList());
        assertThat(merged.status()).isOne();
    }

    @Test
    void theReportsOfARunsClientsAddUpAndNoneMayBeMissing() throws IOException {
        var whole = scratch.resolve("whole.json");
        bench("--scale", "0.00001", "--report", whole);
        var json = Files.readString(whole);
        var first = Files.writeString(scratch.resolve("1.json"), json.replace("\"of\":1", "\"of\":2"));
        var second = Files.writeString(
                scratch.resolve("2.json"), json.replace("\"number\":1,\"of\":1", "\"number\":2,\"of\":2"));
        var csv = scratch.resolve("seconds.csv");

        assertThat(Ran.command("bench-merge", second, first, "--csv", csv).lastLine())
                .startsWith("result=miss rate=500 lines=1 seconds=2 decided=2000 ")
                .contains("wrong_answers");
        assertThat(Files.readAllLines(csv).stream()
                        .skip(1)
                        .mapToLong(row -> Long.parseLong(row.split(",", -1)[3]))
                        .sum())
                .isEqualTo(2 * TRANSFERS);
        assertThat(Ran.command("bench-merge", first).text()).contains("each of its 2 parts once");
        assertThat(Ran.command("bench-merge", first, first).text()).contains("each of its 2 parts once");
        assertThat(Ran.command("bench-merge", csv).text()).contains("is not what `bench --report`");
    }

    @Test
    void itRefusesAClusterWithOtherData() throws IOException {
        assertThat(bench("--scale", "0.00002").text()).contains("does not hold the history");
        assertThat(received).hasValue(0);
    }

    private Ran bench(Object... options) throws IOException {
        try (var nodes = new FakeNodes(scratch, (request, _) -> answer(request))) {
            var folder = new ClusterFolder(nodes.dir());
            folder.setMembers(folder.members().subList(0, listedNodes));
            var line = new ArrayList<Object>(
                    List.of("bench", "--dir", nodes.dir(), "--rate", 500, "--seconds", 2, "--warm-up", 0));
            line.addAll(List.of(options));
            return Ran.command(line.toArray());
        }
    }

    private void answer(HttpServerRequest request) {
        var response = request.response();
        var lastOfHistory = "/v1/transfers/" + MERIDIAN.history(14_999).id();
        if (failReadsAtTheEnd && request.path().equals("/v1/alerts")) {
            var _ = response.setStatusCode(500).end("{}");
            return;
        }
        switch (request.path()) {
            case "/healthz", "/readyz" -> response.end();
            case "/v1/totals" -> response.end("{\"live_transfers\":0,\"decisions\":0,\"alerts\":0,\"owed_checks\":0}");
            case "/v1/rules" -> response.end("{\"flow_min_legs\":2,\"ring_skips_exempt\":false}");
            case "/v1/retention" -> response.end(NO_RETENTION);
            case "/v1/alerts" -> response.end("{\"items\":[],\"next\":\"0\"}");
            case "/v1/decisions" -> response.end("{\"items\":[" + earlierRows + "],\"next\":\"0\"}");
            case "/v1/transfers" -> approve(request);
            default ->
                response.setStatusCode(request.path().equals(lastOfHistory) ? 200 : 404)
                        .end("""
                            {"id":"H","payer":"A","payee":"B","amount":"1","time":"2026-09-01T00:00:00Z","position":1}""");
        }
    }

    private void approve(HttpServerRequest request) {
        if (toRefuse.getAndDecrement() > 0) {
            var _ = request.response()
                    .setStatusCode(429)
                    .putHeader("retry-after", "1")
                    .end("{}");
            return;
        }
        int position = received.incrementAndGet();
        if (position == TRANSFERS || !holdAnswers) {
            allReceived.complete(null);
        }
        var _ = allReceived.thenRun(() ->
                request.response().end("{\"position\":" + position + ",\"decision\":\"approve\",\"reasons\":[]}"));
    }
}
