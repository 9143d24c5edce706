package ringwatch.tools.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the nodes' counters and histograms rose by between two scrapes, for each second and each transfer. */
record Costs(Scrape before, Scrape after, double rate) {
    private static final String CPU = "process_cpu_seconds_total";
    private static final Pattern COUNTER = Pattern.compile(
            "(ringwatch_\\w+_total|process_cpu_seconds_total|jvm_gc_collection_seconds_sum|jvm_memory_pool_allocated_bytes_total)(\\{.*)?");
    private static final Pattern BUCKET = Pattern.compile("ringwatch_(\\w+_seconds)_bucket\\{(.*?),?le=\"(.*)\"}");

    List<String> lines() {
        var rises = rises();
        var lines = new ArrayList<String>();
        lines.add("%-72s %14s %14s".formatted("costs, summed over the nodes", "a second", "a transfer"));
        rises.forEach((series, rise) -> {
            if (rise > 0 && COUNTER.matcher(series).matches()) {
                lines.add(counterLine(series, rise));
            }
        });
        lines.add("%-72s %9s %9s %9s".formatted("times, in ms", "p50", "p99", "p99.9"));
        histograms(rises).forEach((name, buckets) -> {
            if (buckets.getOrDefault(buckets.lastKey(), 0.0) > 0) {
                lines.add(String.format(
                        Locale.ROOT,
                        "  %-70s %9.1f %9.1f %9.1f",
                        name,
                        1000 * quantile(buckets, 0.5),
                        1000 * quantile(buckets, 0.99),
                        1000 * quantile(buckets, 0.999)));
            }
        });
        lines.add("cores of each node: " + ofEachNode(CPU));
        lines.add("busy cores of its machine: " + ofEachNode("ringwatch_machine_cpu_seconds_total{mode=\"busy\"}"));
        lines.add("stolen from its machine: " + ofEachNode("ringwatch_machine_cpu_seconds_total{mode=\"steal\"}"));
        lines.add(String.format(
                Locale.ROOT,
                "node_cores=%.2f client_cores=%.2f",
                rises.getOrDefault(CPU, 0.0) / seconds(),
                (after.clientCpuNanos() - before.clientCpuNanos()) / 1e9 / seconds()));
        return lines;
    }

    private String counterLine(String series, double rise) {
        boolean isTime = series.contains("_seconds");
        return String.format(
                Locale.ROOT,
                "  %-70s %,14.3f %,14.3f%s",
                shortened(series),
                rise / seconds(),
                rise / seconds() / rate * (isTime ? 1e6 : 1),
                isTime ? " µs" : "");
    }

    private String ofEachNode(String series) {
        return IntStream.range(0, after.nodes().size())
                .mapToObj(node -> String.format(Locale.ROOT, "%.2f", rise(node, series) / seconds()))
                .collect(Collectors.joining(" "));
    }

    private SortedMap<String, Double> rises() {
        var rises = new TreeMap<String, Double>();
        for (int node = 0; node < after.nodes().size(); node++) {
            for (var series : after.nodes().get(node).keySet()) {
                rises.merge(series, rise(node, series), Double::sum);
            }
        }
        return rises;
    }

    /** Nothing for a node that was away or restarted. */
    private double rise(int node, String series) {
        var first = before.nodes().get(node);
        double last = after.nodes().get(node).getOrDefault(series, 0.0);
        return first.isEmpty() ? 0 : Math.max(0, last - first.getOrDefault(series, 0.0));
    }

    /** For each histogram, the count at or below each bound. */
    private static Map<String, SortedMap<Double, Double>> histograms(Map<String, Double> rises) {
        var histograms = new TreeMap<String, SortedMap<Double, Double>>();
        rises.forEach((series, rise) -> {
            var bucket = BUCKET.matcher(series);
            if (bucket.matches()) {
                histograms
                        .computeIfAbsent(shortened(bucket.group(1) + " " + bucket.group(2)), _ -> new TreeMap<>())
                        .put(Double.valueOf(bucket.group(3).replace("Inf", "Infinity")), rise);
            }
        });
        return histograms;
    }

    /** Interpolates within a bucket, as Prometheus does. */
    private static double quantile(SortedMap<Double, Double> buckets, double share) {
        double wanted = share * buckets.getOrDefault(buckets.lastKey(), 0.0);
        double lowerBound = 0;
        double below = 0;
        for (var bucket : buckets.entrySet()) {
            if (bucket.getValue() >= wanted && bucket.getKey().isInfinite()) {
                break;
            } else if (bucket.getValue() >= wanted) {
                return lowerBound + (bucket.getKey() - lowerBound) * (wanted - below) / (bucket.getValue() - below);
            }
            lowerBound = bucket.getKey();
            below = bucket.getValue();
        }
        return lowerBound;
    }

    private static String shortened(String series) {
        return series.replace("ringwatch_", "").replace("_total", "").replace("\"", "");
    }

    private double seconds() {
        return (after.nanos() - before.nanos()) / 1e9;
    }
}
