package ringwatch.tools.export;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads some partitions of one bank's topic, and reports every offset that it passes over. Kafka's consumer and the group's offsets
 * know a topic only by its name. So each offset is stored with the topic's id, and that id is checked whenever it can have changed.
 */
final class TransferTopic implements AutoCloseable {
    private static final int MAX_RECORDS_OF_A_PARTITION = 1000;
    private static final int MAX_BYTES = 4 << 20;
    private static final Duration IDLE = Duration.ofSeconds(1);

    private static final Duration LEAST_GATHERING = Duration.ofMillis(2);
    private static final Duration MOST_GATHERING = Duration.ofMillis(25);

    /** After so long a wait it looks at the topics, since the producer would have a deleted one made again. */
    private static final Duration LULL = Duration.ofMillis(100);

    /** A broker that has fallen silent is then given up for another. */
    private static final int DESCRIBING_MILLIS = 5000;

    /** Damage on the way to here goes with a new fetch. Damage on the broker's disk stays. */
    private static final int READS_OF_DAMAGE = 3;

    private record Damage(TopicPartition partition, long offset, int reads) {}

    /** A fetch names the id that is in the consumer's metadata. Only a deserializer hears that this is renewed, within a poll. */
    private final class Keys extends ByteArrayDeserializer implements ClusterResourceListener {
        @Override
        public void onUpdate(ClusterResource cluster) {
            lookDueNanos = System.nanoTime();
        }
    }

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Admin admin;
    private final String replies;
    private final Log log;
    private String name = "";
    private String id = "";
    private long lookDueNanos;
    private boolean isBehind;
    private Damage damage = new Damage(new TopicPartition("", 0), 0, 0);

    TransferTopic(Map<String, Object> settings, Admin admin, String replies, Log log) {
        this.consumer = new KafkaConsumer<>(settings, new Keys(), new ByteArrayDeserializer());
        this.admin = admin;
        this.replies = replies;
        this.log = log;
    }

    /** An offset with no id was set by an operator or an earlier release. */
    void open(Set<TopicPartition> partitions) {
        name = partitions.iterator().next().topic();
        requireTheSameTopics();
        consumer.assign(partitions);
        var committed = consumer.committed(partitions);
        for (var partition : partitions) {
            var offset = committed.get(partition);
            boolean isOfThisTopic = offset != null && List.of("", id).contains(offset.metadata());
            consumer.seek(partition, isOfThisTopic ? offset : new OffsetAndMetadata(0));
        }
    }

