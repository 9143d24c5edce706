package ringwatch.serve.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.tools.cli.LocalCluster.metric;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.SteadyLoad;
import tools.jackson.databind.json.JsonMapper;

class MetricsIT {
    @Test
    void theMetricsTellOfTrafficAndFailuresAndHaveAllThatTheExampleRulesAndTheDashboardUse(@TempDir Path scratch)
            throws Exception {
        try (var cluster = LocalCluster.up(scratch, 5)) {
            var node = cluster.clientOf(0);
            var load = new SteadyLoad(cluster.client(), "T");
            try (load) {
                cluster.await("some rings", () -> load.answers().size() > 300);
            }
            // The load's client steers away from a slow node.
            assertThat(node.submit(SteadyLoad.transfer("own", "A", "B")).join().text())
                    .contains("approve");
            cluster.await("every row", () -> {
                var totals = cluster.client().get("/v1/totals").join().orThrow().json();
                return totals.get("decisions").equals(totals.get("live_transfers"));
            });
            var rows = cluster.feed("decisions");
            cluster.await("node 0 to count every row", () -> metric(node, "ringwatch_decisions_total") == rows.size());

            for (var reason : List.of("ring", "timeout")) {
                long count = rows.stream()
                        .filter(row -> row.path("reasons").toString().contains(reason))
                        .count();
                assertThat(metric(node, "ringwatch_reasons_total{reason=\"" + reason))
                        .isEqualTo((double) count);
            }
            for (var stage : List.of("save", "announce", "check", "whole")) {
                assertThat(metric(node, "ringwatch_stage_seconds_count{stage=\"" + stage))
                        .isPositive();
            }
            assertThat(metric(node, "jvm_memory_used_bytes")).isPositive();
            cluster.await("three copies", () -> metric(node, "ringwatch_fewest_copies") == 3);

            cluster.kill(4);
            cluster.await("its shards to be short", () -> metric(node, "ringwatch_shards_short_of_copies") == 36);
            cluster.kill(3);
            cluster.kill(2);
            cluster.await(
                    "node 0 to notice",
                    () -> metric(node, "ringwatch_ready") == 0
                            && node.get("/readyz").join().text().contains("behind the log"));
            assertThat(node.submit(SteadyLoad.transfer("late", "A", "B")).join().status())
                    .isEqualTo(429);
            assertThat(metric(node, "ringwatch_refusals_total{cause=\"This node is behind the log"))
                    .isPositive();

            var queries = JsonMapper.shared()
                    .readTree(Path.of("examples/grafana-dashboard.json"))
                    .findValuesAsString("expr");
            assertThat(queries).isNotEmpty().allMatch(query -> query.contains("ringwatch_"));
            var names = Pattern.compile("ringwatch_\\w+")
                    .matcher(Files.readString(Path.of("examples/alert-rules.yml")) + queries);
            var scraped = node.get("/metrics").join().text();
            assertThat(Pattern.compile("ringwatch_\\w+")
                            .matcher(Files.readString(Path.of("docs/monitoring.md")))
                            .results())
                    .as("the manual's metrics")
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(scraped).contains("# HELP " + name.group() + " "));
            assertThat(names.results())
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(scraped).containsPattern("(?m)^" + name.group() + "[ {]"));
        }
    }
}
