package ringwatch.sim;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.check.Graded;

/** Random runs: a seed chooses the cluster, the workload, the faults and every delay. */
final class Seeds {
    private static final int PROGRESS_EVERY = 1000;

    private Seeds() {}

    /** Runs seeds in order on all cores. It prints each failure as it comes, since a long search takes a while. */
    static List<Error> failuresAmong(long first, long count) {
        return failuresAmong(first, count, Seeds::run);
    }

    static List<Error> failuresAmong(long first, long count, LongConsumer run) {
        var next = new AtomicLong(first);
        return LongStream.range(0, count)
                .parallel()
                .mapToObj(_ -> failureOf(next.getAndIncrement(), run))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Gives the run's fingerprint. */
    static long run(long seed) {
        return run(seed, Shape::draw, Mischief::play);
    }

    /** A run under the strict policy, which a cluster from an earlier release has. */
    static long runStrict(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        cluster.clients.save(cluster.hosts.getFirst(), null, List.of(Graded.change(Rules.DEFAULT)));
        return play(seed, cluster, Mischief::play);
    }

    /** A run in which nodes also join, leave and are restarted. */
    static long runResizing(long seed) {
        return run(
                seed,
                scheduler -> Shape.draw(scheduler).withLatecomers((int) scheduler.between(1, 2)),
                Mischief::playResizing);
    }

    /** Either kind of run, in which the retention changes too. */
    static long runForgetting(long seed) {
        boolean resizes = seed % 4 == 0;
        return run(
                seed,
                scheduler -> Shape.draw(scheduler).withLatecomers(resizes ? 1 : 0),
                mischief -> mischief.changeRetentionDuring(resizes ? Mischief::playResizing : Mischief::play));
    }

    /** A run in which nodes come and go and the retention changes, while each shard takes many pages. */
    static long runWithSmallPages(long seed) {
        boolean resizes = seed % 2 == 0;
        var cluster =
                new SimulatedCluster(seed, scheduler -> Shape.draw(scheduler).withLatecomers(resizes ? 1 : 0));
        cluster.shrinkPages();
        return play(
                seed,
                cluster,
                mischief -> mischief.changeRetentionDuring(resizes ? Mischief::playResizing : Mischief::play));
    }

    private static long run(long seed, Function<Scheduler, Shape> shape, Consumer<Mischief> story) {
        return play(seed, new SimulatedCluster(seed, shape), story);
    }

    static long play(long seed, SimulatedCluster cluster, Consumer<Mischief> story) {
        try {
            story.accept(new Mischief(cluster));
            cluster.healAndCheck();
            return cluster.scheduler.fingerprint();
        } catch (AssertionError | Unsafe | RuntimeException e) {
            var message = "Seed " + seed + " at " + cluster.scheduler.now() / 1_000_000 + " ms: " + e.getMessage();
            throw e instanceof AssertionError ? new AssertionError(message, e) : new Unsafe(message, e);
        }
    }

    /** Runs a story on thirty seeds that lie a thousand apart, and gives the failures of the assertions with these {@code as(...)}. Any other is thrown. */
    static List<Error> missesOfThirty(List<String> assertions, long firstSeed, LongConsumer story) {
        var failures = failuresAmong(0, 30, number -> story.accept(firstSeed + 1000 * number));
        for (var failure : failures) {
            var message = String.valueOf(failure.getMessage());
            if (assertions.stream().noneMatch(it -> message.startsWith("[" + it + "]"))) {
                throw failure;
            }
        }
        return failures;
    }

    private static Optional<Error> failureOf(long seed, LongConsumer run) {
        if (seed > 0 && seed % PROGRESS_EVERY == 0) {
            System.out.println("At seed " + seed);
        }
        try {
            run.accept(seed);
            return Optional.empty();
        } catch (AssertionError | Unsafe e) {
            System.out.println(e.getMessage());
            return Optional.of(e);
        }
    }
}
