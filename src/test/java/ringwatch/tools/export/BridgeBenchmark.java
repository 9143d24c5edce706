package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.vertx.core.Vertx;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

/**
 * Times harmless transfers of 40 banks, or {@code -Dbanks}, from topic to topic, and then the same load over HTTP, each from when it was due. It starts a
 * broker and a bridge. Arguments: an empty folder, the rate, the seconds, and a running cluster's folder. With no cluster, a stand-in
 * approves everything after 20 ms, which shows what the bridge and Kafka add and cost by themselves.
 */
final class BridgeBenchmark {
    private static final List<String> BANKS = IntStream.range(0, Integer.getInteger("banks", 40))
            .mapToObj(i -> "bank" + i)
            .toList();
    private static final int WARM_UP_SECONDS = 25;
    private static final int STAND_IN_MILLIS = 20;
    private static final String ROW =
            "{\"id\":\"T\",\"position\":1,\"decision\":\"approve\",\"reasons\":[],\"weak_reasons\":[],"
                    + "\"watched_reasons\":[],\"decided_at\":\"2027-01-05T10:00:00.004211Z\",\"rules_version\":0,\"status\":200}\n";

    private final int rate;
    private final long[] tookNanos;
    private final CountDownLatch open;
    private final long startNanos = System.nanoTime();

    private BridgeBenchmark(int rate, int seconds) {
        this.rate = rate;
        tookNanos = new long[rate * (WARM_UP_SECONDS + seconds)];
        open = new CountDownLatch(tookNanos.length);
    }

    public static void main(String[] args) throws Exception {
        var scratch = Path.of(args[0]);
        int rate = Integer.parseInt(args[1]);
        int seconds = Integer.parseInt(args[2]);
        var settings = args.length > 3 ? asSwitchOf(new ClusterFolder(Path.of(args[3]))) : standIn();
        try (var kafka = new KafkaStore(
                        scratch, "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1");
                var admin = kafka.admin()) {
            for (var kind : List.of("transfers", "replies")) {
                admin.createTopics(BANKS.stream()
                                .map(bank -> new NewTopic(topic(kind, bank), 1, (short) 1))
                                .toList())
                        .all()
                        .get();
            }
            var command = new ArrayList<>(
                    List.of("./ringwatch", "bridge", "kafka", "--brokers", kafka.address, "--token-file"));
            command.add(Files.writeString(scratch.resolve("token"), settings.token())
                    .toString());
            settings.nodes().forEach(node -> command.add("--nodes=" + node));
            var bridge = new ProcessBuilder(command).inheritIO().start();
            try {
                Thread.sleep(Duration.ofSeconds(10));
                var warm = CompletableFuture.supplyAsync(
                        () -> cpuSeconds(bridge), CompletableFuture.delayedExecutor(WARM_UP_SECONDS, SECONDS));
                new BridgeBenchmark(rate, seconds).throughKafka(kafka.address);
                System.out.printf(
                        "bridge_cpu_s=%.0f bridge_cores=%.2f%n",
                        cpuSeconds(bridge), (cpuSeconds(bridge) - warm.join()) / seconds);
            } finally {
                bridge.destroyForcibly();
            }
        }
        if (args.length > 3) {
            new BridgeBenchmark(rate, seconds).overHttp(settings);
        }
        System.exit(0);
    }

    private static double cpuSeconds(Process process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    private void throughKafka(String broker) throws InterruptedException {
        var settings = Map.<String, Object>of(
                "bootstrap.servers", broker, "isolation.level", "read_committed", "linger.ms", 2);
        Thread.ofPlatform().daemon().start(() -> {
            var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
            consumer.assign(BANKS.stream()
                    .map(bank -> new TopicPartition(topic("replies", bank), 0))
                    .toList());
            consumer.seekToBeginning(List.of());
            while (true) {
                consumer.poll(Duration.ofSeconds(1)).forEach(reply -> onAnswer(Integer.parseInt(reply.key())));
            }
        });
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            run("kafka", i -> {
                var _ = producer.send(
                        new ProducerRecord<>(topic("transfers", bankOf(i)), Integer.toString(i), transfer(i)));
            });
        }
    }

    private void overHttp(ClientSettings settings) throws InterruptedException {
        try (var client = new RingwatchClient(settings)) {
            run("http", i -> {
                var _ = client.call(Call.transfers(Call.JSON, transfer(i).getBytes(UTF_8))
                                .forBank(bankOf(i)))
                        .thenRun(() -> onAnswer(i));
            });
        }
    }

    private void run(String way, IntConsumer send) throws InterruptedException {
        for (int i = 0; i < tookNanos.length; i++) {
            LockSupport.parkNanos(dueNanos(i) - System.nanoTime());
            send.accept(i);
        }
        open.await();
        long[] sorted = Arrays.stream(tookNanos, rate * WARM_UP_SECONDS, tookNanos.length)
                .sorted()
                .toArray();
        System.out.printf(
                "%s rate=%d p50_ms=%.0f p99_ms=%.0f%n",
                way, rate, sorted[sorted.length / 2] / 1e6, sorted[sorted.length / 100 * 99] / 1e6);
    }

    private void onAnswer(int i) {
        tookNanos[i] = System.nanoTime() - dueNanos(i);
        open.countDown();
    }

    private long dueNanos(int i) {
        return startNanos + i * 1_000_000_000L / rate;
    }

    private String transfer(int i) {
        return "{\"id\":\"%s\",\"payer\":\"A%1$s\",\"payee\":\"B%1$s\",\"amount\":\"10.00\"}"
                .formatted(startNanos + "x" + i);
    }

    private static String bankOf(int i) {
        return BANKS.get(i % BANKS.size());
    }

    private static String topic(String kind, String bank) {
        return "ringwatch." + kind + "." + bank;
    }

    private static ClientSettings asSwitchOf(ClusterFolder folder) {
        try (var admin = new RingwatchClient(folder)) {
            BANKS.forEach(bank -> tokenFrom(admin, "bank", bank));
            return ClientSettings.of(folder).withToken(tokenFrom(admin, "switch", "bridge"));
        }
    }

    private static String tokenFrom(RingwatchClient admin, String role, String name) {
        var created = admin.post("/v1/tokens", "{\"role\":\"%s\",\"name\":\"%s\"}".formatted(role, name));
        return created.join().orThrow().json().required("token").asString();
    }

    private static ClientSettings standIn() {
        var vertx = Vertx.vertx();
        var server = vertx.createHttpServer()
                .requestHandler(request -> request.body()
                        .compose(body -> vertx.timer(STAND_IN_MILLIS).map(body))
                        .onSuccess(body -> request.response()
                                .setStatusCode("/v1/me".equals(request.path()) ? 403 : 200)
                                .end(ROW.repeat((int) body.toString().lines().count()))))
                .listen(0, "127.0.0.1")
                .await();
        return new ClientSettings(
                List.of(URI.create("http://127.0.0.1:" + server.actualPort())), "none", Optional.empty());
    }
}
