package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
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
            basicGivesItsExpectedDecisions(cluster);
            amlsimRaisesRingAlertsForExactlyItsClosingTransfers(cluster);
        }
    }

    private static void basicGivesItsExpectedDecisions(LocalCluster cluster) throws Exception {
        cluster.run("import", BASIC).succeeded();
        var rows = cluster.run("submit", BASIC.resolve("live.csv")).succeeded().jsonLines();

        assertThat(rows)
                .map(row -> List.of(
                        row.path("id").asString(),
                        row.path("decision").asString(),
                        row.path("reasons")
                                .valueStream()
                                .map(JsonNode::asString)
                                .collect(joining(" "))))
                .containsExactlyElementsOf(read(BASIC.resolve("expected.csv")).stream()
                        .map(row -> row.getFields().subList(0, 3))
                        .toList());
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
        cluster.await("the late checks", () -> ringAlerts(cluster).size() >= closing.size());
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
