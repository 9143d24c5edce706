package ringwatch.tools.export;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import ringwatch.tools.command.Failure;

/**
 * Answers one bank's partitions, with a thread, a consumer and transactions of its own. Replies and the offsets behind them are one
 * transaction, and a transfer that is sent again gets the same row. So after any trouble it is right to begin again from the group's offsets.
 */
final class BankLane {
    static final Duration CLOSING = Duration.ofSeconds(5);

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PAUSE_IN_A_REBALANCE = Duration.ofMillis(50);
    private static final Duration COMPLAIN_EVERY = Duration.ofMinutes(1);
    private static final int TRIPS_OF_A_COMMIT = 4;

    /** @param failure the first that concerns all banks */
    record Shared(
            Map<String, Object> settings,
            String prefix,
            Admin admin,
            Nodes nodes,
            Log log,
            CompletableFuture<RuntimeException> failure) {
        String transfers() {
            return prefix + ".transfers.";
        }
    }

    private final Shared shared;
    private final String bank;
    private final String replies;
    private final Set<TopicPartition> partitions;
    private final Map<String, Object> settings;
    private volatile ConsumerGroupMetadata membership;
    private volatile boolean isStopped;
    private long tripNanos;
    private long complainedNanos = System.nanoTime() - COMPLAIN_EVERY.toNanos();

    private BankLane(Shared shared, String topic, Set<TopicPartition> partitions, ConsumerGroupMetadata membership) {
        this.shared = shared;
        this.partitions = partitions;
        this.membership = membership;
        bank = topic.substring(shared.transfers().length());
        replies = shared.prefix + ".replies." + bank;
        settings = new HashMap<>(shared.settings);
        settings.compute("transactional.id", (_, ofBridge) -> ofBridge + "." + bank);
    }

    static BankLane start(
            Shared shared, String topic, Set<TopicPartition> partitions, ConsumerGroupMetadata membership) {
        var lane = new BankLane(shared, topic, partitions, membership);
        Thread.ofPlatform()
                .name(topic)
                .daemon()
                .uncaughtExceptionHandler((_, e) -> shared.failure.complete(new Failure(topic + ": " + e)))
                .start(lane::run);
        return lane;
    }

    /** From any thread: the group has a new generation, and these partitions have stayed here throughout. */
    void renew(ConsumerGroupMetadata later) {
        membership = later;
    }

    /** From any thread. It does not wait. */
    void stop() {
        isStopped = true;
    }

    private void run() {
        while (!isStopped) {
            try {
                answerFromTheGroupsOffsets();
            } catch (Failure ofAll) {
                shared.failure.complete(ofAll);
                return;
            } catch (RuntimeException | OutOfMemoryError trouble) {
                // One compressed record can be larger than the heap.
                sitOut(trouble);
            }
        }
    }

    private void sitOut(Throwable trouble) {
        var causes =
                Stream.iterate(trouble, Objects::nonNull, Throwable::getCause).toList();
        var root = causes.getLast();
        if (causes.stream().anyMatch(BankLane::concernsAllBanks)) {
            shared.failure.complete(new Failure("Kafka: " + root.getMessage()));
            stop();
        } else if (causes.stream().anyMatch(CommitFailedException.class::isInstance)) {
            LockSupport.parkNanos(PAUSE_IN_A_REBALANCE.toNanos());
        } else {
            pause(trouble instanceof Setback ? String.valueOf(trouble.getMessage()) : "Kafka: " + root);
        }
    }

    private static boolean concernsAllBanks(Throwable cause) {
        return cause instanceof AuthenticationException
                || (cause instanceof AuthorizationException && !(cause instanceof TopicAuthorizationException));
    }

    /** Replies go at once. But a lane that is behind first sends its next requests, so that the cluster works while Kafka does. */
    private void answerFromTheGroupsOffsets() {
        var producer = newProducer();
        try (var topic = new TransferTopic(settings, shared.admin, replies, shared.log)) {
            // This ends the transaction that an earlier try left open, on which the offsets depend.
            producer.initTransactions();
            topic.open(partitions);
            for (List<TransferBatch> answered = List.of(); !isStopped; ) {
                boolean readsNow = answered.isEmpty() || topic.isBehind();
                var batches = readsNow ? topic.read(answered.isEmpty(), tripNanos) : List.<TransferBatch>of();
                batches.forEach(batch -> batch.send(shared.nodes.client(), bank));
                write(producer, topic, answered);
                batches.forEach(batch -> awaitAnswers(batch, topic));
                answered = batches;
            }
        } finally {
            producer.close(CLOSING);
        }
    }

    private KafkaProducer<byte[], byte[]> newProducer() {
        try {
            return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        } catch (KafkaException e) {
            throw KafkaTarget.explain(e);
        }
    }

    private void awaitAnswers(TransferBatch batch, TransferTopic topic) {
        for (var open = batch.await(); open.isPresent() && !isStopped; open = batch.await()) {
            pause(open.get());
            topic.requireTheSameTopics();
            batch.send(shared.nodes.renewed(), bank);
        }
    }

    private void write(KafkaProducer<byte[], byte[]> producer, TransferTopic topic, List<TransferBatch> answered) {
        if (answered.isEmpty()) {
            return;
        }
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        try {
            producer.beginTransaction();
            for (var batch : answered) {
                // A send that fails makes the commit fail.
                batch.repliesIn(replies).forEach(reply -> {
                    var _ = producer.send(reply);
                });
                offsets.put(batch.partition(), topic.offsetAfter(batch.last()));
            }
            long beganNanos = System.nanoTime();
            producer.sendOffsetsToTransaction(offsets, membership);
            producer.commitTransaction();
            tripNanos = (System.nanoTime() - beganNanos) / TRIPS_OF_A_COMMIT;
        } catch (KafkaException e) {
            var refusal = new Setback(replies + " refuses a reply: " + Objects.requireNonNullElse(e.getCause(), e));
            refusal.initCause(e);
            throw refusal;
        }
    }

    private void pause(String cause) {
        long now = System.nanoTime();
        if (!isStopped && now - complainedNanos >= COMPLAIN_EVERY.toNanos()) {
            complainedNanos = now;
            shared.log.say("The transfers of " + bank + " wait: " + cause);
        }
        LockSupport.parkNanos(PAUSE.toNanos());
    }
}
