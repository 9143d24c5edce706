package ringwatch.tools.export;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The bridge's place in its group. It gives each bank's partitions to a {@link BankLane} and reads no record itself, so no topic
 * can hold it up. Runs on its caller's thread.
 */
final class KafkaBridge implements AutoCloseable, ConsumerRebalanceListener {
    private static final Duration POLL = Duration.ofMillis(200);

    private final BankLane.Shared shared;
    private final KafkaConsumer<byte[], byte[]> member;

    /** By the topic of transfers. */
    private final Map<String, BankLane> lanes = new HashMap<>();

    KafkaBridge(Map<String, Object> settings, String prefix, Nodes nodes, Log log) {
        member = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        try {
            shared = new BankLane.Shared(
                    settings, prefix, Admin.create(settings), nodes, log, new CompletableFuture<>());
        } catch (RuntimeException e) {
            member.close();
            throw e;
        }
    }

    /** Ends only by a failure that concerns all banks. */
    void run() {
        member.subscribe(Pattern.compile(Pattern.quote(shared.transfers()) + ".+"), this);
        while (!shared.failure().isDone()) {
            member.poll(POLL);
        }
        throw shared.failure().join();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> added) {
        stopLanesOf(added);
        member.pause(added);
        added.forEach(partition -> member.seek(partition, 0));
        var membership = member.groupMetadata();
        member.assignment().stream()
                .collect(groupingBy(TopicPartition::topic, toSet()))
                .forEach((topic, partitions) -> lanes.computeIfAbsent(
                                topic, _ -> BankLane.start(shared, topic, partitions, membership))
                        .renew(membership));
        shared.log().say("Answering " + member.assignment().size() + " partitions of " + shared.transfers() + "BANK");
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
        stopLanesOf(revoked);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> lost) {
        stopLanesOf(lost);
        shared.log().say("Kafka has not heard from this bridge, and has taken its partitions (trying again)");
    }

    @Override
    public void close() {
        lanes.values().forEach(BankLane::stop);
        shared.admin().close(Duration.ZERO);
        member.close(CloseOptions.timeout(BankLane.CLOSING));
    }

    /** A stopped lane never learns of a later generation, so the group refuses whatever it still commits. */
    private void stopLanesOf(Collection<TopicPartition> partitions) {
        for (var partition : partitions) {
            var lane = lanes.remove(partition.topic());
            if (lane != null) {
                lane.stop();
            }
        }
    }
}
