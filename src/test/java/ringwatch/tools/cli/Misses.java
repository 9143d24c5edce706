package ringwatch.tools.cli;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;

/**
 * Finds the timeouts and refusals of a cluster in its nodes' own counters. So it sees them whoever asked, and even if a client has
 * sent again.
 */
final class Misses {
    private static final Pattern MISS = Pattern.compile("ringwatch_(timeouts_total|refusals_total"
            + "|answers_total\\{outcome=\"(undecided|unknown)\""
            + "|http_replies_total\\{route=\"(?!/readyz)[^\"]*\",status=\"(429|503|504)\").*");

    private record Watched(ProcessHandle process, Map<String, Double> counts) {}

    private final IntFunction<String> scrape;
    private final Map<Integer, Watched> watched = new HashMap<>();
    private final List<String> found = new ArrayList<>();

    Misses(IntFunction<String> scrape) {
        this.scrape = scrape;
    }

    /** From now on, what this start of the node counts is a miss. */
    synchronized void watch(int node, ProcessHandle process) {
        var known = watched.get(node);
        if (known == null || !known.process.equals(process)) {
            watched.put(node, new Watched(process, countsOf(node)));
        }
    }

    /** Notes the misses so far, and watches no node any more. */
    synchronized void pause() {
        watched.forEach((node, since) -> {
            if (since.process.isAlive()) {
                countsOf(node).forEach((series, count) -> {
                    long more = Math.round(count - since.counts.getOrDefault(series, 0.0));
                    if (more > 0) {
                        found.add("node " + node + ": " + more + " of " + series);
                    }
                });
            }
        });
        watched.clear();
    }

    synchronized List<String> found() {
        return List.copyOf(found);
    }

    private Map<String, Double> countsOf(int node) {
        return scrape.apply(node)
                .lines()
                .filter(MISS.asMatchPredicate())
                .collect(toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.valueOf(line.substring(line.lastIndexOf(' ')))));
    }
}
