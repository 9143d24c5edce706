package ringwatch.tools.export;

import java.nio.file.FileSystemException;
import java.security.KeyStoreException;
import java.security.UnrecoverableKeyException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import ringwatch.tools.command.Failure;

/** The topics under one prefix in a Kafka cluster: how to reach them, and which of its errors pass. */
final class KafkaTarget implements Target {
    static final Duration PATIENCE = Duration.ofSeconds(30);
    static final List<Feed> FEEDS = List.of(Feed.DECISIONS, Feed.ALERTS, Feed.CASES);

    private static final Pattern PREFIX = Pattern.compile("[A-Za-z0-9._-]{1,200}");

    /** Lasting errors that have no type of their own. The first is an OAuth provider's refusal. */
    private static final Pattern LASTING = Pattern.compile(
            "will not attempt further retries|Malformed JWT|transaction timeout is larger|Failed to load (PEM )?SSL keystore|No LoginModule found");

    private final List<Feed> feeds;
    private final String prefix;
    private final Optional<Integer> copies;
    private final Map<String, Object> settings;
    private final Map<String, List<Extent>> counted = new HashMap<>();

    KafkaTarget(String brokers, Properties properties, String prefix, Optional<Integer> copies, Feed... further) {
        feeds = Stream.concat(FEEDS.stream(), Stream.of(further)).distinct().toList();
        settings = settingsOf(brokers, properties, prefix, "exporter");
        if (copies.filter(number -> number < 1 || number > Short.MAX_VALUE).isPresent()) {
            throw new Failure("--copies: expected a number from 1 to that of the brokers");
        }
        this.prefix = prefix;
        this.copies = copies;
    }

    /** The user's properties replace the tuning, but not the settings on which exactly-once rests. */
    static Map<String, Object> settingsOf(String brokers, Properties properties, String prefix, String writer) {
        if (!PREFIX.matcher(prefix).matches()) {
            throw new Failure("--prefix: expected up to 200 letters, digits, dots, _ and -");
        }
        var settings = new HashMap<String, Object>();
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
                prefix + "." + writer,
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
        return settings;
    }

    @Override
    public List<Feed> feeds() {
        return feeds;
    }

    @Override
    public Session open() {
        try {
            return sessionOn(new KafkaTopics(Admin.create(settings), copies));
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

    List<String> topics() {
        return wanted().stream().map(KafkaTopics.Topic::name).toList();
    }

    KafkaConsumer<String, String> consumer() {
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    /** A count outlives its session. Otherwise two exporters that take over from each other might never finish one. */
    List<Extent> countedOnce(String bookmark, Supplier<List<Extent>> count) {
        return counted.computeIfAbsent(bookmark, _ -> count.get());
    }

    private KafkaSession sessionOn(KafkaTopics topics) {
        try {
            topics.requireSafe(wanted());
            topics.createMissing(List.of(KafkaTopics.Topic.ofBookmarks(bookmarkTopic())));
            return KafkaSession.over(
                    new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()), topics, this);
        } catch (RuntimeException e) {
            topics.close();
            throw e;
        }
    }

    private List<KafkaTopics.Topic> wanted() {
        return Stream.concat(
                        Stream.of(KafkaTopics.Topic.ofBookmarks(bookmarkTopic())),
                        feeds.stream().map(this::topic).map(KafkaTopics.Topic::ofResults))
                .toList();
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
            case InvalidConfigurationException _,
                    RecordTooLargeException _,
                    IllegalArgumentException _,
                    PolicyViolationException _ -> true;
            // A class, a file or a key store that the settings name is missing or unfit.
            case ClassNotFoundException _,
                    LinkageError _,
                    FileSystemException _,
                    KeyStoreException _,
                    UnrecoverableKeyException _ -> true;
            default -> LASTING.matcher(String.valueOf(cause.getMessage())).find();
        };
    }
}
