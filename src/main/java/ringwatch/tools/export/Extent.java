package ringwatch.tools.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import ringwatch.tools.command.Failure;

/**
 * How far a topic reaches. It is stored with the bookmark, which lies in another topic and can outlive the results.
 *
 * @param id Kafka's, which is new for a topic that is made anew
 * @param ends for each partition, the offset after its last record. Expiry and compaction never lower it
 */
record Extent(String topic, String id, List<Long> ends) {
    private static final String CURE = "To export all anew, give a new --prefix, or delete all its topics";

    static Extent require(Map<String, Extent> present, String topic) {
        return Optional.ofNullable(present.get(topic)).orElseThrow(() -> deleted(topic));
    }

    /** A partition that was added since counts as empty. */
    long end(int partition) {
        return partition < ends.size() ? ends.get(partition) : 0;
    }

    List<TopicPartition> partitions() {
        return IntStream.range(0, ends.size())
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    /** Fails unless the topic, as it is now, still reaches this far. */
    void requireWithin(Extent now) {
        if (!now.id.equals(id)) {
            throw deleted(topic);
        }
        for (int partition = 0; partition < ends.size(); partition++) {
            requireEnd(partition, now.end(partition));
        }
    }

    /** With records that were just appended. If one took an older one's offset, that is lost, though the end no longer shows it. */
    Extent with(List<RecordMetadata> appended) {
        var reached = new ArrayList<>(ends);
        for (var record : appended) {
            requireEnd(record.partition(), record.offset());
            while (reached.size() <= record.partition()) {
                reached.add(0L);
            }
            reached.set(record.partition(), record.offset() + 1);
        }
        return new Extent(topic, id, reached);
    }

    private void requireEnd(int partition, long endNow) {
        if (endNow < end(partition)) {
            throw lost(topic + "-" + partition);
        }
    }

    private static Failure deleted(String topic) {
        return new Failure("Kafka: " + topic + " was deleted, with what was exported to it. " + CURE);
    }

    static Failure lost(String place) {
        return new Failure("Kafka: " + place + " has lost records that it had acknowledged. " + CURE);
    }
}
