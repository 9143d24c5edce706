package ringwatch.tools.export;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import ringwatch.tools.command.Failure;

/**
 * One transactional producer. All exporters to a prefix share one transactional id, so the start of a session settles the
 * last one's open transaction and bars it from committing another.
 */
final class KafkaSession implements Target.Session {
    private static final String BOOKMARK = "bookmark";
    private static final String CLAIM = "claim";
    private static final Duration POLL = Duration.ofMillis(100);

    private final Producer<String, String> producer;
    private final KafkaTarget target;
    private final TopicPartition bookmarks;
    private Bookmark first = Bookmark.START;

    private KafkaSession(Producer<String, String> producer, KafkaTarget target) {
        this.producer = producer;
        this.target = target;
        bookmarks = new TopicPartition(target.bookmarkTopic(), 0);
    }

    /** Takes over the producer. */
    static KafkaSession over(Producer<String, String> producer, KafkaTarget target) {
        var session = new KafkaSession(producer, target);
        try {
            session.begin();
            return session;
        } catch (RuntimeException e) {
            session.close();
            throw e;
        }
    }

    private void begin() {
        producer.initTransactions();
        long claim = claim();
        var consumer = target.consumer();
        try {
            var found = lastBookmark(consumer, claim);
            if (found.isPresent()) {
                first = Bookmark.parse(found.get());
            } else {
                adopt(consumer);
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Commits a record that lies after every earlier bookmark. Whoever has read it has missed none, however a broker lags. */
    private long claim() {
        var offset = new CompletableFuture<Long>();
        producer.beginTransaction();
        var _ = producer.send(toBookmarks(CLAIM, ""), (sent, _) -> offset.complete(sent.offset()));
        producer.commitTransaction();
        return offset.join();
    }

    private Optional<String> lastBookmark(Consumer<String, String> consumer, long claim) {
        consumer.assign(List.of(bookmarks));
        consumer.seekToBeginning(List.of(bookmarks));
        Optional<String> last = Optional.empty();
        long startNanos = System.nanoTime();
        while (consumer.position(bookmarks) <= claim) {
            if (System.nanoTime() - startNanos > KafkaTarget.PATIENCE.toNanos()) {
                throw new Setback("Kafka: could not read " + bookmarks.topic() + " to its end");
            }
            for (var record : consumer.poll(POLL)) {
                last = BOOKMARK.equals(record.key()) ? Optional.ofNullable(record.value()) : last;
            }
        }
        return last;
    }

    /** A bookmark is committed before any result is sent, so records in topics that have none are someone else's. */
    private void adopt(Consumer<String, String> consumer) {
        var partitions = KafkaTarget.FEEDS.stream()
                .flatMap(feed -> consumer.partitionsFor(target.topic(feed)).stream())
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList();
        var used = consumer.endOffsets(partitions).entrySet().stream()
                .filter(end -> end.getValue() > 0)
                .findAny();
        if (used.isPresent()) {
            // Fails if a rival has come since, in which case the records are its own.
            var _ = claim();
            throw new Failure("Kafka: " + used.get().getKey().topic() + " holds records, but " + bookmarks.topic()
                    + " has no bookmark for them. Give a new --prefix");
        }
        write(List.of(), Bookmark.START);
    }

    @Override
    public Bookmark bookmark() {
        return first;
    }

    /** A send that fails makes the commit fail. */
    @Override
    public void write(List<Page> pages, Bookmark after) {
        try {
            producer.beginTransaction();
            for (var page : pages) {
                var topic = target.topic(page.feed());
                for (var item : page.items()) {
                    var _ = producer.send(
                            new ProducerRecord<>(topic, item.required("id").asString(), item.toString()));
                }
            }
            var _ = producer.send(toBookmarks(BOOKMARK, after.json()));
            producer.commitTransaction();
        } catch (KafkaException | IllegalStateException e) {
            throw KafkaTarget.explain(e);
        }
    }

    /** Kafka must not lose acknowledged records, since results and bookmark lie in separate partitions. */
    @Override
    public void checkBookmark() {}

    /** Leaves an open transaction for the next session to abort, since the broker may be out of reach. */
    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private ProducerRecord<String, String> toBookmarks(String key, String value) {
        return new ProducerRecord<>(bookmarks.topic(), bookmarks.partition(), key, value);
    }
}
