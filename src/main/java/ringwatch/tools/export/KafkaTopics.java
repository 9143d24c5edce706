package ringwatch.tools.export;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;
import ringwatch.tools.command.Failure;

/**
 * Sees to it that the topics exist and outlive a disk. With Kafka's own default of one copy, a lost disk could take results
 * and leave their bookmark. So the copies never depend on which brokers happen to be up.
 */
final class KafkaTopics implements AutoCloseable {
    private static final int COPIES = 3;
    private static final String IN_SYNC = TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
    private static final String UNCLEAN = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
    private static final String CLEANUP = TopicConfig.CLEANUP_POLICY_CONFIG;

    /** A broker hears of a new topic a moment after it is made. So one counts as missing only after this many looks. */
    private static final int LOOKS = 50;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    /** A cluster that is meant to be smaller must lower the first of these, or it could run no transaction. */
    private static final List<String> BROKERS_OWN_COPIES =
            List.of("transaction.state.log.replication.factor", "default.replication.factor");

    /** Without partitions it gets the brokers' default. */
    record Topic(String name, Optional<Integer> partitions, Map<String, String> configs) {
        /** Keys repeat, so compaction would drop results that no reader has seen. */
        static Topic ofResults(String name) {
            return new Topic(name, Optional.empty(), Map.of(CLEANUP, "delete"));
        }

        /** Only closed segments are compacted, and each start reads the whole topic. */
        static Topic ofBookmarks(String name) {
            return new Topic(
                    name, Optional.of(1), Map.of(CLEANUP, "compact", "segment.bytes", Integer.toString(4 << 20)));
        }
    }

    private final Admin admin;
    private final Optional<Integer> chosenCopies;

    KafkaTopics(Admin admin, Optional<Integer> chosenCopies) {
        this.admin = admin;
        this.chosenCopies = chosenCopies;
    }

    /** Refuses those of the topics that exist, and could lose what they have acknowledged. */
    void requireSafe(List<Topic> topics) {
        var present = describe(topics.stream().map(Topic::name).toList());
        for (var topic : topics) {
            var found = present.get(topic.name);
            if (found != null) {
                requireSafe(topic, found);
            }
        }
    }

    /** Topics made beforehand need no right to create any. */
    void createMissing(List<Topic> topics) {
        var names = topics.stream().map(Topic::name).toList();
        var present = describe(names);
        var missing = topics.stream()
                .filter(topic -> !present.containsKey(topic.name))
                .toList();
        if (!missing.isEmpty()) {
            create(missing, copies());
            if (describePatiently(names).size() < names.size()) {
                throw new Setback("Kafka: waiting for the brokers to learn of the new topics");
            }
        }
    }

    /** By their names, without the topics that do not exist. */
    Map<String, Extent> extents(List<String> names) {
        var present = describePatiently(names).values();
        var ends = admin.listOffsets(present.stream()
                .flatMap(KafkaTopics::partitionsOf)
                .collect(toMap(partition -> partition, _ -> OffsetSpec.latest())));
        return present.stream()
                .map(topic -> new Extent(
                        topic.name(),
                        topic.topicId().toString(),
                        partitionsOf(topic)
                                .map(partition ->
                                        await(ends.partitionResult(partition)).offset())
                                .toList()))
                .collect(toMap(Extent::topic, extent -> extent));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private static Stream<TopicPartition> partitionsOf(TopicDescription topic) {
        return IntStream.range(0, topic.partitions().size())
                .mapToObj(number -> new TopicPartition(topic.name(), number));
    }

    private Map<String, TopicDescription> describePatiently(List<String> names) {
        var present = describe(names);
        for (int look = 1; look < LOOKS && present.size() < names.size(); look++) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            present = describe(names);
        }
        return present;
    }

    private Map<String, TopicDescription> describe(List<String> names) {
        var present = new HashMap<String, TopicDescription>();
        admin.describeTopics(names).topicNameValues().forEach((name, description) -> {
            try {
                present.put(name, await(description));
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw e;
                }
            }
        });
        return present;
    }

    static NewTopic newTopic(Topic topic, int copies) {
        var configs = new HashMap<>(topic.configs);
        configs.put(UNCLEAN, "false");
        if (copies >= COPIES) {
            configs.put(IN_SYNC, Integer.toString(COPIES - 1));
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

    private void requireSafe(Topic topic, TopicDescription found) {
        int fewest = found.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElseThrow();
        boolean mustOutliveADisk = copies() > 1;
        if (mustOutliveADisk && fewest == 1) {
            throw new Failure(
                    "Kafka: " + topic.name() + " has one copy, so a lost disk would lose results for good. Add"
                            + " copies with kafka-reassign-partitions, or give --copies 1 to take that risk");
        }
        var config = configOf(topic.name);
        if (mustOutliveADisk) {
            require(topic, config.get(UNCLEAN), "false"::equals, "false");
        }
        if (mustOutliveADisk && fewest >= COPIES) {
            require(topic, config.get(IN_SYNC), value -> Integer.parseInt(value) > 1, "2");
        }
        var cleanup = Objects.requireNonNull(topic.configs.get(CLEANUP));
        require(
                topic,
                config.get(CLEANUP),
                value -> value.equals(cleanup) || (value.isEmpty() && cleanup.equals("delete")),
                cleanup);
    }

    private Config configOf(String topic) {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try {
            return Objects.requireNonNull(
                    await(admin.describeConfigs(List.of(resource)).all()).get(resource));
        } catch (CompletionException e) {
            throw e.getCause() instanceof AuthorizationException
                    ? new Failure("Kafka: cannot tell whether " + topic
                            + " is safe. Grant the exporter DescribeConfigs on it")
                    : e;
        }
    }

    /** A service that shows no such setting does not let users choose it. */
    private static void require(Topic topic, @Nullable ConfigEntry setting, Predicate<String> isSafe, String safe) {
        if (setting != null && !isSafe.test(setting.value())) {
            throw new Failure("Kafka: " + topic.name + " has " + setting.name() + "=" + setting.value()
                    + ", so it can lose records that it has acknowledged. Set that to " + safe + " with kafka-configs");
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

    static <T> T await(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }
}
