package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.LogTail;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.pipeline.check.Timeline;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.lists.CacheLimits;
import ringwatch.pipeline.check.lists.CachingNode;
import ringwatch.pipeline.check.mule.MuleChecks;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.pipeline.check.suite.Checks;
import ringwatch.pipeline.check.trail.CheckReport.Outcome;
import ringwatch.store.disk.FolderDisk;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * Measures all checks in one thread and in {@link ModelledTime}, as one node of many sees {@code meridian}: it follows every live
 * transfer, and judges its share of them. CPU time covers the searches, the stores and the codecs. journal/figures-of-the-manual.md gives the command
 * and the properties.
 */
public final class SearchBenchmark {
    private static final int NODES = Integer.getInteger("nodes", 8);
    private static final int PER_MILLI = Integer.getInteger("rate", 60_000) / 1000;
    private static final boolean HEAD_START = !Boolean.getBoolean("noHeadStart");
    private static final int ENTRY_MILLIS = 4;
    private static final double BUDGET_MILLIS = Timeline.BUDGET_NANOS / 1e6;
    private static final double ADMIT_MILLIS = 3.6;
    private static final double BASE_AGE_MILLIS = 25;

    /** About what the nine hubs' lists take. A larger cache would hold more of a small graph than a node can of a full one. */
    private static final long CACHE_BYTES = Long.getLong("cacheMegabytes", 400) << 20;

    /** Between a base and its transfer lie the base's age and two trips through the log. */
    private static final int RECENT = 57 * PER_MILLI;

    /** The log is made so far ahead, since a transfer arrives before it is saved. */
    private static final int LEAD_MILLIS = 100;

    private static final int LONGEST_CHECK_MILLIS = 2000;

    /** Stands in the place of a resend. */
    private static final Event FILLER =
            new Event.Live(new Transfer(Name.of("A"), Name.of("A"), Name.of("A"), 1, 1, false, null));

    private final MeridianGraph graph;
    private final ModelledTime time = new ModelledTime((double) PER_MILLI / NODES);
    private final OneProcessReads.Node node = new OneProcessReads.Node();
    private final Checks checks;
    private final Filters filters;
    private final LogTail tail;
    private final CachingNode lists;
    private Policy policy;
    private LongFunction<Event> act;
    private int notices;
    private double savedAt;
    private double announcedAt;
    private RecentLegs recent;
    private CheckReport stage = new CheckReport();

    private SearchBenchmark(MeridianGraph graph, MeridianFacts facts, Path filterFolder) {
        long window = Long.getLong("windowMicros", Rules.NO_WINDOW);
        var rules = Boolean.getBoolean("strict") ? Rules.DEFAULT : Graded.DEFAULTS;
        var countries = graph.meridian.events(Part.HIGH_RISK).map(event -> ((Event.HighRisk) event).country());
        var files = Optional.of(new FilterFiles(new FolderDisk(filterFolder), "benchmark"));
        var mules = MuleChecks.alone(graph.keys, graph, facts, () -> graph, Thresholds.DEFAULT, files, Turns.UNCOUNTED);
        this.graph = graph;
        this.lists = new CachingNode(graph.keys, CacheLimits.DEFAULT, new FolderDisk(filterFolder).memory());
        lists.roomBytes = CACHE_BYTES;
        this.policy = new Policy(
                rules.with(Rules.Field.RING_WINDOW, window).with(Rules.Field.FLOW_WINDOW, window), countries.toList());
        this.checks = new Checks(graph.keys, graph, facts, Bank.neverHard(graph.keys), lists.cache, mules);
        lists.fillFrom(graph, checks.rings().thinner());
        this.filters = mules.filters();
        this.tail = new LogTail(graph.keys);
        checks.all().forEach(check -> check.serve(node));
        for (int notice = 0; notice < 2; notice++) {
            announce(graph.announced(), List.of());
            time.runUntil(Double.MAX_VALUE);
        }
        mules.save();
        lists.settle();
        savedAt = time.now() + LEAD_MILLIS;
    }