    /** The consumer fetched ahead a turn ago. So it gathers for one more trip to the brokers, which brings what has come since. */
    List<TransferBatch> read(boolean mayWait, long tripNanos) {
        long gatheringNanos = Math.clamp(isBehind ? 0 : tripNanos, LEAST_GATHERING.toNanos(), MOST_GATHERING.toNanos());
        var read = new LinkedHashMap<TopicPartition, List<TransferRecord>>();
        long beganNanos = System.nanoTime();
        long endNanos = beganNanos + (mayWait ? IDLE.toNanos() : gatheringNanos);
        long bytes = 0;
        while (bytes < MAX_BYTES) {
            var records = poll(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
            if (records.isEmpty()) {
                break;
            }
            endNanos = Math.min(endNanos, System.nanoTime() + gatheringNanos);
            for (var record : records) {
                var partition = new TopicPartition(name, record.partition());
                var ofPartition = read.computeIfAbsent(partition, _ -> new ArrayList<>());
                ofPartition.add(TransferRecord.of(record));
                bytes += ofPartition.getLast().bytes();
                if (ofPartition.size() == MAX_RECORDS_OF_A_PARTITION) {
                    consumer.pause(List.of(partition));
                }
            }
        }
        isBehind = bytes >= MAX_BYTES || !consumer.paused().isEmpty();
        consumer.resume(consumer.paused());
        long now = System.nanoTime();
        if (now - lookDueNanos >= 0 || now - beganNanos >= LULL.toNanos()) {
            requireTheSameTopics();
        }
        return read.entrySet().stream()
                .map(each -> new TransferBatch(each.getKey(), each.getValue()))
                .toList();
    }

    /** Whether the last read was full. */
    boolean isBehind() {
        return isBehind;
    }

    OffsetAndMetadata offsetAfter(TransferRecord record) {
        return new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), id);
    }

    /** Ids never recur, so all that was read before this call returns came from the topic that was opened. */
    void requireTheSameTopics() {
        var described = admin.describeTopics(
                        List.of(name, replies), new DescribeTopicsOptions().timeoutMs(DESCRIBING_MILLIS))
                .topicNameValues();
        var present = idIn(Objects.requireNonNull(described.get(name)));
        if (!id.isEmpty() && !id.equals(present)) {
            log.say(name + " was deleted. Its records that had no reply get none");
            throw new Setback("their topic was deleted");
        } else if (present.isEmpty()
                || idIn(Objects.requireNonNull(described.get(replies))).isEmpty()) {
            throw new Setback("there is no topic " + (present.isEmpty() ? name : replies));
        }
        id = present;
        lookDueNanos = System.nanoTime() + IDLE.toNanos();
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    /** Empty if there is no such topic. */
    private static String idIn(KafkaFuture<TopicDescription> description) {
        try {
            return KafkaTopics.await(description).topicId().toString();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return "";
            }
            throw e;
        }
    }

    private ConsumerRecords<byte[], byte[]> poll(Duration patience) {
        try {
            return consumer.poll(patience);
        } catch (OffsetOutOfRangeException e) {
            requireTheSameTopics();
            var divergent = e instanceof LogTruncationException cut
                    ? cut.divergentOffsets()
                    : Map.<TopicPartition, OffsetAndMetadata>of();
            e.offsetOutOfRangePartitions().forEach((partition, offset) -> {
                if (divergent.containsKey(partition)) {
                    goOnAfterACut(partition, offset, divergent.get(partition));
                } else {
                    goOnWithinRange(partition, offset);
                }
            });
        } catch (KafkaException e) {
            // Only its text names the partition of a record that cannot be read.
            meetDamage(consumer.assignment().stream()
                    .filter(partition ->
                            String.valueOf(e.getMessage()).contains("next record from " + partition + ". "))
                    .findAny()
                    .orElseThrow(() -> e));
        }
        return ConsumerRecords.empty();
    }

    private void goOnAfterACut(TopicPartition partition, long offset, OffsetAndMetadata divergent) {
        log.say("Kafka has lost the end of %s, which was read up to offset %d. Its new records begin at %d"
                .formatted(partition, offset, divergent.offset()));
        consumer.seek(partition, divergent);
    }

    private void goOnWithinRange(TopicPartition partition, long offset) {
        long first = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
        long end =
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        if (offset < first) {
            log.say("Kafka no longer has offsets %d to %d of %s. They get no reply"
                    .formatted(offset, first - 1, partition));
        } else if (offset > end) {
            log.say("%s ends at offset %d, before the group's %d. Records below its end are taken as answered"
                    .formatted(partition, end, offset));
        }
        consumer.seek(partition, Math.clamp(offset, first, end));
    }

    private void meetDamage(TopicPartition partition) {
        long offset = consumer.position(partition);
        int reads = partition.equals(damage.partition) && offset == damage.offset ? damage.reads + 1 : 1;
        damage = new Damage(partition, offset, reads);
        if (reads >= READS_OF_DAMAGE) {
            log.say("Offset %d of %s is damaged in Kafka, and gets no reply".formatted(offset, partition));
        }
        // The consumer keeps what it has fetched, even across a seek, until it loses the partition.
        var all = consumer.assignment();
        consumer.assign(all.stream().filter(other -> !other.equals(partition)).toList());
        consumer.assign(all);
        consumer.seek(partition, reads >= READS_OF_DAMAGE ? offset + 1 : offset);
    }
}
