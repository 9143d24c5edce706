package ringwatch.export;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import ringwatch.command.Failure;

/** The topics under one prefix in a Kafka cluster: how to reach them, and which of its errors pass. */
final class KafkaTarget implements Target {
    static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final short COPIES = 3;
    private static final Pattern PREFIX = Pattern.compile("[A-Za-z0-9._-]{1,200}");

    /** Only closed segments are compacted, and each start reads the whole topic. */
    private static final Map<String, String> BOOKMARK_TOPIC =
            Map.of("cleanup.policy", "compact", "segment.bytes", Integer.toString(4 << 20));

    private final String prefix;
    private final Map<String, Object> settings = new HashMap<>();

    /** The user's properties replace the tuning, but not the settings on which exactly-once rests. */
    KafkaTarget(String brokers, Properties properties, String prefix) {
        if (!PREFIX.matcher(prefix).matches()) {
            throw new Failure("--prefix: expected up to 200 letters, digits, dots, _ and -");
        }
        this.prefix = prefix;
        settings.putAll(Map.of(
                "batch.size",
                256 << 10,
                "compression.type",
                "lz4",
                "max.block.ms",
                PATIENCE.toMillis(),
                "default.api.timeout.ms",
                (int) PATIENCE.toMillis(),
                "enable.metrics.push",
                false));
        properties.stringPropertyNames().forEach(name -> settings.put(name, properties.getProperty(name)));
        settings.putAll(Map.of(
                "bootstrap.servers",
                brokers,
                "transactional.id",
                prefix + ".exporter",
                "acks",
                "all",
                "enable.idempotence",
                true,
                "isolation.level",
                "read_committed",
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false));
    }

    @Override
    public Session open() {
        try {
            createMissingTopics();
            return KafkaSession.over(
                    new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()), this);
        } catch (KafkaException | CompletionException | IllegalStateException e) {
            throw explain(e);
        }
    }

    String topic(Feed feed) {
        return prefix + "." + feed.label();
    }

    String bookmarkTopic() {
        return prefix + ".bookmark";
    }

    KafkaConsumer<String, String> consumer() {
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    /** With the brokers' default partitions. Topics made beforehand need no right to create any. */
    private void createMissingTopics() {
        try (var admin = Admin.create(settings)) {
            int brokers = await(admin.describeCluster().nodes()).size();
            var topics = new ArrayList<>(List.of(newTopic(bookmarkTopic(), Optional.of(1), BOOKMARK_TOPIC, brokers)));
            for (var feed : Feed.values()) {
                topics.add(newTopic(topic(feed), Optional.empty(), Map.of(), brokers));
            }
            var present = await(admin.listTopics().names());
            topics.removeIf(topic -> present.contains(topic.name()));
            await(admin.createTopics(topics).all());
        }
    }

    /** Kafka's own default is one copy. A lost disk could then take results and leave their bookmark. */
    static NewTopic newTopic(String name, Optional<Integer> partitions, Map<String, String> configs, int brokers) {
        if (brokers < COPIES) {
            return new NewTopic(name, partitions, Optional.empty()).configs(configs);
        }
        var durable = new HashMap<>(configs);
        durable.put("min.insync.replicas", Integer.toString(COPIES - 1));
        return new NewTopic(name, partitions, Optional.of(COPIES)).configs(durable);
    }

    private static <T> T await(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }

    static RuntimeException explain(RuntimeException e) {
        var causes = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                .toList();
        var root = causes.getLast();
        if (Stream.of(root.getStackTrace())
                .anyMatch(frame -> frame.getClassName().endsWith(".JaasConfig"))) {
            // The parser's own message quotes the text, which holds the password.
            return new Failure("Kafka: sasl.jaas.config is malformed");
        }
        if (root instanceof ProducerFencedException || root instanceof InvalidProducerEpochException) {
            return Setback.byRival("Another exporter has taken over these topics, or a transaction ran out of time");
        }
        var message = "Kafka: " + Objects.requireNonNullElse(root.getMessage(), root.toString());
        return causes.stream().anyMatch(KafkaTarget::isLasting) ? new Failure(message) : new Setback(message);
    }

    /** Refused credentials and missing rights are among the invalid configurations. A name may fail to resolve for a while. */
    private static boolean isLasting(Throwable cause) {
        return switch (cause) {
            case ConfigException e -> !String.valueOf(e.getMessage()).contains("resolvable");
            case InvalidConfigurationException _, RecordTooLargeException _, IllegalArgumentException _ -> true;
            default -> false;
        };
    }
}
