package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Data sets whose right answers were worked out apart from this code. Their accounts differ, so they share a cluster. */
@Tag("samples")
class SamplesIT {
    private static final Path BASIC = Path.of("../shared/examples/basic");
    private static final Path AMLSIM = Path.of("../shared/samples/amlsim-cycle200");

    @TempDir
    Path scratch;

    @Test
    void bothSamplesGiveTheirKnownAnswers() throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5)) {
            // Their answers were worked out for the first four reasons.
            var firstChecks = """
                    {"actions":{"from_mule":"off","reported":"off","pass_through":"off"},"large_ring":null}""";
            cluster.client().post("/v1/rules", firstChecks).join().orThrow();
            basicGivesItsExpectedDecisions(cluster);
            amlsimRaisesRingAlertsForExactlyItsClosingTransfers(cluster);
        }
    }

    private static void basicGivesItsExpectedDecisions(LocalCluster cluster) throws Exception {
        cluster.run("import", BASIC).succeeded();
        var rows = cluster.run("submit", BASIC.resolve("live.csv")).succeeded().jsonLines();
        var expected = read(BASIC.resolve("expected.csv"));
        cluster.awaitChecks();
        var alerts = cluster.feed("alerts");

        assertThat(rows)
                .map(SamplesIT::id)
                .isEqualTo(expected.stream().map(due -> due.getField("id")).toList());
        assertThat(rows).zipSatisfy(expected, (row, due) -> {
            var reasons = Pattern.compile("\\w+")
                    .matcher(due.getField("reasons"))
                    .results()
                    .map(MatchResult::group)
                    .toList();
            assertThat(alerts)
                    .filteredOn(alert -> alert.required("transfer").asString().equals(id(row)))
                    .map(alert -> alert.required("kind").asString())
                    .containsExactlyInAnyOrderElementsOf(reasons);
            assertThat(row.required("decision").asString()).isEqualTo(due.getField("decision"));
            assertThat(reasons(row)).isEqualTo(reasons);
        });
    }

    private static String id(JsonNode row) {
        return row.required("id").asString();
    }

    private static List<String> reasons(JsonNode row) {
        return row.path("reasons").valueStream().map(JsonNode::asString).toList();
    }

    private void amlsimRaisesRingAlertsForExactlyItsClosingTransfers(LocalCluster cluster) throws Exception {
        var closing = read(AMLSIM.resolve("expected-rings.csv")).stream()
                .map(ring -> "row" + ring.getField("closing_row"))
                .distinct()
                .toList();

        var rows = cluster.run(
                        "submit",
                        "--column=payer=sourceNodeId",
                        "--column=payee=targetNodeId",
                        "--column=amount=value",
                        amlsimWithIdsAndDates())
                .succeeded()
                .jsonLines();

        assertThat(rows.size()).isEqualTo(117_805);
        assertThat(rows).noneMatch(row -> !row.has("decision") || reasons(row).contains("timeout"));
        cluster.awaitChecks();
        assertThat(ringAlerts(cluster)).hasSize(8).containsExactlyInAnyOrderElementsOf(closing);
    }

    private static List<String> ringAlerts(LocalCluster cluster) {
        return cluster.feed("alerts").stream()
                .filter(alert -> alert.path("kind").asString().equals("ring"))
                .map(alert -> alert.path("transfer").asString())
                .filter(id -> id.startsWith("row"))
                .toList();
    }

    /** The sample has no ids, and counts time in steps. */
    private Path amlsimWithIdsAndDates() throws IOException {
        try (var in = new GZIPInputStream(Files.newInputStream(AMLSIM.resolve("transactions.csv.gz")))) {
            var lines =
                    new ArrayList<>(new String(in.readAllBytes(), UTF_8).lines().toList());
            lines.set(0, "id," + lines.getFirst());
            for (int row = 1; row < lines.size(); row++) {
                var line = lines.get(row);
                int step = line.lastIndexOf(',') + 1;
                var time = Instant.EPOCH.plus(Long.parseLong(line.substring(step)), ChronoUnit.DAYS);
                lines.set(row, "row" + row + "," + line.substring(0, step) + time);
            }
            return Files.write(scratch.resolve("amlsim.csv"), lines);
        }
    }

    private static List<NamedCsvRecord> read(Path file) throws IOException {
        try (var csv = CsvReader.builder().ofNamedCsvRecord(file)) {
            return csv.stream().toList();
        }
    }
}
