package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * A record of a bank's topic. It becomes exactly one line of a request, or is answered here. So no record can spoil another's answer.
 *
 * @param bytes about what it took in memory. Of one that is too large, only the key is kept
 */
record TransferRecord(
        int partition,
        long offset,
        Optional<Integer> leaderEpoch,
        byte @Nullable [] key,
        List<Header> headers,
        int bytes,
        Optional<byte[]> line) {
    /** In each reply: the partition and offset of its record. */
    static final String SOURCE_HEADER = "ringwatch-record";

    /** With its key and headers, which its reply repeats. */
    private static final int MAX_BYTES = 64 << 10;

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private static final int OVERHEAD_BYTES = 200;
    private static final int HEADER_OVERHEAD_BYTES = 4;

    static TransferRecord of(ConsumerRecord<byte[], byte[]> record) {
        int bytes =
                OVERHEAD_BYTES + Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
        for (var header : record.headers()) {
            bytes += HEADER_OVERHEAD_BYTES
                    + header.key().length()
                    + (header.value() == null ? 0 : header.value().length);
        }
        boolean fits = bytes <= MAX_BYTES;
        return new TransferRecord(
                record.partition(),
                record.offset(),
                record.leaderEpoch(),
                record.serializedKeySize() <= MAX_BYTES ? record.key() : null,
                fits ? List.of(record.headers().toArray()) : List.of(),
                bytes,
                fits && record.value() != null ? lineOf(withoutByteOrderMark(record.value())) : Optional.empty());
    }

    /** Takes the next of the cluster's answers, if it was sent. */
    ProducerRecord<byte[], byte[]> replyIn(String topic, Iterator<String> answers) {
        var answer = line.isPresent()
                ? answers.next()
                : bytes <= MAX_BYTES
                        ? problem(400, "Bad Request", "record: expected one JSON object in UTF-8")
                        : problem(413, "Content Too Large", "record: got over 64 KiB with its key and headers");
        var own = new ArrayList<>(headers);
        own.add(new RecordHeader(SOURCE_HEADER, (partition + ":" + offset).getBytes(UTF_8)));
        return new ProducerRecord<>(topic, null, key, answer.getBytes(UTF_8), own);
    }

    private static byte[] withoutByteOrderMark(byte[] value) {
        return Arrays.mismatch(value, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
                ? Arrays.copyOfRange(value, BYTE_ORDER_MARK.length, value.length)
                : value;
    }

    /** A line end within a string is no JSON, and must not become a space of an id. */
    private static Optional<byte[]> lineOf(byte[] value) {
        var line = value.clone();
        int first = -1;
        boolean hadLineEnd = false;
        for (int i = 0; i < line.length; i++) {
            if (line[i] == '\n' || line[i] == '\r') {
                hadLineEnd = true;
                line[i] = ' ';
            } else if (first < 0 && line[i] != ' ' && line[i] != '\t') {
                first = i;
            }
        }
        return first >= 0 && line[first] == '{' && (!hadLineEnd || isJson(value))
                ? Optional.of(line)
                : Optional.empty();
    }

    private static boolean isJson(byte[] value) {
        try {
            JsonMapper.shared().readTree(value);
            return true;
        } catch (JacksonException _) {
            return false;
        }
    }

    private static String problem(int status, String title, String detail) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("type", "about:blank")
                .put("title", title)
                .put("status", status)
                .put("detail", detail)
                .toString();
    }
}
