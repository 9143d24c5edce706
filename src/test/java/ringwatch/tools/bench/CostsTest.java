package ringwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CostsTest {
    @Test
    void countersAreSummedOverTheNodesThatAnsweredTwiceAndHistogramsGiveQuantiles() {
        var before = new Scrape(0, 0, List.of(Scrape.parse(page(1, 0)), Scrape.parse(page(5, 0)), Scrape.parse("")));
        var last = Scrape.parse(page(11, 100));
        var after = new Scrape(10_000_000_000L, 5_000_000_000L, List.of(last, last, last));

        var lines = new Costs(before, after, 1000).lines().stream().map(line -> line.replaceAll(" +", " "));

        assertThat(lines)
                .contains(
                        " process_cpu_seconds 1.600 1,600.000 µs",
                        " stage_seconds stage=save 15.0 19.9 20.0",
                        "cores of each node: 1.00 0.60 0.00",
                        "node_cores=1.60 client_cores=0.50");
    }

    private static String page(int cpuSeconds, int saves) {
        return """
                # HELP process_cpu_seconds_total Time
                process_cpu_seconds_total %d.0
                ringwatch_disk_hours_left +Inf
                ringwatch_stage_seconds_bucket{stage="save",le="0.01"} 0
                ringwatch_stage_seconds_bucket{stage="save",le="0.02"} %d
                ringwatch_stage_seconds_bucket{stage="save",le="+Inf"} %<d
                """.formatted(cpuSeconds, saves);
    }
}
