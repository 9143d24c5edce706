package ringwatch.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One Kafka broker in a process of its own, on loopback. Topics have three partitions. */
final class KafkaStore implements Store {
    private final String address = "127.0.0.1:" + Ports.free();
    private final Path folder;
    private final Thread atExit = new Thread(this::kill);
    private volatile Process broker;

    /** The broker's process: formats the folder the first time, and serves. */
    static final class Broker {
        public static void main(String[] args) {
            if (!Files.exists(Path.of("data"))) {
                var format = new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config", args[0]};
                assertThat(kafka.tools.StorageTool.execute(format, System.out)).isZero();
            }
            kafka.Kafka.main(args);
        }
    }

    KafkaStore(Path folder) throws IOException {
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
                """.formatted(address, "127.0.0.1:" + Ports.free()));
        Runtime.getRuntime().addShutdownHook(atExit);
        start();
    }

    @Override
    public List<String> arguments(String place) {
        return List.of("kafka", "--brokers", address, "--prefix", place);
    }

    @Override
    public Target target(String place) {
        return new KafkaTarget(address, new Properties(), place);
    }

    @Override
    public List<JsonNode> read(String place, Feed feed) {
        var settings = Map.<String, Object>of(
                "bootstrap.servers", address, "isolation.level", "read_committed", "fetch.max.wait.ms", 20);
        var items = new ArrayList<JsonNode>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            var partitions = consumer.partitionsFor(place + "." + feed.label()).stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            var ends = consumer.endOffsets(partitions);
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            while (partitions.stream().anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
                for (var record : consumer.poll(Duration.ofMillis(50))) {
                    items.add(JsonMapper.shared().readTree(record.value()));
                    assertThat(record.key())
                            .isEqualTo(items.getLast().required("id").asString());
                }
            }
        }
        return items;
    }

    @Override
    public void occupy(String place) throws Exception {
        var settings = Map.<String, Object>of("bootstrap.servers", address);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(place + ".decisions", "theirs")).get();
        }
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
