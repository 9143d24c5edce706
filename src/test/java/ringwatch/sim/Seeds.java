package ringwatch.sim;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** Random runs: a seed chooses the cluster, the workload, the faults and every delay. */
public final class Seeds {
    private Seeds() {}

    /** Runs the seeds from the first argument up to the second on all cores, and names each that fails. */
    public static void main(String[] args) {
        long first = Long.parseLong(args[0]);
        long end = args.length > 1 ? Long.parseLong(args[1]) : first + 1;
        var next = new AtomicLong(first);
        var failed = new LongAdder();
        LongStream.range(first, end).parallel().forEach(_ -> {
            long seed = next.getAndIncrement();
            try {
                run(seed);
            } catch (AssertionError e) {
                failed.increment();
                report(e, end - first == 1);
            }
            if (seed % 1000 == 0) {
                System.out.println("At seed " + seed);
            }
        });
        System.out.println(failed + " of " + (end - first) + " seeds failed");
        System.exit(failed.sum() == 0 ? 0 : 1);
    }

    /** Gives the run's fingerprint. */
    static long run(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        try {
            new Mischief(cluster).play();
            cluster.healAndCheck();
            return cluster.scheduler.fingerprint();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "Seed " + seed + " at " + cluster.scheduler.now() / 1_000_000 + " ms: " + e.getMessage(), e);
        }
    }

    private static void report(AssertionError failure, boolean inFull) {
        if (inFull) {
            failure.printStackTrace(System.out);
            return;
        }
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        var text = failure.getMessage() + (root instanceof AssertionError ? "" : ": " + root);
        System.out.println(text.lines().findFirst().orElseThrow());
    }
}
