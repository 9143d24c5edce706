package ringwatch.tools.bench;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.base.config.ClusterFolder;
import ringwatch.tools.command.StatusPoll;

/**
 * Every node's metrics at one moment.
 *
 * @param nodes the value of each series, by its name with its labels; empty for a node that did not answer
 */
record Scrape(long nanos, long clientCpuNanos, List<Map<String, Double>> nodes) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    static Scrape of(ClusterFolder folder) {
        var survey = new StatusPoll(folder);
        var cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return new Scrape(
                System.nanoTime(),
                cpu.toNanos(),
                survey.metrics(PATIENCE).stream().map(Scrape::parse).toList());
    }

    static Map<String, Double> parse(String text) {
        var series = new TreeMap<String, Double>();
        text.lines()
                .filter(line -> !line.startsWith("#") && !line.endsWith("Inf"))
                .forEach(line -> {
                    int space = line.lastIndexOf(' ');
                    series.put(line.substring(0, space), Double.valueOf(line.substring(space + 1)));
                });
        return series;
    }
}
