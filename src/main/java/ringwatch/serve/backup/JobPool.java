package ringwatch.serve.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs a few jobs at a time, and starts no more once one has failed. */
final class JobPool {
    interface Job<T> {
        T run(int number) throws IOException;
    }

    private JobPool() {}

    /** Gives the results of the jobs from 0 to below {@code count}, in order. */
    static <T> List<T> run(int count, int atOnce, Job<T> job) throws InterruptedException, ExecutionException {
        try (var threads = Executors.newFixedThreadPool(atOnce)) {
            try {
                var jobs = IntStream.range(0, count)
                        .mapToObj(number -> threads.submit(() -> job.run(number)))
                        .toList();
                var results = new ArrayList<T>();
                for (var started : jobs) {
                    results.add(started.get());
                }
                return results;
            } finally {
                threads.shutdownNow();
            }
        }
    }
}
