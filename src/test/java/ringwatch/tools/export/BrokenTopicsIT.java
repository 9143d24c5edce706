package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;

/** Each way in which south's topics can break, on real brokers. North's replies must go on, with no new start of the bridge. */
@Timeout(400)
class BrokenTopicsIT {
    @TempDir
    static Path scratch;

    private static KafkaStore kafka;
    private static Admin admin;
    private static LocalCluster cluster;

    private final List<LocalCluster.Running> bridges = new ArrayList<>();
    private final List<KafkaStore> brokers = new ArrayList<>();
    private String prefix;

    @BeforeAll
    static void start() throws Exception {
        kafka = new KafkaStore(
                scratch.resolve("kafka"),
                "auto.create.topics.enable=false",
                "offsets.topic.replication.factor=1",
                "offsets.topic.num.partitions=1",
                "group.initial.rebalance.delay.ms=0");
        cluster = LocalCluster.up(scratch, 5);
        admin = kafka.admin();
        for (var bank : List.of("north", "south")) {
            cluster.run("token create", "--role", "bank", "--name", bank).succeeded();
        }
        // Kafka's own topics are made on first use, and must not land on a broker that a story kills.
        admin.listConsumerGroupOffsets("any").all().get();
        admin.fenceProducers(List.of("any")).all().get();
    }

    @BeforeEach
    void createNorthsTopics(TestInfo test) throws Exception {
        prefix = "t" + Integer.toHexString(test.getDisplayName().hashCode());
        create("transfers.north", 1);
        create("replies.north", 1);
    }

    @AfterEach
    void northIsStillAnswered() throws Exception {
        try {
            send("north", "last");
            assertThat(awaitReplies("north", "last")).doesNotHaveDuplicates();
            assertThat(said()).doesNotContain("trying again");
        } finally {
            bridges.forEach(
                    bridge -> bridge.process().destroyForcibly().onExit().join());
            brokers.forEach(KafkaStore::close);
        }
    }

    @AfterAll
    static void stop() {
        admin.close();
        kafka.close();
        cluster.close();
    }

    @Test
    void aTopicThatIsMadeAnewWhileItsRecordsWaitIsAnsweredFromItsStart() throws Exception {
        create("transfers.west", 1);
        create("replies.west", 1);
        send("west", Map.of(), "x".repeat(2000), ids("trial", 1500));
        startBridge();
        awaitWords("The transfers of west wait");

        admin.deleteTopics(List.of(prefix + ".transfers.west")).all().get();
        create("transfers.west", 1);
        send("west", ids("real", 2000));
        cluster.run("token create", "--role", "bank", "--name", "west").succeeded();

        assertThat(awaitReplies("west", "real1999"))
                .filteredOn(key -> key.startsWith("real"))
                .containsExactly(ids("real", 2000));
    }

    @Test
    void aDamagedRecordIsReportedAndTheNextIsAnswered() throws Exception {
        createSouthsTopics();
        Stream.of("before", "MARKED", "after").forEach(id -> send("south", id));
        var segment = scratch.resolve("kafka/data", prefix + ".transfers.south-0", "0".repeat(20) + ".log");
        try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.seek(Files.readString(segment, ISO_8859_1).lastIndexOf("MARKED"));
            file.write('L');
        }

        startBridge();

