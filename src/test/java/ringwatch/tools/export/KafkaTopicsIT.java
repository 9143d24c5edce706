package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.command.Failure;

/** How many copies the topics get, on real brokers. {@link ExportIT} has the cluster that is meant to have one. */
@Timeout(300)
class KafkaTopicsIT {
    private static final String UNCLEAN = "unclean.leader.election.enable";

    @TempDir
    Path scratch;

    @Test
    void topicsGetThreeCopiesThoughABrokerIsDownAndUnsafeOnesAreRefused() throws Exception {
        try (var first = new KafkaStore(scratch.resolve("1"), UNCLEAN + "=true", "log.cleanup.policy=compact");
                var _ = first.furtherBroker(scratch.resolve("2"), 2);
                var third = first.furtherBroker(scratch.resolve("3"), 3);
                var admin = first.admin()) {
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
            assertThat(config.get(UNCLEAN).value()).isEqualTo("false");
            assertThat(config.get(UNCLEAN).source()).isEqualTo(ConfigSource.DYNAMIC_TOPIC_CONFIG);
            assertRefused(first, admin, "a.decisions", UNCLEAN, "true");
            assertRefused(first, admin, "b.cases", "min.insync.replicas", "1");
            assertRefused(first, admin, "c.bookmark", "cleanup.policy", "compact,delete");
            assertRefused(first, admin, "d.alerts", "cleanup.policy", "compact");
            var results = new ConfigResource(ConfigResource.Type.TOPIC, "new.decisions");
            assertThat(admin.describeConfigs(List.of(results))
                            .values()
                            .get(results)
                            .get()
                            .get("cleanup.policy")
                            .value())
                    .isEqualTo("delete");

            admin.createTopics(List.of(
                            new NewTopic("old.alerts", 1, (short) 1).configs(Map.of("cleanup.policy", "delete"))))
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
                var admin = first.admin()) {
            awaitLiveBrokers(admin, 1);

            assertThatThrownBy(() -> first.target("early").open())
                    .isInstanceOf(Setback.class)
                    .hasMessageContaining("waiting for 3 brokers");
            assertThat(admin.listTopics().names().get()).isEmpty();
        }
    }

    private static void assertRefused(KafkaStore kafka, Admin admin, String topic, String setting, String value)
            throws Exception {
        var configs = new HashMap<>(Map.of("min.insync.replicas", "2", UNCLEAN, "false", "cleanup.policy", "delete"));
        configs.put(setting, value);
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3).configs(configs)))
                .all()
                .get();
        assertThatThrownBy(() -> ExportIT.open(kafka.target(topic.substring(0, topic.indexOf('.'))))
                        .close())
                .isInstanceOf(Failure.class)
                .hasMessageContaining(topic + " has " + setting + "=" + value);
    }

    private static void awaitLiveBrokers(Admin admin, int count) throws Exception {
        while (admin.describeCluster().nodes().get().size() != count) {
            Thread.sleep(200);
        }
    }
}
