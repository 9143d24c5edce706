package ringwatch.tools.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.json.JsonMapper;

/** Records that follow each other in one partition. They go to the cluster as one request, and those with no last answer go again. */
final class TransferBatch {
    private final TopicPartition partition;
    private final List<TransferRecord> records;

    /** One for each record that has a line. */
    private final List<String> answers = new ArrayList<>();

    private final List<byte[]> lines;
    private List<Integer> open;
    private @Nullable CompletableFuture<Reply> request;

    TransferBatch(TopicPartition partition, List<TransferRecord> records) {
        this.partition = partition;
        this.records = records;
        lines = records.stream().flatMap(record -> record.line().stream()).toList();
        lines.forEach(_ -> answers.add(""));
        open = IntStream.range(0, lines.size()).boxed().toList();
    }

    TopicPartition partition() {
        return partition;
    }

    TransferRecord last() {
        return records.getLast();
    }

    void send(RingwatchClient client, String bank) {
        request = open.isEmpty()
                ? null
                : client.submitLines(open.stream().map(lines::get).toList(), call -> call.forBank(bank));
    }

    /** Waits for the request. Gives the cause if some record has no last answer yet. */
    Optional<String> await() {
        try {
            return request == null ? Optional.empty() : take(request.join());
        } catch (CompletionException e) {
            return Optional.of(String.valueOf(e.getCause()));
        }
    }

    Stream<ProducerRecord<byte[], byte[]>> repliesIn(String topic) {
        var next = answers.iterator();
        return records.stream().map(record -> record.replyIn(topic, next));
    }

    private Optional<String> take(Reply reply) {
        if (reply.status() == 401) {
            throw new Failure("The cluster no longer takes the bridge's token: "
                    + reply.text().strip());
        } else if (reply.status() != 200) {
            return Optional.of(reply.text().strip());
        }
        var newer = reply.text().lines().iterator();
        open.forEach(line -> answers.set(line, newer.next()));
        open = open.stream().filter(line -> !isLast(answers.get(line))).toList();
        return open.stream().findFirst().map(answers::get);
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
}
