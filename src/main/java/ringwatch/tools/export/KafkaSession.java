package ringwatch.tools.export;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One transactional producer. All exporters to a prefix share one transactional id, so the start of a session settles the
 * last one's open transaction and bars it from committing another.
 */
final class KafkaSession implements Target.Session {
    private static final String BOOKMARK = "bookmark";
    private static final String CLAIM = "claim";
    private static final Duration POLL = Duration.ofMillis(100);

    private final Producer<String, String> producer;
    private final KafkaTopics topics;
    private final KafkaTarget target;
    private final TopicPartition bookmarks;

    /** How far each topic is known to have reached, by its name. */
    private final Map<String, Extent> extents = new TreeMap<>();

    private Bookmark first = Bookmark.START;

    /** What a bookmark's record holds beside the bookmark. Those of earlier releases have no extents. */
    record Stored(@Nullable List<Extent> extents) {}

    private KafkaSession(Producer<String, String> producer, KafkaTopics topics, KafkaTarget target) {
        this.producer = producer;
        this.topics = topics;
        this.target = target;
        bookmarks = new TopicPartition(target.bookmarkTopic(), 0);
    }

    /** Takes over the producer and the topics, of which the bookmark's must exist. */
    static KafkaSession over(Producer<String, String> producer, KafkaTopics topics, KafkaTarget target) {
        var session = new KafkaSession(producer, topics, target);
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
            first = found.map(Bookmark::parse).orElse(Bookmark.START);
            // A topic that has had results is never made again: its readers would miss them.
            topics.createMissing(KafkaTarget.FEEDS.stream()
                    .filter(feed -> first.written(feed) == 0)
                    .map(feed -> KafkaTopics.Topic.ofResults(target.topic(feed)))
                    .toList());
            extents.putAll(topics.extents(target.topics()));
            found.ifPresentOrElse(json -> resume(consumer, json), this::adopt);
        } catch (Failure failure) {
            // Fails if a rival has come since, in which case any strange records are its own.
            var _ = claim();
            throw failure;
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Commits a record that lies after every earlier bookmark. Whoever has read it has missed none, however a broker lags. */
    private long claim() {
        producer.beginTransaction();
        var sent = send(toBookmarks(CLAIM, ""));
        producer.commitTransaction();
        return sent.join().offset();
    }

    private Optional<String> lastBookmark(Consumer<String, String> consumer, long claim) {
        return lastValue(consumer, bookmarks, 0, claim + 1, BOOKMARK::equals);
    }

    /** Of the committed records with such a key, from one offset until at least another. */
    private static Optional<String> lastValue(
            Consumer<String, String> consumer, TopicPartition partition, long from, long end, Predicate<String> key) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, from);
        Optional<String> last = Optional.empty();
        long startNanos = System.nanoTime();
        while (consumer.position(partition) < end) {
            if (System.nanoTime() - startNanos > KafkaTarget.PATIENCE.toNanos()) {
                throw new Setback("Kafka: could not read " + partition.topic() + " to its end");
            }
            for (var record : consumer.poll(POLL)) {
                last = key.test(record.key()) ? Optional.ofNullable(record.value()) : last;
            }
        }
        return last;
    }

    /** A bookmark is committed before any result is sent, so records in topics that have none are someone else's. */
    private void adopt() {
        for (var feed : KafkaTarget.FEEDS) {
            if (extentOf(target.topic(feed)).ends().stream().anyMatch(end -> end > 0)) {
                throw unaccounted(target.topic(feed));
            }
        }
        write(List.of(), Bookmark.START);
    }

    /** The topics must hold what the bookmark says, and no more. */
    private void resume(Consumer<String, String> consumer, String json) {
        var stored = Objects.requireNonNullElse(
                JsonMapper.shared().readValue(json, Stored.class).extents(), List.<Extent>of());
        for (var feed : KafkaTarget.FEEDS) {
            var now = extentOf(target.topic(feed));
            for (var then : stored) {
                if (then.topic().equals(now.topic())) {
                    if (first.written(feed) > 0) {
                        then.requireWithin(now);
                    }
                    requireNothingBetween(consumer, then, now);
                }
            }
            now.requireRoomFor(first.written(feed));
        }
    }

    /** Aborted transactions take offsets too, so only reading tells whether a newer bookmark was lost. */
    private void requireNothingBetween(Consumer<String, String> consumer, Extent then, Extent now) {
        for (var partition : now.partitions()) {
            long from = then.end(partition.partition());
            long end = now.end(partition.partition());
            // The first of those offsets marks the commit.
            if (end > from + 1
                    && lastValue(consumer, partition, from, end, _ -> true).isPresent()) {
                throw unaccounted(now.topic());
            }
        }
    }

    private Failure unaccounted(String topic) {
        return new Failure("Kafka: " + topic + " holds records, but " + bookmarks.topic()
                + " has no bookmark for them. Give a new --prefix");
    }

    private Extent extentOf(String topic) {
        return Extent.require(extents, topic);
    }

    @Override
    public Bookmark bookmark() {
        return first;
    }

    /** It looks before it sends, since the producer would have a deleted topic made again. */
    @Override
    public void write(List<Page> pages, Bookmark after) {
        checkBookmark();
        try {
            producer.beginTransaction();
            append(pages.stream().flatMap(this::recordsOf).toList());
            append(List.of(toBookmarks(BOOKMARK, withExtents(after))));
            checkBookmark();
            producer.commitTransaction();
        } catch (KafkaException | CompletionException | IllegalStateException e) {
            throw KafkaTarget.explain(e);
        }
    }

    private Stream<ProducerRecord<String, String>> recordsOf(Page page) {
        var topic = target.topic(page.feed());
        return page.items().stream()
                .map(item -> new ProducerRecord<>(topic, item.required("id").asString(), item.toString()));
    }

    private void append(List<ProducerRecord<String, String>> records) {
        var sent = records.stream().map(this::send).toList();
        producer.flush();
        sent.stream()
                .map(CompletableFuture::join)
                .collect(Collectors.groupingBy(RecordMetadata::topic))
                .forEach((topic, appended) -> extents.put(topic, extentOf(topic).with(appended)));
    }

    private CompletableFuture<RecordMetadata> send(ProducerRecord<String, String> record) {
        var sent = new CompletableFuture<RecordMetadata>();
        var _ = producer.send(record, (place, failure) -> {
            var _ = failure == null ? sent.complete(place) : sent.completeExceptionally(failure);
        });
        return sent;
    }

    private String withExtents(Bookmark bookmark) {
        var ofResults = KafkaTarget.FEEDS.stream().map(target::topic).map(this::extentOf);
        ObjectNode json = JsonMapper.shared().valueToTree(bookmark);
        ObjectNode beside = JsonMapper.shared().valueToTree(new Stored(ofResults.toList()));
        return json.setAll(beside).toString();
    }

    @Override
    public void checkBookmark() {
        try {
            var now = topics.extents(target.topics());
            extents.forEach((topic, known) -> known.requireWithin(Extent.require(now, topic)));
        } catch (CompletionException e) {
            throw KafkaTarget.explain(e);
        }
    }

    /** Leaves an open transaction for the next session to abort, since the broker may be out of reach. */
    @Override
    public void close() {
        producer.close(Duration.ZERO);
        topics.close();
    }

    private ProducerRecord<String, String> toBookmarks(String key, String value) {
        return new ProducerRecord<>(bookmarks.topic(), bookmarks.partition(), key, value);
    }
}
