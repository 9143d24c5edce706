package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import ringwatch.tools.cli.FreePorts;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One Kafka broker in a process of its own, on loopback. Topics have three partitions. */
final class KafkaStore implements Store {
    final String address = "127.0.0.1:" + FreePorts.oneForGood();

    private final String controller;
    private final Path folder;
    private final Thread atExit = new Thread(this::kill);
    private volatile Process broker;

    /** The broker's process: formats the folder the first time, and serves. */
    static final class Broker {
        public static void main(String[] args) {
            if (!Files.exists(Path.of("data"))) {
                var format = new String[] {"format", "--cluster-id=" + new Uuid(1, 1), "--config", args[0]};
                assertThat(kafka.tools.StorageTool.execute(format, System.out)).isZero();
            }
            kafka.Kafka.main(args);
        }
    }

    /** A broker that is the controller too. Later settings replace earlier ones. */
    KafkaStore(Path folder, String... settings) throws IOException {
        this(folder, "127.0.0.1:" + FreePorts.oneForGood(), List.of(settings));
    }

    private KafkaStore(Path folder, String controller, List<String> settings) throws IOException {
        this.controller = controller;
        this.folder = Files.createDirectories(folder);
        Files.writeString(folder.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s
                log.dirs=data
                num.partitions=3
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                broker.heartbeat.interval.ms=500
                broker.session.timeout.ms=3000
                log.cleaner.dedupe.buffer.size=4194304
                """.concat(String.join("\n", settings))
                .formatted(address, controller));
        Runtime.getRuntime().addShutdownHook(atExit);
        start();
    }

    KafkaStore furtherBroker(Path itsFolder, int id) throws IOException {
        return new KafkaStore(
                itsFolder, controller, List.of("process.roles=broker", "node.id=" + id, "listeners=PLAINTEXT://%1$s"));
    }

    @Override
    public List<String> arguments(String place) {
        return List.of("kafka", "--brokers", address, "--prefix", place);
    }

    @Override
    public Target target(String place) {
        return new KafkaTarget(address, new Properties(), place, Optional.empty());
    }

    @Override
    public List<JsonNode> read(String place, Feed feed) {
        var items = new ArrayList<JsonNode>();
        for (var record : records(place + "." + feed.label())) {
            items.add(JsonMapper.shared().readTree(record.value()));
            assertThat(record.key())
                    .isEqualTo(items.getLast()
                            .required(Map.of(Feed.OUTCOMES, "transfer", Feed.CHANGES, "kind")
                                    .getOrDefault(feed, "id"))
                            .asString());
        }
        return items;
    }

    String lastValue(String topic, String key) {
        return records(topic).reversed().stream()
                .filter(record -> key.equals(record.key()))
                .findFirst()
                .orElseThrow()
                .value();
    }

    List<ConsumerRecord<String, String>> records(String topic) {
        var settings = Map.<String, Object>of(
                "bootstrap.servers", address, "isolation.level", "read_committed", "fetch.max.wait.ms", 20);
        var records = new ArrayList<ConsumerRecord<String, String>>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            var partitions = consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            var ends = consumer.endOffsets(partitions);
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            while (partitions.stream().anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
                consumer.poll(Duration.ofMillis(50)).forEach(records::add);
            }
        }
        return records;
    }

    @Override
    public void occupy(String place) throws Exception {
        put(place + ".decisions", null, "theirs");
    }

    void put(String topic, String key, String value) throws Exception {
        var settings = Map.<String, Object>of("bootstrap.servers", address);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(topic, key, value)).get();
        }
    }

    Admin admin() {
        return Admin.create(Map.of("bootstrap.servers", address, "default.api.timeout.ms", 240_000));
    }

    @Override
    public void kill() {
        broker.destroyForcibly().onExit().join();
    }

    /** Does not wait: Kafka's clients do. */
    @Override
    public void start() throws IOException {
        broker = new ProcessBuilder(
                        "setsid",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Broker.class.getName(),
                        "server.properties")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(atExit);
        kill();
    }

    @Override
    public String toString() {
        return "Kafka";
    }
}
