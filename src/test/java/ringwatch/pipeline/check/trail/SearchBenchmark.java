package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.check.trail.Meter.Cost;
import ringwatch.tools.generate.Meridian;

/**
 * Measures the ring and flow checks in one process, as one node of many sees {@code meridian}: it inserts every live
 * transfer, and judges its share of them. CPU time covers the search, the stores and the codecs. docs/search.md gives
 * the command and the properties.
 */
public final class SearchBenchmark {
    private static final int CHECKS_PER_NOTICE = 100;
    private static final int THREADS = Integer.getInteger("threads", 8);
    private static final int NODES = Integer.getInteger("nodes", 32);
    private static final long MOST_CPU_NANOS = 15_000_000;

    private record Costs(Cost ring, Cost flow) {}

    private final MeridianGraph graph;
    private final List<Meter> meters;
    private final long window = Long.getLong("windowMicros", Rules.NO_WINDOW);
    private final Policy policy = new Policy(new Rules(0, window, window, 2, false), List.of(Bank.RISKY));
    private final Check rings;
    private final Check flows;

    private SearchBenchmark(MeridianGraph graph) {
        this.graph = graph;
        var hard = Bank.neverHard(graph.keys);
        this.rings = new RingCheck(graph.keys, graph, graph, hard);
        this.flows = new FlowCheck(graph.keys, graph, graph, hard);
        var node = new OneProcessReads.Node();
        rings.serve(node);
        this.meters = Stream.generate(() -> new Meter(node)).limit(THREADS).toList();
    }

    /** Takes a folder for the graph, a seed, a scale, and then the number of checks in each stage to report. */
    public static void main(String[] args) {
        var meridian = new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2]));
        var benchmark = new SearchBenchmark(new MeridianGraph(meridian, Path.of(args[0])));
        for (int stage = 3; stage < args.length; stage++) {
            var costs = benchmark.run(Integer.parseInt(args[stage]));
            System.out.printf("%d checks. Cells are mean / p50 / p99 / p99.9 / p99.99 / max.%n", costs.size());
            report("ring", costs.stream().map(Costs::ring).toList());
            report("flow", costs.stream().map(Costs::flow).toList());
        }
    }

    private List<Costs> run(int checks) {
        var costs = new ArrayList<Costs>();
        while (costs.size() < checks) {
            var notice = graph.saveLive(CHECKS_PER_NOTICE * NODES);
            var upkeep = meters.getFirst();
            upkeep.measure(_ -> rings.onAnnounced(graph.announced(), notice, upkeep::slowly));
            var waiting = new ConcurrentLinkedQueue<>(
                    notice.stream().filter(SearchBenchmark::isOurs).toList());
            costs.addAll(meters.parallelStream()
                    .flatMap(meter -> Stream.generate(waiting::poll)
                            .takeWhile(Objects::nonNull)
                            .map(saved -> new Costs(judge(rings, meter, saved), judge(flows, meter, saved))))
                    .toList());
        }
        return costs;
    }

    /** By a hash, because plants have fixed places in the traffic. */
    private static boolean isOurs(Saved saved) {
        return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(saved.position()), NODES) == 0;
    }

    private Cost judge(Check check, Meter meter, Saved saved) {
        var subject = new Subject(saved.position(), ((Event.Live) saved.event()).transfer(), policy);
        meter.setPayeeCountry(graph.paysIntoHighRisk(saved) ? Bank.RISKY : null);
        return meter.measure(cost -> check.judge(subject, meter, verdict -> cost.found = verdict.isPresent()));
    }

    private static void report(String check, List<Cost> costs) {
        System.out.printf(
                "%s: %.2f%% found, %.3f%% over six rounds, %.3f%% over seven, %.3f%% over %d ms; busiest node %.2f of mean work%n",
                check,
                percent(costs, cost -> cost.found),
                percent(costs, cost -> cost.rounds > 6),
                percent(costs, cost -> cost.rounds > 7),
                percent(costs, cost -> cost.cpuNanos > MOST_CPU_NANOS),
                MOST_CPU_NANOS / 1_000_000,
                imbalance(costs));
        row("edges", costs, cost -> IntStream.of(cost.edgesByNode).sum());
        row("probes", costs, cost -> IntStream.of(cost.probesByNode).sum());
        row("questions", costs, cost -> cost.questions);
        row("messages", costs, cost -> cost.messages);
        row("rounds", costs, cost -> cost.rounds);
        row("transfers read", costs, cost -> cost.transfersRead);
        row("wire bytes", costs, cost -> cost.wireBytes);
        row("allocated KB", costs, cost -> cost.allocatedBytes / 1e3);
        row("CPU us", costs, cost -> cost.cpuNanos / 1e3);
    }

    private static double percent(List<Cost> costs, Predicate<Cost> test) {
        return 100.0 * costs.stream().filter(test).count() / costs.size();
    }

    /** In the search's own measure of work, and of answering alone. */
    private static double imbalance(List<Cost> costs) {
        var work = IntStream.range(0, Meter.NODES)
                .mapToLong(node -> costs.stream()
                        .mapToLong(cost -> (long) Probe.LOOKUP_WORK * cost.probesByNode[node] + cost.edgesByNode[node])
                        .sum())
                .summaryStatistics();
        return work.getMax() / work.getAverage();
    }

    private static void row(String name, List<Cost> costs, ToDoubleFunction<Cost> measure) {
        double[] sorted = costs.stream().mapToDouble(measure).sorted().toArray();
        System.out.printf("  %s %.2f", name, Arrays.stream(sorted).average().orElseThrow());
        for (double share : new double[] {0.5, 0.99, 0.999, 0.9999, 1}) {
            System.out.printf(" / %.0f", sorted[(int) (share * (sorted.length - 1))]);
        }
        System.out.println();
    }
}
