package ringwatch.sim;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Random runs: a seed chooses the cluster, the workload, the faults and every delay. */
final class Seeds {
    private static final int PROGRESS_EVERY = 1000;

    private Seeds() {}

    /** Runs seeds in order on all cores. It prints each failure as it comes, since a long search takes a while. */
    static List<AssertionError> failuresAmong(long first, long count) {
        var next = new AtomicLong(first);
        return LongStream.range(0, count)
                .parallel()
                .mapToObj(_ -> failureOf(next.getAndIncrement()))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Gives the run's fingerprint. */
    static long run(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        try {
            new Mischief(cluster).play();
            cluster.healAndCheck();
            return cluster.scheduler.fingerprint();
        } catch (AssertionError | RuntimeException e) {
            long millis = cluster.scheduler.now() / 1_000_000;
            throw new AssertionError("Seed " + seed + " at " + millis + " ms: " + e.getMessage(), e);
        }
    }

    private static Optional<AssertionError> failureOf(long seed) {
        if (seed > 0 && seed % PROGRESS_EVERY == 0) {
            System.out.println("At seed " + seed);
        }
        try {
            run(seed);
            return Optional.empty();
        } catch (AssertionError e) {
            System.out.println(e.getMessage());
            return Optional.of(e);
        }
    }
}
