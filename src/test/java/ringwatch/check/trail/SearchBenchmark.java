package ringwatch.check.trail;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import ringwatch.check.OneProcessReads;
import ringwatch.generate.Meridian;
import ringwatch.model.Event;
import ringwatch.model.Evidence;
import ringwatch.model.Policy;
import ringwatch.model.Rules;
import ringwatch.model.Saved;
import ringwatch.model.Subject;

/**
 * Measures the ring check alone, in one process, on {@code meridian} with its live transfers inserted. CPU time covers
 * the search, the stores and the codecs. docs/search.md gives the command and the properties.
 */
public final class SearchBenchmark {
    private static final int BLOCK = 20_000;
    private static final int THREADS = Integer.getInteger("threads", 8);

    private record Cost(long edges, long probes, long rounds, long bytes, long cpuNanos, boolean ring) {}

    /** One node's ring check, with counters of its own. */
    private static final class Judge {
        final CountedEdges edges;
        final RingCheck check;
        final OneProcessReads reads;

        Judge(MeridianGraph graph) {
            edges = new CountedEdges(graph);
            check = new RingCheck(graph.keys, edges, graph);
            var node = new OneProcessReads.Node();
            check.serve(node);
            reads = new OneProcessReads(List.of(node), new SplittableRandom(1));
        }

        Cost judge(Subject subject) {
            var before = total(false);
            var verdict = new ArrayList<Optional<Evidence>>();
            check.judge(subject, reads, verdict::add);
            while (verdict.isEmpty()) {
                reads.runRound();
            }
            var after = total(verdict.getFirst().isPresent());
            return new Cost(
                    after.edges - before.edges,
                    after.probes - before.probes,
                    after.rounds - before.rounds,
                    after.bytes - before.bytes,
                    after.cpuNanos - before.cpuNanos,
                    after.ring);
        }

        private Cost total(boolean ring) {
            long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            return new Cost(edges.listed, edges.probes, reads.rounds(), reads.bytes(), cpuNanos, ring);
        }
    }

    private final MeridianGraph graph;
    private final List<Judge> judges;
    private final Policy policy = new Policy(
            new Rules(0, Long.getLong("windowMicros", Rules.NO_WINDOW), Rules.NO_WINDOW, 2, false), List.of());

    private SearchBenchmark(MeridianGraph graph) {
        this.graph = graph;
        this.judges =
                IntStream.range(0, THREADS).mapToObj(_ -> new Judge(graph)).toList();
    }

    /** Takes a folder for the graph, a seed, a scale, and then the number of checks in each stage to report. */
    public static void main(String[] args) {
        var meridian = new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2]));
        var benchmark = new SearchBenchmark(new MeridianGraph(meridian, Path.of(args[0])));
        for (int stage = 3; stage < args.length; stage++) {
            report(benchmark.run(Integer.parseInt(args[stage])));
        }
    }

    private List<Cost> run(int checks) {
        var costs = new ArrayList<Cost>();
        for (int done = 0; done < checks; done += BLOCK) {
            var block = graph.saveLive(BLOCK);
            costs.addAll(IntStream.range(0, THREADS)
                    .parallel()
                    .mapToObj(thread -> judgeShare(thread, block))
                    .flatMap(List::stream)
                    .toList());
        }
        return costs;
    }

    private List<Cost> judgeShare(int thread, List<Saved> block) {
        var costs = new ArrayList<Cost>();
        for (int i = thread; i < block.size(); i += THREADS) {
            var transfer = ((Event.Live) block.get(i).event()).transfer();
            costs.add(judges.get(thread).judge(new Subject(block.get(i).position(), transfer, policy)));
        }
        return costs;
    }

    private static void report(List<Cost> costs) {
        var rings = costs.stream().filter(Cost::ring).toList();
        System.out.printf(
                "%d checks, %d rings, which took %.0f%% of the CPU; %d checks over 100 ms at 1.5 ms a round%n",
                costs.size(),
                rings.size(),
                100.0
                        * rings.stream().mapToLong(Cost::cpuNanos).sum()
                        / costs.stream().mapToLong(Cost::cpuNanos).sum(),
                costs.stream()
                        .filter(cost -> cost.cpuNanos / 1e6 + 1.5 * cost.rounds > 100)
                        .count());
        System.out.printf("%-8s%11s%11s%11s%11s%11s%11s%n", "", "mean", "p50", "p99", "p99.9", "p99.99", "max");
        row("edges", costs, Cost::edges);
        row("probes", costs, Cost::probes);
        row("rounds", costs, Cost::rounds);
        row("kB", costs, cost -> cost.bytes / 1e3);
        row("CPU ms", costs, cost -> cost.cpuNanos / 1e6);
    }

    private static void row(String name, List<Cost> costs, ToDoubleFunction<Cost> measure) {
        double[] sorted = costs.stream().mapToDouble(measure).sorted().toArray();
        System.out.printf("%-8s%11.3f", name, Arrays.stream(sorted).average().orElseThrow());
        for (double share : new double[] {0.5, 0.99, 0.999, 0.9999, 1}) {
            System.out.printf("%11.2f", sorted[(int) (share * (sorted.length - 1))]);
        }
        System.out.println();
    }
}
