package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Transfers between two large regions, whose checks must read a whole region before they know the answer. */
class LongSearchIT {
    private static final int BRANCHES = 75_000;
    private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

    /** A check is late after 5 s, and the metrics need a moment to say so. */
    private static final Duration WATCH = Duration.ofSeconds(7);

    private static final int MOST_AT_ONCE = 64;

    private LocalCluster cluster;
    private int sent;

    @Test
    void aLateCheckIsCountedIsOvertakenByOthersAndEndsWithItsAlert(@TempDir Path scratch) throws Exception {
        try (var started = new LocalCluster(scratch, 5).withRealDeadline().create()) {
            cluster = started;
            cluster.provoke();
            importHistory(
                    scratch.resolve("regions"),
                    IntStream.range(0, BRANCHES)
                            .boxed()
                            .flatMap(i -> Stream.of(
                                    row("V", "P" + i, i),
                                    row("P" + i, "X" + i, BRANCHES + i),
                                    row("Y" + i, "Q" + i, 3 * BRANCHES + i),
                                    row("Q" + i, "U", 4 * BRANCHES + i))));

            // It closes no ring, but without it one proof would end all the searches.
            importHistory(scratch.resolve("early"), Stream.of(row("X0", "Y1", 0)));

            // However fast the machine, enough of these searches at once will be late.
            int atOnce = 1;
            do {
                atOnce *= 2;
                assertThat(atOnce).isLessThanOrEqualTo(MOST_AT_ONCE);
                crossOver(atOnce);
            } while (!aRingIsHeldWhileACheckIsLate());
            assertThat(alertsOfCrossings()).isEmpty();
            cluster.await("no check to be late", () -> lateChecks() == 0);

            // Each side comes to its end of this bridge last of all.
            importHistory(scratch.resolve("bridge"), Stream.of(row("X" + (BRANCHES - 1), "Y0", 2 * BRANCHES)));
            var crossing = crossOver(1).getFirst();

            assertThat(alertsOfCrossings()).singleElement().satisfies(alert -> {
                assertThat(alert.required("transfer")).isEqualTo(crossing.required("id"));
                assertThat(alert.required("transfers")).hasSize(6);
            });
        }
    }

    private List<JsonNode> crossOver(int transfers) {
        var rows = submit(Stream.generate(() -> SteadyLoad.transfer("cross" + sent++, "U", "V"))
                .limit(transfers)
                .toList());
        assertThat(rows).allSatisfy(row -> assertThat(reasons(row)).containsExactly("timeout"));
        return rows;
    }

    private boolean aRingIsHeldWhileACheckIsLate() throws InterruptedException {
        var others = new ArrayList<JsonNode>();
        for (var end = Instant.now().plus(WATCH); Instant.now().isBefore(end) || lateChecks() > 0; Thread.sleep(50)) {
            boolean wasLate = lateChecks() > 0;
            var ring = "ring" + sent++ + "-";
            others.addAll(submit(IntStream.range(0, 3)
                    .mapToObj(leg -> SteadyLoad.transfer(ring + leg, ring + leg, ring + (leg + 1) % 3))
                    .toList()));
            if (wasLate && reasons(others.getLast()).equals(List.of("ring")) && lateChecks() > 0) {
                long timeouts = others.stream()
                        .filter(row -> reasons(row).contains("timeout"))
                        .count();
                System.out.printf("%d of %d transfers beside the long searches timed out%n", timeouts, others.size());
                return true;
            }
        }
        return false;
    }

    private double lateChecks() {
        return LocalCluster.metric(cluster.client(), "ringwatch_late_checks");
    }

    private List<JsonNode> alertsOfCrossings() {
        cluster.awaitChecks();
        return cluster.feed("alerts").stream()
                .filter(alert -> alert.required("transfer").asString().startsWith("cross"))
                .toList();
    }

    private List<JsonNode> submit(List<byte[]> transfers) {
        var rows = cluster.client().submitLines(transfers).join().orThrow().lines();
        assertThat(rows).allMatch(row -> row.required("status").asInt() == 200);
        return rows;
    }

    private void importHistory(Path dataSet, Stream<String> rows) throws IOException, InterruptedException {
        Files.write(
                Files.createDirectory(dataSet).resolve("history.csv"),
                Stream.concat(Stream.of("id,payer,payee,amount,time"), rows).toList());
        cluster.run("import", dataSet).succeeded();
    }

    private static String row(String payer, String payee, int second) {
        return String.join(
                ",",
                payer + payee,
                payer,
                payee,
                "100",
                START.plusSeconds(second).toString());
    }

    private static List<String> reasons(JsonNode row) {
        return row.required("reasons").valueStream().map(JsonNode::asString).toList();
    }
}
