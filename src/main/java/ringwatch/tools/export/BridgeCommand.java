package ringwatch.tools.export;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;

/** {@code ringwatch bridge}. */
@Command(name = "bridge", description = "Takes transfers from Kafka, and writes exactly one reply for each.")
public final class BridgeCommand extends Printing {
    /** A longer refusal or outage comes back to the bridge, which logs it and tries again. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(10);

    /**
     * A dead bridge's partitions and its open transaction wait for the first two. Topics of new banks wait for the last. Replies
     * linger only until their commit, which sends them as one request.
     */
    private static final Map<String, String> TUNING = Map.of(
            "session.timeout.ms", "10000",
            "transaction.timeout.ms", "10000",
            "heartbeat.interval.ms", "1000",
            "linger.ms", "1000",
            "retry.backoff.ms", "5",
            "fetch.max.wait.ms", "100",
            "metadata.max.age.ms", "5000");

    /**
     * The assignor spreads topics of one partition, and moves none for a new bank. Kafka bounds a fetch only before it is unpacked,
     * so a poll takes few records.
     */
    private static final Map<String, String> FIXED = Map.of(
            "partition.assignment.strategy", CooperativeStickyAssignor.class.getName(),
            "auto.offset.reset", "none",
            "max.poll.records", "10");

    @Command(name = "kafka", description = "Answers PREFIX.transfers.BANK in PREFIX.replies.BANK, for every bank.")
    void kafka(
            @Mixin ClusterOptions cluster,
            @Mixin KafkaOptions kafka,
            @Option(
                            names = "--token-file",
                            paramLabel = "FILE",
                            description =
                                    "Holds a switch's token. Default: DIR/bridge.token, which the first bridge makes.")
                    Optional<Path> tokenFile)
            throws IOException, InterruptedException {
        var properties = new Properties();
        properties.putAll(TUNING);
        properties.putAll(kafka.properties());
        // The group fences a bridge that has lost a partition, so each can have transactional ids of its own.
        var settings = KafkaTarget.settingsOf(kafka.brokers, properties, kafka.prefix, "bridge." + UUID.randomUUID());
        settings.putAll(FIXED);
        settings.put("group.id", kafka.prefix + ".bridge");
        var log = new Log(err());
        var token = tokenFile.isPresent() ? tokenFile.get() : tokenOfFolder(cluster, log);
        try (var nodes = cluster.nodes(token, RETRY_FOR, log)) {
            requireSwitch(nodes.client());
            while (true) {
                try (var bridge = new KafkaBridge(settings, kafka.prefix, nodes, log)) {
                    bridge.run();
                } catch (KafkaException | IllegalStateException e) {
                    var explained = KafkaTarget.explain(e);
                    if (!(explained instanceof Setback setback)) {
                        throw explained;
                    }
                    log.say(setback.getMessage() + " (trying again)");
                    Thread.sleep(setback.pause());
                }
            }
        }
    }

    /** The admin token cannot act as a bank, but it can make a switch's with no second approval. */
    private static Path tokenOfFolder(ClusterOptions cluster, Log log) throws IOException {
        var asAdmin = cluster.settings(null).withRetryFor(RETRY_FOR);
        return Objects.requireNonNull(cluster.folder()).bridgeTokenFile(() -> {
            try (var client = new RingwatchClient(asAdmin)) {
                var made = client.post("/v1/tokens", "{\"name\":\"bridge\",\"role\":\"switch\"}")
                        .join()
                        .orThrow()
                        .json();
                log.say("Made the switch's token " + made.required("id").asString() + " for bridge.token");
                return made.required("token").asString();
            }
        });
    }

    /** Only a switch is refused this. With any other token, all banks but one at most would wait for ever. */
    private static void requireSwitch(RingwatchClient client) {
        var me = client.get("/v1/me").exceptionally(_ -> null).join();
        if (me != null && me.status() == 200) {
            throw new Failure("--token-file: expected a token of the role switch, not "
                    + me.json().path("role").asString(""));
        }
    }
}
