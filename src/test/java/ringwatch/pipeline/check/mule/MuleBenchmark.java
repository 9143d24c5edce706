package ringwatch.pipeline.check.mule;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.CountedStores;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.MemoryDisk;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.oracle.Oracle;

/**
 * Runs the check, and the first test of the check of flows, on generated traffic in one thread, on real stores. A tick stands for 5 ms at 30,000 transfers
 * a second: one notice, one round of questions and one of background reads. A transfer is announced three ticks after it is saved.
 *
 * <p>Arguments: an empty folder, a seed, a scale, and {@code verify} to compare a sample of verdicts with brute force.
 */
public final class MuleBenchmark {
    private static final int PER_TICK = 150;
    private static final int TICKS = 600;
    private static final int TICKS_TO_NOTICE = 3;
    private static final int IMPORT_NOTICE = 10_000;
    private static final int IMPORT_CHECKPOINT = 5_000_000;
    private static final int SAMPLE_ONE_IN = 101;

    /** From this scale on, the busy payee has 2 million payers and the wide identifier 100,000 holders. */
    private static final double FULL_HUB_SCALE = 0.01;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Name BUSY = Name.of("BUSY");

    private record Verdict(long position, List<Reason> reasons) {}

    private final Meridian meridian;
    private final OneProcessGraph graph;
    private final CountedStores stores;
    private final Oracle oracle;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Subject> fresh = new ArrayDeque<>();
    private final List<Verdict> sample = new ArrayList<>();
    private final List<Name> flagged = new ArrayList<>();
    private final int sharers;
    private MemoryDisk disk = new MemoryDisk();
    private MuleCheck check;
    private long lastSaved;
    private long live;
    private long made;
    private int tick;
    private int open;
    private int found;
    private int strong;
    private int rowsRead;

    private MuleBenchmark(Meridian meridian, OneProcessGraph graph, Oracle oracle) {
        this.meridian = meridian;
        this.graph = graph;
        this.stores = new CountedStores(graph.edges(), graph.facts());
        this.oracle = oracle;
        this.sharers = scaled(100_000);
    }