        assertThat(awaitReplies("south", "after")).containsExactly("before", "after");
        assertThat(said()).contains("Offset 1 of " + prefix + ".transfers.south-0 is damaged");
    }

    @Test
    void recordsThatWereDeletedBeforeABanksFirstReplyAreReported() throws Exception {
        createSouthsTopics();
        send("south", ids("lost", 21));
        admin.deleteRecords(Map.of(souths(), RecordsToDelete.beforeOffset(20)))
                .all()
                .get();

        startBridge();

        assertThat(awaitReplies("south", "lost20")).hasSize(1);
        assertThat(said()).contains("offsets 0 to 19 of " + souths());
    }

    @Test
    void recordsWaitForADeletedTopicOfRepliesToReturn() throws Exception {
        createSouthsTopics();
        startBridge();
        send("south", "first");
        awaitReplies("south", "first");

        admin.deleteTopics(List.of(prefix + ".replies.south")).all().get();
        send("south", "second");
        awaitWords("The transfers of south wait");
        send("north", "meanwhile");
        awaitReplies("north", "meanwhile");
        create("replies.south", 1);

        assertThat(awaitReplies("south", "second")).containsExactly("second");
    }

    @Test
    void recordsWaitForTheBrokerOfTheirReplies() throws Exception {
        var broker = furtherBroker(2);
        create("transfers.south", 1);
        create("replies.south", 2);
        startBridge();
        send("south", "first");
        awaitReplies("south", "first");

        broker.kill();
        send("south", "second");
        for (var id : ids("meanwhile", 3)) {
            send("north", id);
            awaitReplies("north", id);
        }
        broker.start();

        assertThat(awaitReplies("south", "second")).containsExactly("first", "second");
    }

    @Test
    void aPartitionThatLosesItsEndIsNotAnsweredAgain() throws Exception {
        var first = furtherBroker(3);
        var stale = furtherBroker(4);
        create("transfers.south", 3, 4);
        create("replies.south", 1);
        startBridge();
        send("south", "kept");
        awaitReplies("south", "kept");
        stale.kill();
        cluster.await("one copy", () -> stateOfSouths().isr().size() == 1);
        send("south", "tail");
        awaitReplies("south", "tail");

        first.kill();
        cluster.await("no leader", () -> stateOfSouths().leader() == null);
        stale.start();
        awaitBroker(4);
        admin.electLeaders(ElectionType.UNCLEAN, Set.of(souths())).all().get();
        send("south", "new");

        assertThat(awaitReplies("south", "new")).containsExactly("kept", "tail", "new");
    }

    @Test
    void recordsThatUnpackToMoreThanTheHeapEachGetTheirRefusal() throws Exception {
        createSouthsTopics();
        send("south", Map.of("compression.type", "zstd"), " ".repeat(900_000), ids("large", 400));

        startBridge();

        assertThat(awaitReplies("south", "large399")).hasSize(400);
    }

    @Test
    void twoBridgesShareTopicsOfOnePartition() throws Exception {
        createSouthsTopics();
        startBridge();
        startBridge();

        cluster.await(
                "a partition for each",
                () -> bridges.stream()
                        .allMatch(bridge -> said(bridge).matches("(?s).*Answering 1 partitions[^\n]*\n")));
        send("south", "shared");

        assertThat(awaitReplies("south", "shared")).hasSize(1);
    }

    private void createSouthsTopics() throws Exception {
        create("transfers.south", 1);
        create("replies.south", 1);
    }

    private void create(String name, Integer... onBrokers) throws Exception {
        admin.createTopics(List.of(new NewTopic(prefix + "." + name, Map.of(0, List.of(onBrokers)))))
                .all()
                .get();
    }

    private TopicPartition souths() {
        return new TopicPartition(prefix + ".transfers.south", 0);
    }

    private TopicPartitionInfo stateOfSouths() {
        var topic = souths().topic();
        return KafkaTopics.await(admin.describeTopics(List.of(topic)).allTopicNames())
                .get(topic)
                .partitions()
                .getFirst();
    }

    private KafkaStore furtherBroker(int id) throws Exception {
        brokers.add(kafka.furtherBroker(scratch.resolve("broker" + id), id));
        awaitBroker(id);
        return brokers.getLast();
    }

    private static void awaitBroker(int id) throws Exception {
        cluster.await(
                "broker " + id,
                () -> KafkaTopics.await(admin.describeCluster().nodes()).stream()
                        .anyMatch(node -> node.id() == id));
    }

    private void startBridge() throws Exception {
        var line = LocalCluster.java("-Xmx192m");
        line.addAll(List.of("bridge", "kafka", "--brokers", kafka.address, "--prefix", prefix));
        line.addAll(List.of("--dir", cluster.folder().dir().toString()));
        bridges.add(cluster.spawn(line));
    }

    private static String[] ids(String start, int count) {
        return IntStream.range(0, count).mapToObj(i -> start + i).toArray(String[]::new);
    }

    private void send(String bank, String... ids) {
        send(bank, Map.of(), "", ids);
    }

    private void send(String bank, Map<String, Object> settings, String padding, String... ids) {
        var all = new HashMap<>(settings);
        all.put("bootstrap.servers", kafka.address);
        try (var producer = new KafkaProducer<>(all, new StringSerializer(), new StringSerializer())) {
            for (var id : ids) {
                var transfer =
                        "{\"id\":\"%s\",\"payer\":\"A%1$s\",\"payee\":\"B%1$s\",\"amount\":1,\"metadata\":\"%s\"}"
                                .formatted(prefix + id, padding);
                var _ = producer.send(new ProducerRecord<>(prefix + ".transfers." + bank, id, transfer));
            }
        }
    }

    /** Gives the keys of all the bank's replies, once this one has come. */
    private List<String> awaitReplies(String bank, String key) throws Exception {
        cluster.await("the reply to " + key, () -> replies(bank).contains(key));
        return replies(bank);
    }

    private List<String> replies(String bank) {
        return kafka.records(prefix + ".replies." + bank).stream()
                .map(ConsumerRecord::key)
                .toList();
    }

    private void awaitWords(String words) throws Exception {
        cluster.await(words, () -> said().contains(words));
    }

    private String said() {
        return said(bridges.getFirst());
    }

    private static String said(LocalCluster.Running bridge) {
        try {
            return Files.readString(bridge.err(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
