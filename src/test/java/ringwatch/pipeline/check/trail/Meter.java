package ringwatch.pipeline.check.trail;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.OneProcessReads;

/** Runs one check of one transfer, or some background work, in modelled time, and counts what it takes. */
final class Meter {
    static final int NODES = 10;
    static final int GROUPS = Integer.getInteger("groups", 11);

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** A question that is just called {@code Wanted} goes by the name of what it wants. */
    private static final ClassValue<String> KINDS = new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
            return (type.getSimpleName().equals("Wanted") ? type.getEnclosingClass() : type).getSimpleName();
        }
    };

    int probes;
    int edges;
    int questions;
    int urgentQuestions;
    int hedges;
    final Map<String, Integer> byKind = new HashMap<>(0);
    int transfersRead;
    long wireBytes;
    long allocatedBytes;
    long cpuNanos;

    /** So many waits, one after another, led to the step that runs now. Each trip through the log is one. */
    int rounds;

    /** What that step waited for last. */
    String cause = "";

    private final ModelledTime time;
    private final Luck luck;
    private final OneProcessReads.Node node;

    /** Its steps take time, which delays nothing else. */
    private double busyUntil;

    Meter(ModelledTime time, Luck luck, OneProcessReads.Node node) {
        this.time = time;
        this.luck = luck;
        this.node = node;
    }

    double now() {
        return Math.max(time.now(), busyUntil);
    }

    /** A check's reads, as of the notice that this node had at {@code noticeAt}. */
    Reads job(double dueAt, double noticeAt) {
        return new Job(dueAt, noticeAt, true);
    }

    /** The reads of work with no deadline. */
    Reads background(double noticeAt) {
        return new Job(now() + 110, noticeAt, false);
    }

    void at(double at, int roundsBefore, String what, Runnable step) {
        time.at(at, () -> {
            rounds = roundsBefore;
            cause = what;
            allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
            cpuNanos -= THREADS.getCurrentThreadCpuTime();
            step.run();
            cpuNanos += THREADS.getCurrentThreadCpuTime();
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        });
    }

    /** It follows the courier's rules for urgency and hedges. */
    private final class Job implements Reads {
        private static final double HURRY = 25;
        private static final double HEDGE = 28;
        private static final double EARLY_HEDGE = 5;
        private static final double HEDGE_FOR_ALL = 12;

        private final double dueAt;
        private final double noticeAt;
        private final boolean hasDeadline;
        private boolean isHurried;

        Job(double dueAt, double noticeAt, boolean hasDeadline) {
            this.dueAt = dueAt;
            this.noticeAt = noticeAt;
            this.hasDeadline = hasDeadline;
        }

        @Override
        public Reads atLeisure() {
            return new Job(0, noticeAt, true);
        }

        @Override
        public void hurry() {
            isHurried = true;
        }

        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            var asked = question instanceof Listing.Onward(var listing, var _) ? listing : question;
            int size = asked instanceof Listing listing ? listing.probes().size() : 0;
            var kind = KINDS.get(asked.getClass());
            questions++;
            byKind.merge(kind, 1, Integer::sum);
            probes += size;
            transfersRead += kind.equals("TransferAt") || kind.equals("LegAt") || kind.equals("Standing") ? 1 : 0;
            double sentAt = now() + question.delayNanos() / 1e6;
            double due = answeredAt(sentAt, shard % GROUPS, size);
            at(due, rounds + 1, kind, () -> {
                var answer = node.answer(shard, question, bytes -> wireBytes += bytes);
                int before = edges;
                if (answer instanceof Listed listed) {
                    listed.found().forEach(one -> edges += one.edges());
                }
                busyUntil = now() + luck.absorbing(size, edges - before);
                then.accept(answer);
            });
        }

        private double answeredAt(double sentAt, int group, int size) {
            double slack = sentAt > dueAt ? Double.MAX_VALUE : dueAt - sentAt - (isHurried ? HURRY : 0);
            boolean isFree = isHurried && !hasDeadline;
            boolean isUrgent = isFree || time.urgency.covers(slack);
            if (isUrgent && !isFree) {
                time.urgency.spend();
            }
            urgentQuestions += isUrgent ? 1 : 0;
            double firstAt = luck.answeredAt(sentAt, group, isUrgent, noticeAt, size);
            boolean isPressed = isUrgent && !isFree && time.earlyHedges.covers(slack);
            double hedgedAt = sentAt + (isPressed ? EARLY_HEDGE : isFree ? HEDGE_FOR_ALL : HEDGE);
            if (firstAt <= luck.running(Luck.ASKER, hedgedAt)) {
                return firstAt;
            } else if (isPressed) {
                time.earlyHedges.spend();
            }
            hedges++;
            return Math.min(firstAt, luck.answeredAt(hedgedAt, GROUPS + group, true, noticeAt, size));
        }

        @Override
        public <A> void askGroups(int[] shards, Function<int[], Question<A>> question, BiConsumer<int[], A> then) {
            var groups = new int[shards.length];
            Arrays.setAll(groups, item -> shards[item] % GROUPS);
            Reads.super.askGroups(groups, question, then);
        }

        @Override
        public void after(long delayNanos, Consumer<Reads> rest) {
            at(now() + delayNanos / 1e6, rounds, delayNanos == 0 ? cause : "pause", () -> rest.accept(this));
        }

        @Override
        public void slowly(Consumer<Reads> rest) {
            at(now(), rounds, cause, () -> rest.accept(this));
        }
    }
}