    public static void main(String[] args) {
        var folder = Path.of(args[0]);
        var meridian = new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2]));
        var keys = new Keys(meridian.seed(), 24);
        try (var facts = FactFolder.open(folder.resolve("facts"), 1L << 30)) {
            var edges = RunEdgeStore.open(new FolderDisk(folder.resolve("edges")), keys, new byte[0]);
            var graph = new OneProcessGraph(keys, edges, new ImportedFacts(facts, meridian), 1);
            new MuleBenchmark(meridian, graph, args.length > 3 ? new Oracle() : null).run();
        }
    }

    private void run() {
        start();
        load();
        save(Graded.change(Boolean.getBoolean("strict") ? Rules.DEFAULT : Graded.DEFAULTS));
        measure("right after import", _ -> {});
        graph.settle();
        measure("steady", _ -> {});
        check.save();
        System.out.printf(
                "From %d bytes of files:%n",
                disk.list().stream().mapToLong(name -> disk.load(name).size()).sum());
        restart();
        measure("right after restart", _ -> {});
        everyday();
        hardCases();
        System.out.println("With no files:");
        disk = new MemoryDisk();
        restart();
        measure("steady", _ -> {});
        verify();
    }

    private void everyday() {
        measure("steady", _ -> {});
        measure("2 flags a second", t -> churn(t, 200));
        measure("100 flags a second", t -> churn(t, 4));
    }

    /** Sets one flag and removes one in each period of ticks. */
    private void churn(int tick, int period) {
        if (tick % period == 0) {
            flagged.add(meridian.account(meridian.size(Part.ACCOUNTS) / 2 + random.nextInt(scaled(500_000))));
            flag(flagged.getLast(), Flag.MULE, true);
        } else if (tick % period == period / 2 && !flagged.isEmpty()) {
            flag(flagged.removeFirst(), Flag.MULE, false);
        }
    }

    private void hardCases() {
        measure("busy payee, first read", _ -> pay(true, BUSY));
        measure("busy payee, kept", _ -> pay(true, BUSY));
        measure("wide identifier", _ -> paySharer());
        flag(Name.of("S0"), Flag.MULE, true);
        measure("a sharer flagged", _ -> paySharer());
        flag(Name.of("S0"), Flag.MULE, false);
        measure("that flag removed", _ -> paySharer());
        flag(BUSY, Flag.MULE, true);
        IntConsumer payPayer = _ -> pay(true, Name.of("B" + random.nextInt(scaled(2_000_000))));
        measure("busy payee flagged", payPayer);
        measure("it stays flagged", payPayer);
        flag(BUSY, Flag.MULE, false);
        measure("that flag removed", _ -> pay(true, BUSY));
        var hub = meridian.account(1);
        flag(hub, Flag.MULE, true);
        measure("a hub flagged", _ -> {});
        measure("hub stays flagged", _ -> {});
        flag(hub, Flag.MULE, false);
        measure("that flag removed", _ -> {});
        flag(hub, Flag.EXEMPT_ACCOUNT, false);
        measure("a hub not exempt", _ -> {});
        flag(hub, Flag.EXEMPT_ACCOUNT, true);
        measure("exempt again", _ -> {});
    }

    private void paySharer() {
        pay(true, Name.of("S" + random.nextInt(sharers)));
    }

    private void load() {
        meridian.events().forEach(this::importEvent);
        for (int i = 0; i < scaled(2_000_000); i++) {
            importEvent(new Event.History(transfer(Name.of("B" + i), BUSY)));
        }
        for (int i = 0; i < sharers; i++) {
            importEvent(new Event.Account(Name.of("S" + i), Name.of("SC" + i), null, null));
            importEvent(new Event.Identifier(Name.of("SC" + i), Name.of("device:kiosk"), false));
        }
        graph.checkpoint();
        graph.facts().flush();
    }

    private void importEvent(Event event) {
        long position = save(event);
        if (position % IMPORT_NOTICE == 0) {
            graph.announce();
            graph.background().runRound();
        }
        if (position % IMPORT_CHECKPOINT == 0) {
            graph.checkpoint();
        }
    }

    private void measure(String phase, IntConsumer eachTick) {
        var rounds = new Histogram(3);
        var savedThrough = new ArrayDeque<Long>();
        long questions = graph.reads().questions();
        long[] nanos = new long[3];
        long factReads = 0;
        long bytes = 0;
        found = 0;
        strong = 0;
        rowsRead = 0;
        for (tick = 0; tick < TICKS + TICKS_TO_NOTICE || open > 0; tick++) {
            if (tick < TICKS) {
                eachTick.accept(tick);
                saveLive();
                ((ImportedFacts) graph.facts()).writeOut();
            }
            savedThrough.add(lastSaved);
            long through = savedThrough.size() > TICKS_TO_NOTICE ? savedThrough.remove() : 0;
            nanos[0] += time(() -> graph.announce(through));
            factReads -= stores.factReads;
            bytes -= THREADS.getCurrentThreadAllocatedBytes();
            nanos[1] += time(() -> judgeFresh(through, rounds));
            bytes += THREADS.getCurrentThreadAllocatedBytes();
            factReads += stores.factReads;
            // Moving to the slow lane takes a turn here, but no round on a network.
            nanos[2] += time(graph.background()::runRound) + time(graph.background()::runRound);
        }
        double checks = rounds.getTotalCount();
        System.out.printf(
                "%-24s found %4.1f%%, strong %.3f%%, questions %6.2f, rounds %.2f / p99 %d / p99.9 %d / p99.99 %d / max %d,"
                        + " over 8 %.3f%%, us: check %.1f, notice %.1f, background %.1f; fact reads %.3f,"
                        + " rows for flows %.3f, bytes %.0f; filter %d%n",
                phase,
                100 * found / checks,
                100 * strong / checks,
                (graph.reads().questions() - questions) / checks,
                rounds.getMean(),
                rounds.getValueAtPercentile(99),
                rounds.getValueAtPercentile(99.9),
                rounds.getValueAtPercentile(99.99),
                rounds.getMaxValue(),
                100 - rounds.getPercentileAtOrBelowValue(8),
                nanos[1] / checks / 1e3,
                nanos[0] / checks / 1e3,
                nanos[2] / checks / 1e3,
                factReads / checks,
                rowsRead / checks,
                bytes / checks,
                check.filters().bytes());
    }

    private void judgeFresh(long through, Histogram rounds) {
        int began = tick;
        while (!fresh.isEmpty() && fresh.element().position() <= through) {
            var subject = fresh.remove();
            open++;
            rowsRead += check.rowMayBeHighRisk(subject) ? 1 : 0;
            check.judge(subject, graph.reads(), verdict -> {
                open--;
                found += verdict.isPresent() ? 1 : 0;
                strong += verdict.filter(one -> !one.weak()).isPresent() ? 1 : 0;
                rounds.recordValue(tick - began + 1);
                if (subject.position() % SAMPLE_ONE_IN == 0) {
                    sample.add(new Verdict(
                            subject.position(),
                            verdict.stream().map(one -> one.kind()).toList()));
                }
            });
        }
        graph.reads().runRound();
    }

    private void verify() {
        if (oracle != null) {
            long wrong = sample.stream()
                    .filter(verdict -> !oracle.reasons(verdict.position()).stream()
                            .filter(reason -> reason == Reason.MULE || reason == Reason.NEAR_MULE)
                            .toList()
                            .equals(verdict.reasons()))
                    .count();
            System.out.printf("%d of %d sampled verdicts differ from brute force%n", wrong, sample.size());
        }
    }

    private void saveLive() {
        for (int i = 0; i < PER_TICK; i++, live++) {
            if (meridian.firstSending(live) == live) {
                save(new Event.Live(meridian.live(live)));
            }
        }
    }

    private void restart() {
        graph.settle();
        graph.stop(check);
        graph.checkpoint();
        long questions = graph.background().questions();
        long rounds = graph.background().rounds();
        LongConsumer report = nanos -> System.out.printf(
                "%d questions, %d rounds and %d ms%n",
                graph.background().questions() - questions, graph.background().rounds() - rounds, nanos / 1_000_000);
        long nanos = time(this::start);
        while (!check.isWarm()) {
            nanos += time(graph.background()::runRound);
        }
        System.out.print("Warm after ");
        report.accept(nanos);
        System.out.print("Complete after ");
        report.accept(nanos + time(graph::settle));
    }

    private void start() {
        check = graph.start(MuleChecks.alone(
                graph.keys(),
                stores,
                stores,
                () -> graph,
                Thresholds.DEFAULT,
                Optional.of(new FilterFiles(disk, "benchmark")),
                Turns.UNCOUNTED));
    }

    private void pay(boolean now, Name payee) {
        if (now) {
            save(new Event.Live(transfer(Name.of("P" + made), payee)));
        }
    }

    private void flag(Name account, Flag flag, boolean set) {
        save(new Event.Flagged(account, flag, !set));
    }

    private long save(Event event) {
        var saved = graph.save(event);
        if (oracle != null) {
            oracle.add(saved);
        }
        if (event instanceof Event.Live) {
            fresh.add(graph.subjectOf(saved));
        }
        lastSaved = saved.position();
        return lastSaved;
    }

    private Transfer transfer(Name payer, Name payee) {
        made++;
        return new Transfer(Name.of("X" + made), payer, payee, 1 + random.nextInt(100_000), made, false, null);
    }

    private int scaled(int full) {
        return (int) (full * Math.min(1, meridian.scale() / FULL_HUB_SCALE));
    }

    private static long time(Runnable work) {
        long start = THREADS.getCurrentThreadCpuTime();
        work.run();
        return THREADS.getCurrentThreadCpuTime() - start;
    }
}
