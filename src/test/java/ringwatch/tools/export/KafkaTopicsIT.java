package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.command.Failure;

/** How many copies the topics get, on real brokers. {@link ExportIT} has the cluster that is meant to have one. */
@Timeout(300)
class KafkaTopicsIT {
    @TempDir
    Path scratch;

    @Test
    void topicsGetThreeCopiesThoughABrokerIsDownAndOneCopyIsRefused() throws Exception {
        try (var first = new KafkaStore(scratch.resolve("1"));
                var _ = first.furtherBroker(scratch.resolve("2"), 2);
                var third = first.furtherBroker(scratch.resolve("3"), 3);
                var admin = adminOf(first)) {
            awaitLiveBrokers(admin, 3);
            third.kill();
            awaitLiveBrokers(admin, 2);

            ExportIT.open(first.target("new")).close();

            var names = List.of("new.decisions", "new.alerts", "new.cases", "new.bookmark");
            assertThat(admin.describeTopics(names).allTopicNames().get().values())
                    .flatMap(topic -> topic.partitions())
                    .allMatch(partition -> partition.replicas().size() == 3);
            var topic = new ConfigResource(ConfigResource.Type.TOPIC, "new.bookmark");
            var config =
                    admin.describeConfigs(List.of(topic)).values().get(topic).get();
            assertThat(config.get("min.insync.replicas").value()).isEqualTo("2");
            assertThat(config.get("cleanup.policy").value()).isEqualTo("compact");

            admin.createTopics(List.of(new NewTopic("old.alerts", 1, (short) 1)))
                    .all()
                    .get();
            assertThatThrownBy(() -> ExportIT.open(first.target("old")).close())
                    .isInstanceOf(Failure.class)
                    .hasMessageContaining("old.alerts has one copy");
            ExportIT.open(new KafkaTarget(first.address, new Properties(), "old", Optional.of(1)))
                    .close();
        }
    }

    @Test
    void noTopicIsMadeWhileBrokersThatTheClusterExpectsHaveNeverStarted() throws Exception {
        try (var first = new KafkaStore(scratch, "transaction.state.log.replication.factor=3");
                var admin = adminOf(first)) {
            awaitLiveBrokers(admin, 1);

            assertThatThrownBy(() -> first.target("early").open())
                    .isInstanceOf(Setback.class)
                    .hasMessageContaining("waiting for 3 brokers");
            assertThat(admin.listTopics().names().get()).isEmpty();
        }
    }

    private static Admin adminOf(KafkaStore broker) {
        return Admin.create(Map.of("bootstrap.servers", broker.address, "default.api.timeout.ms", 240_000));
    }

    private static void awaitLiveBrokers(Admin admin, int count) throws Exception {
        while (admin.describeCluster().nodes().get().size() != count) {
            Thread.sleep(200);
        }
    }
}
