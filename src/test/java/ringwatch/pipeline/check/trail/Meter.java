package ringwatch.pipeline.check.trail;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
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
    int transfersRead;
    long wireBytes;
    long allocatedBytes;
    long cpuNanos;

    /** So many waits, one after another, led to the step that runs now. Each trip through the log is one. */
    int rounds;

    /** What that step waited for last. */
    String cause = "";

    private final ModelledTime time;
    private final ModelledTime.Luck luck;
    private final OneProcessReads.Node node;

    /** Its steps take time, which delays nothing else. */
    private double busyUntil;

    Meter(ModelledTime time, ModelledTime.Luck luck, OneProcessReads.Node node) {
        this.time = time;
        this.luck = luck;
        this.node = node;
    }

    double now() {
        return Math.max(time.now(), busyUntil);
    }

    /** The reads of a job that began at this time. */
    Reads job(double beganAt) {
        return new Job(beganAt);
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

    private final class Job implements Reads {
        private final double beganAt;

        private boolean isHurried;

        @Override
        public void hurry() {
            isHurried = true;
        }

        Job(double beganAt) {
            this.beganAt = beganAt;
        }

        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            var asked = question instanceof Listing.Onward(var listing, var _) ? listing : question;
            int size = asked instanceof Listing listing ? listing.probes().size() : 0;
            var kind = KINDS.get(asked.getClass());
            questions++;
            probes += size;
            transfersRead += kind.equals("TransferAt") || kind.equals("LegAt") || kind.equals("Standing") ? 1 : 0;
            double age = isHurried ? Double.MAX_VALUE : now() - beganAt;
            urgentQuestions += ModelledTime.isUrgent(age) ? 1 : 0;
            double due = now() + question.delayNanos() / 1e6 + luck.roundTrip(age, size);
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
