package ringwatch.tools.bench;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.audit.Records;
import ringwatch.tools.audit.ShownAlert;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.generate.Judged;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** A million transfers of history on seven real nodes, with every answer held against the oracle. */
final class MeridianIT {
    private static final String SEED = "77";
    private static final String SCALE = "0.0007";

    private final Meridian meridian = new Meridian(Long.parseLong(SEED), Double.parseDouble(SCALE), true);
    private final Oracle oracle = new Oracle(Rules.ofNewCluster(Blueprint.DEFAULT_CURRENCY));

    /** The oracle's own positions. They keep the cluster's order among live transfers, which is all that matters. */
    private final Map<Name, Long> positions = new HashMap<>();

    @Test
    void everyDecisionAndAlertAgreesWithTheOracle(@TempDir Path scratch) throws Exception {
        assertThat(meridian.size(Part.HISTORY)).isGreaterThanOrEqualTo(1_000_000);
        try (var cluster = LocalCluster.up(scratch, 7)) {
            var first = cluster.spawn("generate", "--seed", SEED, "--scale", SCALE, "--part", "1/2");
            cluster.run("generate", "--seed", SEED, "--scale", SCALE, "--part", "2/2")
                    .succeeded();
            first.finish().succeeded();

            bench(cluster, 1);
            bench(cluster, 100);

            var records = new Records(cluster.client(), Blueprint.DEFAULT_CURRENCY);
            assertThat(records.settledTotals(Duration.ofMinutes(2)).decisions()).isEqualTo(5_994);
            compareWithOracle(cluster.feed("decisions"), cluster.feed("alerts"));
            var audit = cluster.run("audit", "--sample", 2_000);
            assertThat(audit.status()).as(audit.out() + audit.err()).isZero();
        }
    }

    /** Whether it was fast enough depends on the machine. Whether it was right does not. */
    private static void bench(LocalCluster cluster, int lines) throws IOException, InterruptedException {
        var bench = cluster.run(
                "bench",
                "--seed",
                SEED,
                "--scale",
                SCALE,
                "--rate",
                300,
                "--warm-up",
                10,
                "--seconds",
                5,
                "--lines",
                lines,
                "--evasive",
                "--approvals",
                50);
        assertThat(bench.out()).as(bench.err()).contains("3 of 3 rings alerted", "3 of 3 near misses", " wrong=0 ");
    }

    private void compareWithOracle(List<JsonNode> rows, List<JsonNode> alertItems) {
        replay(rows);
        var alerts = alertItems.stream().map(ShownAlert::of).collect(groupingBy(ShownAlert::transfer));
        assertThat(positions.keySet()).containsAll(alerts.keySet());
        rows.parallelStream().forEach(row -> {
            var id = Name.of(row.required("id").asString());
            var due = oracle.reasons(positions.get(id));
            int graded = due.stream()
                    .mapToInt(reason -> Reasons.of(reason, !oracle.isStrong(positions.get(id), reason)))
                    .sum();
            assertThat(Reasons.of(row)).as("%s", row).isEqualTo(graded);
            var raised = alerts.getOrDefault(id, List.of());
            assertThat(raised).as("%s", row).extracting(ShownAlert::kind).containsExactlyInAnyOrderElementsOf(due);
            raised.forEach(alert -> assertThat(oracle.fault(positions.get(id), evidence(alert)))
                    .as("%s", alert)
                    .isEmpty());
        });
    }

    private void replay(List<JsonNode> rows) {
        long position = Judged.load(oracle, meridian);
        long beforeHistory = position - meridian.size(Part.HISTORY);
        LongStream.range(0, meridian.size(Part.HISTORY))
                .forEach(index -> positions.put(meridian.history(index).id(), beforeHistory + 1 + index));
        for (var row : rows.stream()
                .sorted(Comparator.comparingLong(
                        each -> each.required("position").asLong()))
                .toList()) {
            var id = Name.of(row.required("id").asString());
            positions.put(id, ++position);
            oracle.add(new Saved(
                    position,
                    new Event.Live(meridian.live(meridian.liveIndexOf(id).orElseThrow()))));
        }
    }

    private Evidence evidence(ShownAlert alert) {
        long highest =
                alert.transfers().stream().mapToLong(positions::get).max().orElse(0);
        return new Evidence(alert.kind(), alert.transfers(), alert.accounts(), alert.links(), highest, alert.weak());
    }
}
