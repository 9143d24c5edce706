package ringwatch.tools.export;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import ringwatch.client.RingwatchClient;

/**
 * Answers the partitions that its group gives it. Replies and the offsets behind them are one transaction, and a transfer that is sent
 * again gets the same row. So after any failure it is right to start a new one, from the group's offsets. Runs on its caller's thread.
 */
final class KafkaBridge implements AutoCloseable, ConsumerRebalanceListener {
    private static final Duration BUSY_POLL = Duration.ofMillis(1);
    private static final Duration IDLE_POLL = Duration.ofMillis(100);
    private static final Duration CLOSING = Duration.ofSeconds(5);

    private final String transfers;
    private final String replies;
    private final RingwatchClient client;
    private final Log log;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final KafkaProducer<byte[], byte[]> producer;
    private final Map<TopicPartition, BankPartition> partitions = new HashMap<>();

    KafkaBridge(Map<String, Object> settings, String prefix, RingwatchClient client, Log log) {
        this.transfers = prefix + ".transfers.";
        this.replies = prefix + ".replies.";
        this.client = client;
        this.log = log;
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        try {
            producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        } catch (RuntimeException e) {
            consumer.close();
            throw e;
        }
    }

    /** It was away for so long that another has its partitions, or that its transaction ran out of time. */
    static boolean hasLostItsPlace(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof CommitFailedException
                        || cause instanceof ProducerFencedException
                        || cause instanceof InvalidProducerEpochException);
    }

    /** Ends only by a failure. */
    void run() {
        producer.initTransactions();
        consumer.subscribe(Pattern.compile(Pattern.quote(transfers) + ".+"), this);
        while (true) {
            poll();
            commitAnswered();
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        for (var partition : assigned) {
            var bank = partition.topic().substring(transfers.length());
            var topic = replies + bank;
            partitions.put(partition, new BankPartition(bank, topic, () -> exists(topic), client, log));
        }
        log.say("Answering " + partitions.size() + " partitions of " + transfers + "BANK");
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
        revoked.stream().map(partitions::remove).filter(Objects::nonNull).forEach(BankPartition::giveUp);
    }

    @Override
    public void close() {
        partitions.values().forEach(BankPartition::giveUp);
        try {
            producer.close(CLOSING);
        } finally {
            consumer.close(CloseOptions.timeout(CLOSING));
        }
    }

    private void poll() {
        try {
            var records =
                    consumer.poll(partitions.values().stream().anyMatch(BankPartition::isBusy) ? BUSY_POLL : IDLE_POLL);
            records.partitions().forEach(from -> stateOf(from).add(records.records(from)));
        } catch (InvalidOffsetException e) {
            if (e instanceof OffsetOutOfRangeException lost) {
                log.say("Kafka no longer has the records from " + lost.offsetOutOfRangePartitions()
                        + " on. They get no reply");
            }
            consumer.seekToBeginning(e.partitions());
        }
    }

    /** The next requests go first, so that the cluster works while Kafka does. */
    private void commitAnswered() {
        var answered = new HashMap<TopicPartition, BankPartition.Answered>();
        partitions.forEach((partition, state) -> {
            state.takeAnswered().ifPresent(batch -> answered.put(partition, batch));
            state.sendNext();
            if (state.isFull()) {
                consumer.pause(List.of(partition));
            } else {
                consumer.resume(List.of(partition));
            }
        });
        var together = new HashMap<>(answered);
        together.keySet().removeIf(partition -> stateOf(partition).wasRefused());
        if (!together.isEmpty() && commit(together).isEmpty()) {
            answered.keySet().removeAll(together.keySet());
        }
        // One refused reply fails all sends of its transaction, so only a try alone tells whose it was.
        answered.forEach(
                (partition, batch) -> stateOf(partition).onWrittenAlone(batch, commit(Map.of(partition, batch))));
    }

    private BankPartition stateOf(TopicPartition partition) {
        return Objects.requireNonNull(partitions.get(partition));
    }

    /** Gives the cause if a topic refuses a reply. Nothing is written then. */
    private Optional<String> commit(Map<TopicPartition, BankPartition.Answered> answered) {
        try {
            write(answered);
            return Optional.empty();
        } catch (KafkaException e) {
            var refusal = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .filter(KafkaBridge::isOfOneTopic)
                    .findFirst()
                    .orElseThrow(() -> e);
            producer.abortTransaction();
            return Optional.of(refusal.toString());
        }
    }

    private static boolean isOfOneTopic(Throwable cause) {
        return cause instanceof InvalidRecordException
                || cause instanceof InvalidTimestampException
                || cause instanceof RecordTooLargeException
                || cause instanceof RecordBatchTooLargeException
                || cause instanceof TopicAuthorizationException
                || cause instanceof InvalidTopicException;
    }

    private boolean exists(String topic) {
        try {
            return !consumer.partitionsFor(topic).isEmpty();
        } catch (TopicAuthorizationException | InvalidTopicException _) {
            return false;
        }
    }

    private void write(Map<TopicPartition, BankPartition.Answered> answered) {
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        producer.beginTransaction();
        answered.forEach((partition, batch) -> {
            // A send that fails makes the commit fail.
            batch.replies().forEach(reply -> {
                var _ = producer.send(reply);
            });
            offsets.put(partition, batch.next());
        });
        producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
        producer.commitTransaction();
    }
}
