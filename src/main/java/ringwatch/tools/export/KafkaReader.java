package ringwatch.tools.export;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads committed records back, at a session's start. */
final class KafkaReader implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);

    private final KafkaConsumer<String, String> consumer;

    KafkaReader(KafkaConsumer<String, String> consumer) {
        this.consumer = consumer;
    }

    /** Of the records with this key, until at least an offset. */
    Optional<String> lastValue(TopicPartition partition, long end, String key) {
        var last = new AtomicReference<String>();
        var _ = read(partition, 0, end, record -> {
            if (key.equals(record.key())) {
                last.set(record.value());
            }
        });
        return Optional.ofNullable(last.get());
    }

    /** The records from one offset until at least another. */
    long count(TopicPartition partition, long from, long end) {
        return read(partition, from, end, _ -> {});
    }

    /** How many of the topic's offsets have expired. Each was a record, an aborted one, or the end of a transaction. */
    long expired(Extent topic) {
        return consumer.beginningOffsets(topic.partitions()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private long read(TopicPartition partition, long from, long end, Consumer<ConsumerRecord<String, String>> each) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, from);
        long records = 0;
        long movedNanos = System.nanoTime();
        for (long at = from; at < end; at = consumer.position(partition)) {
            var polled = consumer.poll(POLL);
            polled.forEach(each);
            records += polled.count();
            if (consumer.position(partition) > at) {
                movedNanos = System.nanoTime();
            } else if (System.nanoTime() - movedNanos > KafkaTarget.PATIENCE.toNanos()) {
                throw new Setback("Kafka: could not read " + partition.topic() + " to its end");
            }
        }
        return records;
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