    /**
     * Takes a folder for the graph, a seed, a scale, and then the number of transfers to judge in each stage. Between stages,
     * {@code flag=A} makes account number A a mule, and {@code keep=N} forgets all but the last N transfers, and erases none.
     */
    public static void main(String[] args) {
        var meridian = new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2]));
        var graph = new MeridianGraph(meridian, Path.of(args[0]));
        var own = Path.of(args[0], meridian.seed() + "-" + meridian.scale());
        var factFolder =
                Path.of(System.getProperty("facts", own.resolve("facts").toString()));
        try (var facts = new MeridianFacts(graph, factFolder)) {
            var benchmark = new SearchBenchmark(graph, facts, own.resolve("mules"));
            for (int stage = 3; stage < args.length; stage++) {
                if (args[stage].contains("=")) {
                    benchmark.prepareAct(args[stage]);
                    continue;
                }
                long readsBefore = graph.diskReads();
                var report = benchmark.run(Integer.parseInt(args[stage]));
                report.print();
                System.out.printf(
                        "disk reads for each: %.3f; the first store has %s%n",
                        (double) (graph.diskReads() - readsBefore) / report.size(),
                        graph.memory().getFirst());
            }
        }
    }

    private void prepareAct(String word) {
        long number = Long.parseLong(word.substring(word.indexOf('=') + 1));
        act = position -> word.startsWith("flag")
                ? new Event.Flagged(graph.meridian.account(number), Flag.MULE, false)
                : new Event.Forgot(new Cutoff(position, position - number, 0, 0, 0, 0, 0));
    }

    private CheckReport run(int transfers) {
        var report = new CheckReport();
        stage = report;
        while (report.size() < transfers) {
            planEntry(report);
        }
        for (int entry = 0; entry < LONGEST_CHECK_MILLIS / ENTRY_MILLIS; entry++) {
            planEntry(null);
        }
        return report;
    }

    /** Without a report, nothing of the entry is judged. */
    private void planEntry(CheckReport report) {
        long first = graph.announced() + 1;
        var events = graph.saveLive(ENTRY_MILLIS * PER_MILLI);
        long through = graph.announced();
        savedAt += ENTRY_MILLIS;
        announcedAt = Math.max(announcedAt, savedAt + new Luck(-first, savedAt).tripThroughLog());
        time.at(savedAt, () -> save(first, through, events));
        var announced = act == null ? events : withAct(events, through);
        time.at(announcedAt, () -> announce(through, announced));
        for (var saved : events) {
            tellOfNeighbours(saved);
            if (report != null && isOurs(saved)) {
                planChecks(saved, first - RECENT, report);
            }
        }
        time.runUntil(savedAt - LEAD_MILLIS);
    }

    /** It shares its position with the entry's last transfer. */
    private List<Saved> withAct(List<Saved> events, long position) {
        var saved = new Saved(position, act.apply(position));
        act = null;
        policy = policy.after(saved);
        return Stream.concat(events.stream(), Stream.of(saved)).toList();
    }

    /** The node that takes a transfer tells all others. */
    private void tellOfNeighbours(Saved saved) {
        var accounts = filters.newNeighboursIn(List.of(((Event.Live) saved.event()).transfer()));
        if (!accounts.isEmpty()) {
            var luck = new Luck(saved.position(), savedAt - LEAD_MILLIS);
            time.at(savedAt - luck.tripThroughLog() + luck.oneWay(true), () -> filters.expectNeighbours(accounts));
        }
    }

    /** By a hash, because plants have fixed places in the traffic. */
    private static boolean isOurs(Saved saved) {
        return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(saved.position()), NODES) == 0;
    }

    private void save(long first, long last, List<Saved> events) {
        var entry = new ArrayList<Saved>();
        for (long position = first; position <= last; position++) {
            entry.add(new Saved(position, FILLER));
        }
        events.forEach(saved -> entry.set((int) (saved.position() - first), saved));
        tail.onSaved(entry);
        recent = tail.reaches(first - RECENT) ? tail.above(first - RECENT) : null;
        checks.all().forEach(check -> check.onSaved(entry));
    }

    private void announce(long through, List<Saved> events) {
        double noticeAt = time.now();
        Consumer<Consumer<Reads>> background = work -> {
            var meter = new Meter(time, new Luck(Double.doubleToLongBits(time.now()), time.now()), node);
            stage.addBackground(meter);
            time.at(time.now(), () -> work.accept(meter.background(noticeAt)));
        };
        checks.all().forEach(check -> check.onNotice(through, events, background));
        checks.all().forEach(check -> check.onAnnounced(through, events, background));
        lists.onAnnounced(through, events);
        if (!events.isEmpty() && events.getLast().event() instanceof Event.Forgot(var cutoff)) {
            checks.all().forEach(check -> check.onForgot(cutoff, background));
        }
        if (++notices % (1000 / ENTRY_MILLIS) == 0) {
            lists.step(Integer.MAX_VALUE);
        }
    }

    private void planChecks(Saved saved, long base, CheckReport report) {
        var subject = new Subject(saved.position(), ((Event.Live) saved.event()).transfer(), policy);
        var luck = new Luck(saved.position(), savedAt - LEAD_MILLIS);
        double arrivedAt = savedAt - ADMIT_MILLIS - luck.tripThroughLog();
        var outcomes = new ArrayList<Outcome>();
        checks.byReason().forEach((reason, check) -> {
            var meter = new Meter(time, luck, node);
            var hasEnded = new AtomicBoolean();
            Consumer<String> end = finding -> {
                if (!hasEnded.getAndSet(true)) {
                    outcomes.add(Outcome.of(reason, finding, meter, arrivedAt));
                    if (outcomes.size() == checks.byReason().size()) {
                        report.add(outcomes);
                    }
                }
            };
            Consumer<Reason> onWeak =
                    _ -> time.at(Math.max(meter.now(), arrivedAt + BUDGET_MILLIS / 2), () -> end.accept("weak"));
            plan(
                    check,
                    subject,
                    base,
                    arrivedAt,
                    meter,
                    onWeak,
                    found -> end.accept(
                            found.map(one -> one.weak() ? "weak" : "strong").orElse("none")));
        });
    }

    private void plan(
            Check check,
            Subject subject,
            long base,
            double arrivedAt,
            Meter meter,
            Consumer<Reason> onWeak,
            Consumer<Optional<Evidence>> done) {
        var atBase = new Subject(base, subject.transfer(), subject.policy());
        double dueAt = arrivedAt + BUDGET_MILLIS;
        var unsaved = meter.job(dueAt, arrivedAt - BASE_AGE_MILLIS);
        var early = meter.job(dueAt, arrivedAt - BASE_AGE_MILLIS);
        var announced = meter.job(dueAt, announcedAt);
        var start = new HeadStart[1];
        if (HEAD_START && tail.reaches(base)) {
            meter.at(arrivedAt + ADMIT_MILLIS, 0, "arrival", () -> start[0] = check.headStart(atBase, unsaved));
        }
        meter.at(savedAt, 1, "saving", () -> {
            if (start[0] != null) {
                start[0].onSaved(subject.position(), recent, early);
            }
        });
        meter.at(announcedAt, 2, "notice", () -> {
            if (start[0] != null) {
                start[0].judge(subject, announced, onWeak, done);
            } else {
                check.judge(subject, announced, onWeak, done);
            }
        });
    }
}
