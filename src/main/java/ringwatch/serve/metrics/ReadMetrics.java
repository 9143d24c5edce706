package ringwatch.serve.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import ringwatch.cluster.reads.Shards;

/** Shows what this node has asked of the shards' copies, its own included. */
public final class ReadMetrics {
    private ReadMetrics() {}

    public static void show(PrometheusRegistry registry, Shards shards) {
        Tally.show(
                registry,
                "ringwatch_question_messages",
                "Messages of questions to copies of shards",
                "why",
                Shards.Sent.values(),
                shards::messagesSent);
        CounterWithCallback.builder()
                .name("ringwatch_questions")
                .help("Questions in those messages")
                .callback(counter -> counter.call((double) shards.questionsSent()))
                .register(registry);
    }
}
