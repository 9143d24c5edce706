package ringwatch.tools.export;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import ringwatch.tools.command.Failure;

/**
 * Sees to it that the topics exist and outlive a disk. With Kafka's own default of one copy, a lost disk could take results
 * and leave their bookmark. So the copies never depend on which brokers happen to be up.
 */
final class KafkaTopics {
    private static final int COPIES = 3;

    /** A cluster that is meant to be smaller must lower the first of these, or it could run no transaction. */
    private static final List<String> BROKERS_OWN_COPIES =
            List.of("transaction.state.log.replication.factor", "default.replication.factor");

    /** Without partitions it gets the brokers' default. */
    record Topic(String name, Optional<Integer> partitions, Map<String, String> configs) {}

    private final Admin admin;
    private final Optional<Integer> chosenCopies;

    KafkaTopics(Admin admin, Optional<Integer> chosenCopies) {
        this.admin = admin;
        this.chosenCopies = chosenCopies;
    }

    /** Topics made beforehand need no right to create any. */
    void ensure(List<Topic> topics) {
        var known = await(admin.listTopics().names());
        var present = topics.stream().map(Topic::name).filter(known::contains).toList();
        await(admin.describeTopics(present).allTopicNames()).values().forEach(this::refuseSingleCopy);
        var missing =
                topics.stream().filter(topic -> !known.contains(topic.name())).toList();
        if (!missing.isEmpty()) {
            create(missing, copies());
        }
    }

    static NewTopic newTopic(Topic topic, int copies) {
        var configs = new HashMap<>(topic.configs);
        if (copies >= COPIES) {
            configs.put("min.insync.replicas", Integer.toString(COPIES - 1));
        }
        return new NewTopic(topic.name, topic.partitions, Optional.of((short) copies)).configs(configs);
    }

    private void create(List<Topic> topics, int copies) {
        try {
            await(admin.createTopics(topics.stream()
                            .map(topic -> newTopic(topic, copies))
                            .toList())
                    .all());
        } catch (CompletionException e) {
            if (e.getCause() instanceof InvalidReplicationFactorException) {
                throw new Setback("Kafka: waiting for " + copies + " brokers, so that the topics get " + copies
                        + " copies. If there will be no more brokers, give --copies");
            }
            throw e;
        }
    }

    private void refuseSingleCopy(TopicDescription topic) {
        if (topic.partitions().stream()
                        .anyMatch(partition -> partition.replicas().size() == 1)
                && copies() > 1) {
            throw new Failure(
                    "Kafka: " + topic.name() + " has one copy, so a lost disk would lose results for good. Add"
                            + " copies with kafka-reassign-partitions, or give --copies 1 to take that risk");
        }
    }

    /** Fewer than three only for a cluster that is known to be smaller, counting brokers that are down or yet to start. */
    private int copies() {
        return chosenCopies.orElseGet(() -> {
            try {
                var brokers = await(admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                        .nodes());
                return brokers.size() >= COPIES
                        ? COPIES
                        : Math.clamp(brokersOwnCopies(brokers), brokers.size(), COPIES);
            } catch (CompletionException e) {
                if (e.getCause() instanceof UnsupportedVersionException
                        || e.getCause() instanceof AuthorizationException) {
                    return COPIES;
                }
                throw e;
            }
        });
    }

    private int brokersOwnCopies(Collection<Node> brokers) {
        var live = brokers.stream()
                .filter(broker -> !broker.isFenced())
                .map(broker -> new ConfigResource(ConfigResource.Type.BROKER, broker.idString()))
                .toList();
        return await(admin.describeConfigs(live).all()).values().stream()
                .flatMap(config -> BROKERS_OWN_COPIES.stream().flatMap(name -> Stream.ofNullable(config.get(name))))
                .mapToInt(entry -> Integer.parseInt(entry.value()))
                .max()
                .orElse(COPIES);
    }

    private static <T> T await(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }
}
