package ringwatch.check.trail;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import ringwatch.check.OneProcessReads;
import ringwatch.cluster.Question;
import ringwatch.cluster.Reads;
import ringwatch.generate.Meridian;
import ringwatch.graph.Edges;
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
    private static final int NOTICE = 500;
    private static final int THREADS = Integer.getInteger("threads", 8);

    private record Cost(long edges, long probes, long rounds, long turns, long bytes, long cpuNanos, boolean ring) {}

    /** One thread's way to the shards. It counts what passes. */
    private static final class Judge implements Reads {
        private final OneProcessReads reads;
        private long edges;
        private long probes;
        private long turns;

        Judge(OneProcessReads.Node node) {
            reads = new OneProcessReads(List.of(node), new SplittableRandom(1));
        }

        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            reads.ask(shard, question, answer -> {
                if (answer instanceof Shards.Listed(var slices)) {
                    probes += slices.size();
                    slices.forEach(slice -> edges += slice.edges().length / Edges.Slice.STRIDE);
                }
                then.accept(answer);
            });
        }

        @Override
        public void slowly(Consumer<Reads> rest) {
            turns++;
            reads.slowly(_ -> rest.accept(this));
        }

        /** Runs work to its end. */
        Cost measure(Runnable start, BooleanSupplier ring) {
            var before = total(false);
            start.run();
            boolean busy = true;
            while (busy) {
                busy = reads.runRound();
            }
            var after = total(ring.getAsBoolean());
            return new Cost(
                    after.edges - before.edges,
                    after.probes - before.probes,
                    after.rounds - before.rounds,
                    after.turns - before.turns,
                    after.bytes - before.bytes,
                    after.cpuNanos - before.cpuNanos,
                    after.ring);
        }

        private Cost total(boolean ring) {
            long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            return new Cost(edges, probes, reads.rounds() - turns, turns, reads.bytes(), cpuNanos, ring);
        }
    }

    private final MeridianGraph graph;
    private final List<Judge> judges;
    private final Policy policy = new Policy(
            new Rules(0, Long.getLong("windowMicros", Rules.NO_WINDOW), Rules.NO_WINDOW, 2, false), List.of());

    private final RingCheck check;
    private long upkeepNanos;

    private SearchBenchmark(MeridianGraph graph) {
        this.graph = graph;
        this.check = new RingCheck(graph.keys, graph, graph);
        var node = new OneProcessReads.Node();
        check.serve(node);
        this.judges = Stream.generate(() -> new Judge(node)).limit(THREADS).toList();
    }

    /** Takes a folder for the graph, a seed, a scale, and then the number of checks in each stage to report. */
    public static void main(String[] args) {
        var meridian = new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2]));
        var benchmark = new SearchBenchmark(new MeridianGraph(meridian, Path.of(args[0])));
        for (int stage = 3; stage < args.length; stage++) {
            benchmark.upkeepNanos = 0;
            var costs = benchmark.run(Integer.parseInt(args[stage]));
            System.out.printf(
                    "Notices and surveys took %.4f ms of CPU a check%n", benchmark.upkeepNanos / 1e6 / costs.size());
            report(costs);
        }
    }

    private List<Cost> run(int checks) {
        var costs = new ArrayList<Cost>();
        for (int done = 0; done < checks; done += NOTICE) {
            var notice = graph.saveLive(NOTICE);
            var upkeep = judges.getFirst();
            upkeepNanos += upkeep.measure(
                            () -> check.onAnnounced(graph.announced(), notice, upkeep::slowly), () -> false)
                    .cpuNanos;
            var waiting = new ConcurrentLinkedQueue<>(notice);
            costs.addAll(judges.parallelStream()
                    .flatMap(judge -> Stream.generate(waiting::poll)
                            .takeWhile(Objects::nonNull)
                            .map(saved -> judge(judge, saved)))
                    .toList());
        }
        return costs;
    }

    private Cost judge(Judge judge, Saved saved) {
        var subject = new Subject(saved.position(), ((Event.Live) saved.event()).transfer(), policy);
        var verdict = new ArrayList<Optional<Evidence>>();
        return judge.measure(
                () -> check.judge(subject, judge, verdict::add),
                () -> verdict.getFirst().isPresent());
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
        System.out.printf(
                "%d checks moved to the long lane%n",
                costs.stream().filter(cost -> cost.turns > 0).count());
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
