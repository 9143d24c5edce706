package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real bridges between a real broker and real nodes. Each test has topics under a prefix of its own. */
@Timeout(400)
class KafkaBridgeIT {
    @TempDir
    static Path scratch;

    private static KafkaStore kafka;
    private static Admin admin;
    private static KafkaProducer<String, String> producer;
    private static LocalCluster cluster;
    private static Path token;

    private final List<LocalCluster.Running> bridges = new ArrayList<>();

    @BeforeAll
    static void start() throws Exception {
        kafka = new KafkaStore(
                scratch.resolve("kafka"),
                "offsets.topic.replication.factor=1",
                "offsets.topic.num.partitions=1",
                "group.initial.rebalance.delay.ms=0",
                "transaction.abort.timed.out.transaction.cleanup.interval.ms=1000");
        cluster = LocalCluster.up(scratch, 5);
        admin = kafka.admin();
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address), new StringSerializer(), new StringSerializer());
        token = tokenOf("switch", "bridge");
        tokenOf("bank", "north");
        tokenOf("bank", "south");
    }

    @AfterEach
    void stopBridges() {
        bridges.forEach(bridge -> bridge.process().destroyForcibly().onExit().join());
    }

    @AfterAll
    static void stop() {
        producer.close();
        admin.close();
        kafka.close();
        cluster.close();
    }

    @Test
    void everyRecordGetsItsReplyInOrderAndNoBadOneStopsAnother() throws Exception {
        createTopics("bad", "north", "south");
        var values = Arrays.asList(
                null,
                " ",
                "\uFEFF",
                "not json",
                "<Document/>",
                "{\"id\":\"a\nb\",\"payer\":\"A\",\"payee\":\"B\",\"amount\":1}",
                transfer("two") + "\n" + transfer("lines"),
                transfer("odd").replace("}", ",\"status\":200}"),
                "{" + " ".repeat(500_000) + "}",
                transfer("pretty").replace(",", ",\r\n  "),
                "\uFEFF" + transfer("pretty"),
                transfer("pretty").replace(":1}", ":2}"));
        values.forEach(value -> send(new ProducerRecord<>("bad.transfers.north", 0, "key", value)));
        var ofSouth = new ProducerRecord<>(
                "bad.transfers.south", "its key", transfer("pretty").replace(":1}", ":2}"));
        ofSouth.headers().add("trace", "7".getBytes(UTF_8));
        send(ofSouth);

        startBridge("bad", token);

        var replies = awaitReplies("bad", "north", values.size());
        assertThat(replies)
                .extracting(reply -> json(reply).get("status").asInt())
                .containsExactly(400, 400, 400, 400, 400, 400, 400, 400, 413, 200, 200, 409);
        assertThat(replies.get(9).value()).isEqualTo(replies.get(10).value()).contains("\"id\":\"pretty\"", "approve");
        var other = awaitReplies("bad", "south", 1).getFirst();
        assertThat(List.of(
                        other.key(),
                        header(other, "trace"),
                        json(other).get("decision").asString()))
                .containsExactly("its key", "7", "approve");
    }

    @Test
    void killsInMidTransactionAndAFrozenRivalLeaveOneReplyAndOneRowForEachRecord() throws Exception {
        createTopics("kill", "north");
        var goesOn = new AtomicBoolean(true);
        var sending = CompletableFuture.supplyAsync(() -> keepSending(goesOn), Thread::startVirtualThread);
        for (int kills = 0; kills < 2; kills++) {
            freezeInMidTransaction(startBridge("kill", token));
            bridges.getLast().process().destroyForcibly().onExit().join();
        }
        var rival = startBridge("kill", token);
        freezeInMidTransaction(rival);
        int before = kafka.records("kill.replies.north").size();
        startBridge("kill", token);
        awaitReplies("kill", "north", before + 500);
        signal("CONT", rival);
        cluster.await(
                "both bridges at work", () -> said(rival).matches("(?s).*trying again.*Answering [12] partitions.*"));
        goesOn.set(false);
        int sent = sending.join();

        var replies = awaitReplies("kill", "north", sent);

        assertThat(replies)
                .hasSize(sent)
                .extracting(reply -> header(reply, TransferRecord.SOURCE_HEADER))
                .doesNotHaveDuplicates();
        var positions = cluster.feed("decisions").stream()
                .collect(Collectors.toMap(row -> row.get("id").asString(), row -> row.get("position")));
        assertThat(replies)
                .allSatisfy(reply -> assertThat(json(reply).get("position"))
                        .isEqualTo(positions.get("north:" + reply.key()))
                        .isNotNull());
    }

    @Test
    void recordsWaitOutARefusingClusterAndAMissingBankOrTopicStopsOnlyItsOwn() throws Exception {
        createTopics("wait", "north", "west");
        admin.createTopics(List.of(topic("wait.transfers.south"))).all().get();
        List.of("north", "south", "west")
                .forEach(bank -> send(new ProducerRecord<>("wait.transfers." + bank, transfer("w1"))));
        var bridge = startBridge("wait", token);
        awaitReplies("wait", "north", 1);
        cluster.await(
                "its complaints",
                () -> said(bridge).contains("there is no topic wait.replies.south")
                        && said(bridge).contains("has ever had a token"));
        assertThat(cluster.feed("decisions").toString()).doesNotContain("south:w1");

        cluster.provoke();
        for (int node = 2; node < 5; node++) {
            cluster.kill(node);
        }
        send(new ProducerRecord<>("wait.transfers.north", transfer("w2")));
        cluster.await("a refusal", () -> said(bridge).contains("The transfers of north wait"));
        assertThat(kafka.records("wait.replies.north")).hasSize(1);
        cluster.run("up").succeeded();
        admin.createTopics(List.of(topic("wait.replies.south"))).all().get();
        tokenOf("bank", "west");

        for (var bank : List.of("north", "south", "west")) {
            assertThat(awaitReplies("wait", bank, bank.equals("north") ? 2 : 1))
                    .allMatch(reply -> json(reply).has("decision"));
        }
        cluster.calm();
    }

    @ParameterizedTest
    @CsvSource({"cleanup.policy,compact", "max.message.bytes,100"})
    void aTopicThatRefusesRepliesHoldsOnlyItsOwnBankUntilItIsMended(String setting, String value) throws Exception {
        var prefix = "no" + value;
        createTopics(prefix, "north");
        admin.createTopics(List.of(
                        topic(prefix + ".transfers.south"),
                        topic(prefix + ".replies.south").configs(Map.of(setting, value))))
                .all()
                .get();
        Consumer<String> sendBoth = id -> List.of("north", "south")
                .forEach(bank ->
                        send(new ProducerRecord<>(prefix + ".transfers." + bank, 0, null, transfer(prefix + id))));
        List.of("1", "2").forEach(sendBoth);

        var bridge = startBridge(prefix, token);
        cluster.await("its complaint", () -> said(bridge).contains(".replies.south refuses a reply"));
        sendBoth.accept("3");
        assertThat(awaitReplies(prefix, "north", 3)).hasSize(3);
        assertThat(kafka.records(prefix + ".replies.south")).isEmpty();

        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, prefix + ".replies.south"),
                        List.of(new AlterConfigOp(new ConfigEntry(setting, null), AlterConfigOp.OpType.DELETE))))
                .all()
                .get();
        assertThat(awaitReplies(prefix, "south", 3))
                .extracting(reply -> header(reply, TransferRecord.SOURCE_HEADER))
                .containsExactlyInAnyOrder("0:0", "0:1", "0:2");
    }

    @Test
    void aTokenThatIsNoSwitchsOrIsUnknownEndsItAndAnswersNothing() throws Exception {
        createTopics("token", "north");
        send(new ProducerRecord<>("token.transfers.north", transfer("t1")));

        var ofBank = startBridge("token", tokenOf("bank", "north")).finish();
        var unknown = startBridge("token", Files.writeString(scratch.resolve("unknown"), "made up"))
                .finish();

        assertThat(List.of(ofBank.status(), unknown.status())).containsOnly(1);
        assertThat(ofBank.err()).contains("role switch, not bank");
        assertThat(unknown.err()).contains("the token is unknown");
        assertThat(kafka.records("token.replies.north")).isEmpty();
    }

    @Test
    void bridgesThatAreGivenOnlyTheFolderShareOneTokenOfTheirOwn() throws Exception {
        createTopics("own", "north");
        send(new ProducerRecord<>("own.transfers.north", transfer("o1")));
        long before = switchTokens();

        for (int i = 0; i < 2; i++) {
            bridges.add(cluster.spawn("bridge kafka", "--brokers", kafka.address, "--prefix", "own"));
        }

        assertThat(json(awaitReplies("own", "north", 1).getFirst())
                        .get("decision")
                        .asString())
                .isEqualTo("approve");
        cluster.await(
                "both bridges",
                () -> bridges.stream().allMatch(each -> said(each).contains("Answering")));
        assertThat(switchTokens()).isEqualTo(before + 1);
    }

    private static long switchTokens() throws Exception {
        return cluster.run("token list")
                .succeeded()
                .out()
                .lines()
                .filter(line -> line.contains(" switch "))
                .count();
    }

    private static int keepSending(AtomicBoolean goesOn) {
        int sent = 0;
        for (; goesOn.get(); sent++) {
            send(new ProducerRecord<>("kill.transfers.north", "k" + sent, transfer("k" + sent)));
            LockSupport.parkNanos(10_000_000);
        }
        return sent;
    }

    /** Looks until it meets a transaction that is open, and that no earlier bridge left. */
    private static void freezeInMidTransaction(LocalCluster.Running bridge) throws Exception {
        var earlier = transactions();
        cluster.await("its partitions", () -> said(bridge).contains("Answering 3 partitions"));
        while (true) {
            signal("STOP", bridge);
            Thread.sleep(100);
            if (!earlier.containsAll(transactions())) {
                return;
            }
            signal("CONT", bridge);
            Thread.sleep(30);
        }
    }

    private static List<String> transactions() throws Exception {
        var open = new ListTransactionsOptions().filterStates(List.of(TransactionState.ONGOING));
        return admin.listTransactions(open).all().get().stream()
                .map(each -> each.transactionalId())
                .toList();
    }

    private static void signal(String name, LocalCluster.Running to) throws Exception {
        assertThat(new ProcessBuilder(
                                "kill", "-" + name, Long.toString(to.process().pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    private LocalCluster.Running startBridge(String prefix, Path tokenFile) throws Exception {
        bridges.add(cluster.spawn(
                "bridge kafka", "--brokers", kafka.address, "--prefix", prefix, "--token-file", tokenFile));
        return bridges.getLast();
    }

    private static String said(LocalCluster.Running bridge) {
        try {
            return Files.readString(bridge.err());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<ConsumerRecord<String, String>> awaitReplies(String prefix, String bank, int count)
            throws Exception {
        var topic = prefix + ".replies." + bank;
        cluster.await(count + " replies in " + topic, () -> kafka.records(topic).size() >= count);
        return kafka.records(topic);
    }

    private static void createTopics(String prefix, String... banks) throws Exception {
        for (var bank : banks) {
            admin.createTopics(List.of(topic(prefix + ".transfers." + bank), topic(prefix + ".replies." + bank)))
                    .all()
                    .get();
        }
    }

    private static NewTopic topic(String name) {
        return new NewTopic(name, Optional.empty(), Optional.empty());
    }

    private static Path tokenOf(String role, String name) throws Exception {
        return Files.writeString(
                scratch.resolve(name + ".token"),
                cluster.run("token create", "--role", role, "--name", name)
                        .succeeded()
                        .out());
    }

    private static void send(ProducerRecord<String, String> record) {
        var _ = producer.send(record);
        producer.flush();
    }

    private static String transfer(String id) {
        return "{\"id\":\"%s\",\"payer\":\"A%1$s\",\"payee\":\"B%1$s\",\"amount\":1}".formatted(id);
    }

    private static JsonNode json(ConsumerRecord<String, String> reply) {
        return JsonMapper.shared().readTree(reply.value());
    }

    private static String header(ConsumerRecord<String, String> reply, String name) {
        return new String(reply.headers().lastHeader(name).value(), UTF_8);
    }
}
