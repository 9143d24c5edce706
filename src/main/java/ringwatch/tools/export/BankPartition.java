package ringwatch.tools.export;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.json.JsonMapper;

/** One partition of a bank's transfers. One request is under way at a time, and is sent again until every line has its last answer. */
final class BankPartition {
    private static final int MAX_LINES = 1000;
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_QUEUED_BYTES = 2 * MAX_REQUEST_BYTES;
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration COMPLAIN_EVERY = Duration.ofMinutes(1);

    /** Some records' replies in order, and the offset that follows those records. */
    record Answered(List<ProducerRecord<byte[], byte[]>> replies, OffsetAndMetadata next) {}

    private final String bank;
    private final String replyTopic;
    private final BooleanSupplier replyTopicExists;
    private final RingwatchClient client;
    private final Log log;
    private final Queue<TransferRecord> queued = new ArrayDeque<>();
    private final List<TransferRecord> sent = new ArrayList<>();
    private @Nullable CompletableFuture<Optional<Reply>> answer;
    private @Nullable CompletableFuture<Reply> request;
    /** Replies that Kafka has refused. No later one may pass them. */
    private @Nullable Answered refused;

    private long queuedBytes;
    private boolean hasReplyTopic;
    private long dueNanos = System.nanoTime();
    private long complainedNanos = dueNanos - COMPLAIN_EVERY.toNanos();

    BankPartition(String bank, String replyTopic, BooleanSupplier replyTopicExists, RingwatchClient client, Log log) {
        this.bank = bank;
        this.replyTopic = replyTopic;
        this.replyTopicExists = replyTopicExists;
        this.client = client;
        this.log = log;
    }

    void add(List<ConsumerRecord<byte[], byte[]>> records) {
        for (var record : records) {
            var next = TransferRecord.of(record);
            queued.add(next);
            queuedBytes += next.bytes();
        }
    }

    boolean isFull() {
        return queuedBytes > MAX_QUEUED_BYTES;
    }

    boolean isBusy() {
        return answer != null && refused == null;
    }

    void sendNext() {
        if (answer != null
                || refused != null
                || (sent.isEmpty() && queued.isEmpty())
                || System.nanoTime() - dueNanos < 0) {
            return;
        }
        hasReplyTopic = hasReplyTopic || replyTopicExists.getAsBoolean();
        if (!hasReplyTopic) {
            pause("there is no topic " + replyTopic + ", or the bridge may not see it");
            return;
        }
        if (sent.isEmpty()) {
            for (int bytes = 0; !queued.isEmpty() && sent.size() < MAX_LINES && bytes < MAX_REQUEST_BYTES; ) {
                sent.add(queued.remove());
                bytes += sent.getLast().bytes();
                queuedBytes -= sent.getLast().bytes();
            }
        }
        var lines = sent.stream().flatMap(each -> each.line().stream()).toList();
        request = lines.isEmpty() ? null : client.submitLines(lines, call -> call.forBank(bank));
        answer =
                request == null ? CompletableFuture.completedFuture(Optional.empty()) : request.thenApply(Optional::of);
    }

    boolean wasRefused() {
        return refused != null;
    }

    void onWrittenAlone(Answered batch, Optional<String> refusal) {
        refused = refusal.isPresent() ? batch : null;
        refusal.ifPresent(cause -> pause(replyTopic + " refuses a reply: " + cause));
    }

    Optional<Answered> takeAnswered() {
        if (refused != null) {
            return Optional.of(refused).filter(_ -> System.nanoTime() - dueNanos >= 0);
        }

        var ended = answer;
        if (ended == null || !ended.isDone()) {
            return Optional.empty();
        }
        answer = null;
        try {
            return ended.join()
                    .map(this::lastAnswersIn)
                    .orElse(Optional.of(List.of()))
                    .map(this::answered);
        } catch (CompletionException e) {
            pause(String.valueOf(e.getCause()));
            return Optional.empty();
        }
    }

    void giveUp() {
        if (request != null) {
            request.cancel(false);
        }
    }

    private Optional<List<String>> lastAnswersIn(Reply reply) {
        if (reply.status() == 401) {
            throw new Failure("The cluster no longer takes the bridge's token: "
                    + reply.text().strip());
        }
        var lines = reply.text().lines().toList();
        var open = reply.status() == 200
                ? lines.stream().filter(line -> !isLast(line)).findFirst()
                : Optional.of(reply.text().strip());
        open.ifPresent(this::pause);
        return Optional.of(lines).filter(_ -> open.isEmpty());
    }

    /** Inside a JSON string a quote is escaped, so that text can only be the field itself. */
    private static boolean isLast(String line) {
        return line.contains("\"status\":200")
                || List.of(400, 409, 413)
                        .contains(JsonMapper.shared()
                                .readTree(line)
                                .path("status")
                                .asInt(0));
    }

    private Answered answered(List<String> lines) {
        var next = lines.iterator();
        var batch = new Answered(
                sent.stream().map(each -> each.replyIn(replyTopic, next)).toList(),
                sent.getLast().next());
        sent.clear();
        return batch;
    }

    private void pause(String cause) {
        long now = System.nanoTime();
        dueNanos = now + PAUSE.toNanos();
        if (now - complainedNanos >= COMPLAIN_EVERY.toNanos()) {
            complainedNanos = now;
            log.say("The transfers of " + bank + " wait: " + cause);
        }
    }
}
