package ringwatch.serve.metrics;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import ringwatch.cluster.reads.FailureLog;

/** Shows the work that ended in an exception which the node survived. Each one is a bug. */
public final class Failures {
    private Failures() {}

    public static void show(PrometheusRegistry registry, FailureLog failureLog) {
        Tally.show(
                registry,
                "ringwatch_failures",
                "Work that ended in an exception, which is in the log",
                "work",
                FailureLog.Work.values(),
                failureLog::count);
    }
}
