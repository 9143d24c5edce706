package ringwatch.tools.export;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    private final Producer<String, String> producer;
    private final KafkaTopics topics;
    private final KafkaTarget target;
    private final TopicPartition bookmarks;

    /** How far each topic is known to have reached, by its name. */
    private final Map<String, Extent> extents = new TreeMap<>();

    /** Those of the topics that earlier runs wrote to, and this one does not. */
    private List<Extent> resting = List.of();

    private final List<String> doubts = new ArrayList<>();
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
        try (var reader = new KafkaReader(target.consumer())) {
            var found = reader.lastValue(bookmarks, claim + 1, BOOKMARK);
            first = found.map(Bookmark::parse).orElse(Bookmark.START);
            // A topic that has had results is never made again: its readers would miss them.
            topics.createMissing(target.feeds().stream()
                    .filter(feed -> first.written(feed) == 0)
                    .map(feed -> KafkaTopics.Topic.ofResults(target.topic(feed)))
                    .toList());
            extents.putAll(topics.extents(target.topics()));
            found.ifPresentOrElse(json -> resume(reader, json), this::adopt);
        } catch (Failure failure) {
            // Fails if a rival has come since, in which case any strange records are its own.
            var _ = claim();
            throw failure;
        }
    }

    /** Commits a record that lies after every earlier bookmark. Whoever has read it has missed none, however a broker lags. */
    private long claim() {
        producer.beginTransaction();
        var sent = send(toBookmarks(CLAIM, ""));
        producer.commitTransaction();
        return sent.join().offset();
    }

    /** A bookmark is committed before any result is sent, so records in topics that have none are someone else's. */
    private void adopt() {
        for (var feed : target.feeds()) {
            if (extentOf(target.topic(feed)).ends().stream().anyMatch(end -> end > 0)) {
                throw unaccounted(target.topic(feed));
            }
        }
        write(List.of(), Bookmark.START);
    }

    /** The topics must hold what the bookmark says, and no more. */
    private void resume(KafkaReader reader, String json) {
        List<Extent> stored = Objects.requireNonNullElse(
                JsonMapper.shared().readValue(json, Stored.class).extents(), List.of());
        resting = stored.stream()
                .filter(extent -> !extents.containsKey(extent.topic()))
                .toList();
        var uncounted = target.feeds().stream()
                .filter(feed ->
                        stored.stream().noneMatch(extent -> extent.topic().equals(target.topic(feed))))
                .toList();
        var known = new ArrayList<>(stored);
        if (!uncounted.isEmpty()) {
            known.addAll(target.countedOnce(json, () -> count(reader, uncounted)));
        }
        for (var feed : target.feeds()) {
            var now = extentOf(target.topic(feed));
            for (var then : known) {
                if (then.topic().equals(now.topic())) {
                    if (first.written(feed) > 0) {
                        then.requireWithin(now);
                    }
                    requireNothingBetween(reader, then, now);
                }
            }
        }
        if (!uncounted.isEmpty()) {
            write(List.of(), first);
        }
    }

    /** Gives extents to the feeds of which a bookmark has only counts, if the topics bear those out. It reads all their records. */
    private List<Extent> count(KafkaReader reader, List<Feed> feeds) {
        for (var feed : feeds) {
            var now = extentOf(target.topic(feed));
            long kept = now.partitions().stream()
                    .mapToLong(partition -> reader.count(partition, 0, now.end(partition.partition())))
                    .sum();
            if (kept > first.written(feed)) {
                throw unaccounted(now.topic());
            } else if (kept + reader.expired(now) < first.written(feed)) {
                throw Extent.lost(now.topic());
            } else if (kept < first.written(feed)) {
                doubts.add("Kafka: " + (first.written(feed) - kept) + " records that an earlier release wrote to "
                        + now.topic()
                        + " are gone, and are taken for expired. If Kafka had an unclean election or lost a disk,"
                        + " some may be lost: export all anew with a new --prefix");
            }
        }
        return extentsOf(feeds).toList();
    }

    private Stream<Extent> extentsOf(List<Feed> feeds) {
        return feeds.stream().map(target::topic).map(this::extentOf);
    }

    /** Aborted transactions take offsets too, so only reading tells whether a newer bookmark was lost. */
    private void requireNothingBetween(KafkaReader reader, Extent then, Extent now) {
        for (var partition : now.partitions()) {
            long from = then.end(partition.partition());
            long end = now.end(partition.partition());
            // The first of those offsets marks the commit.
            if (end > from + 1 && reader.count(partition, from, end) > 0) {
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

    @Override
    public List<String> doubts() {
        return doubts;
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
                .map(item -> new ProducerRecord<>(topic, page.feed().keyOf(item), item.toString()));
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
        ObjectNode json = JsonMapper.shared().valueToTree(bookmark);
        ObjectNode beside = JsonMapper.shared()
                .valueToTree(new Stored(Stream.concat(extentsOf(target.feeds()), resting.stream())
                        .toList()));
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
