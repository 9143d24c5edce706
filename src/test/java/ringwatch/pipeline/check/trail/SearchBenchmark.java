package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.LogTail;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.check.RecentLegs;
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

    private static final boolean HEAD_START = !Boolean.getBoolean("noHeadStart");

    /** At 30,000 a second, so many transfers share an entry of the log, and so many lie between a base and a transfer. */
    private static final int ENTRY = 120;

    private static final int RECENT = 1700;

    private record Costs(Cost ring, Cost flow) {}

    private final MeridianGraph graph;
    private final List<Meter> meters;
    private final long window = Long.getLong("windowMicros", Rules.NO_WINDOW);
    private final Rules rules = Boolean.getBoolean("strict") ? Rules.DEFAULT : Graded.DEFAULTS;
    private final Policy policy = new Policy(
            rules.with(Rules.Field.RING_WINDOW, window).with(Rules.Field.FLOW_WINDOW, window), List.of(Bank.RISKY));
    private final Check rings;
    private final Check flows;
    private final LogTail tail;
    private final List<Saved> entry = new ArrayList<>();
    private final Set<Name> riskyIds = new HashSet<>();
    private long lastSaved;

    private SearchBenchmark(MeridianGraph graph) {
        this.graph = graph;
        var hard = Bank.neverHard(graph.keys);
        this.rings = new RingCheck(graph.keys, graph, graph, hard);
        this.flows = new FlowCheck(
                graph.keys,
                graph,
                graph,
                hard,
                one -> riskyIds.contains(one.transfer().id()));
        this.tail = new LogTail(graph.keys);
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
            report(
                    "no ring",
                    costs.stream().map(Costs::ring).filter(cost -> !cost.found).toList());
            report(
                    "strong ring",
                    costs.stream()
                            .map(Costs::ring)
                            .filter(cost -> cost.isStrong)
                            .toList());
            report(
                    "strong flow",
                    costs.stream()
                            .map(Costs::flow)
                            .filter(cost -> cost.isStrong)
                            .toList());
            report("flow", costs.stream().map(Costs::flow).toList());
        }
    }

    private List<Costs> run(int checks) {
        var costs = new ArrayList<Costs>();
        while (costs.size() < checks) {
            var notice = graph.saveLive(CHECKS_PER_NOTICE * NODES);
            var upkeep = meters.getFirst();
            var time = new ModelledTime(0);
            upkeep.measure(
                    time,
                    _ -> time.at(time.announcedAt, () -> rings.onAnnounced(graph.announced(), notice, upkeep::slowly)));
            var recent = recentLegsOfOurs(notice);
            riskyIds.clear();
            notice.stream()
                    .filter(saved -> isOurs(saved) && graph.paysIntoHighRisk(saved))
                    .forEach(saved ->
                            riskyIds.add(((Event.Live) saved.event()).transfer().id()));
            var waiting = new ConcurrentLinkedQueue<>(
                    notice.stream().filter(SearchBenchmark::isOurs).toList());
            costs.addAll(meters.parallelStream()
                    .flatMap(meter -> Stream.generate(waiting::poll)
                            .takeWhile(Objects::nonNull)
                            .map(saved ->
                                    new Costs(judge(rings, meter, saved, recent), judge(flows, meter, saved, recent))))
                    .toList());
        }
        return costs;
    }

    /** By a hash, because plants have fixed places in the traffic. */
    private static boolean isOurs(Saved saved) {
        return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(saved.position()), NODES) == 0;
    }

    /** By position. It saves the events as the log's entries would, with a self-payment in the place of each resend. */
    private Map<Long, RecentLegs> recentLegsOfOurs(List<Saved> notice) {
        var recent = new HashMap<Long, RecentLegs>();
        var filler = new Event.Live(new Transfer(Name.of("A"), Name.of("A"), Name.of("A"), 1, 1, false, null));
        for (var saved : notice) {
            for (long position = Math.max(lastSaved + 1, saved.position() - ENTRY); position <= saved.position(); ) {
                entry.add(new Saved(position, position++ == saved.position() ? saved.event() : filler));
            }
            lastSaved = saved.position();
            if (entry.size() >= ENTRY || saved.equals(notice.getLast())) {
                tail.onSaved(List.copyOf(entry));
                entry.stream()
                        .filter(one -> isOurs(one) && tail.reaches(one.position() - RECENT))
                        .forEach(one -> recent.put(one.position(), tail.above(one.position() - RECENT)));
                entry.clear();
            }
        }
        return recent;
    }

    private Cost judge(Check check, Meter meter, Saved saved, Map<Long, RecentLegs> recent) {
        var subject = new Subject(saved.position(), ((Event.Live) saved.event()).transfer(), policy);
        meter.setPayeeCountry(graph.paysIntoHighRisk(saved) ? Bank.RISKY : null);
        var time = new ModelledTime(saved.position());
        var legs = recent.get(saved.position());
        return meter.measure(time, cost -> {
            Consumer<Optional<Evidence>> done = verdict -> {
                cost.found = verdict.isPresent();
                cost.isStrong = cost.found && !verdict.orElseThrow().weak();
                cost.rounds = time.rounds();
                cost.verdictMillis = time.now();
            };
            var start = HEAD_START && legs != null
                    ? check.headStart(new Subject(saved.position() - RECENT, subject.transfer(), policy), meter)
                    : null;
            if (start == null) {
                time.beginJobAt(time.announcedAt, () -> check.judge(subject, meter, done));
            } else {
                time.beginJobAt(time.savedAt, () -> start.onSaved(saved.position(), legs, meter));
                time.at(time.announcedAt, () -> start.judge(subject, meter, done));
            }
        });
    }

    private static void report(String check, List<Cost> costs) {
        if (costs.isEmpty()) {
            return;
        }
        System.out.printf(
                "%s: %.2f%% found, %.3f%% strong, %.3f%% over six rounds, %.3f%% over seven, %.3f%% over %d ms; busiest node %.2f of mean work%n",
                check,
                percent(costs, cost -> cost.found),
                percent(costs, cost -> cost.isStrong),
                percent(costs, cost -> cost.rounds > 6),
                percent(costs, cost -> cost.rounds > 7),
                percent(costs, cost -> cost.cpuNanos > MOST_CPU_NANOS),
                MOST_CPU_NANOS / 1_000_000,
                imbalance(costs));
        System.out.printf(
                "  modelled: %.3f%% over 90 ms, %.3f%% over 110, %.3f%% over the deadline of 130%n",
                percent(costs, cost -> cost.verdictMillis > 90),
                percent(costs, cost -> cost.verdictMillis > 110),
                percent(costs, cost -> cost.verdictMillis > 130));
        row("edges", costs, cost -> IntStream.of(cost.edgesByNode).sum());
        row("probes", costs, cost -> IntStream.of(cost.probesByNode).sum());
        row("questions", costs, cost -> cost.questions);
        row("modelled ms", costs, cost -> cost.verdictMillis);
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
