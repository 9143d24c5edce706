package ringwatch.dataset;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import ringwatch.client.CallFailed;
import ringwatch.client.RingwatchClient;
import ringwatch.ingest.Intake;
import ringwatch.input.BadInput;
import ringwatch.input.Fields;
import ringwatch.input.Names;
import ringwatch.iso.Pacs008Reader;
import ringwatch.loop.Nanos;
import tools.jackson.databind.json.JsonMapper;

/**
 * Submits a file of transfers: CSV, NDJSON or pacs.008, told apart by its name or first character.
 *
 * <p>Only one request is under way at a time, and its lines are settled before the next is sent. So positions follow the
 * file's order, and the file cannot flood the cluster.
 */
public final class Submitter {
    private static final int BATCH_TRANSFERS = 2000;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_LINE_BYTES = 1 << 20;
    private static final long QUICK_NANOS = Nanos.millis(45);
    private static final int SNIFF_BYTES = 1024;
    private static final String JSON_LINES_NAME = "(?is).*\\.(ndjson|jsonl)(\\.gz)?";
    private static final byte[] UTF8_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    /** Hears the answers in the file's order. */
    public interface Listener {
        void answers(List<String> lines);

        /** A transfer that is not saved, with its place in the file. */
        void problem(String message);
    }

    /** A transfer to send, or else the answer that it gets without being sent. */
    private record Entry(
            String place, byte[] json, @Nullable String answer) {}

    private final RingwatchClient client;
    private final DataFile file;
    private final Listener listener;
    private final List<Entry> batch = new ArrayList<>();
    private int batchBytes;
    private boolean clean = true;

    public Submitter(RingwatchClient client, Path file, Listener listener) throws IOException {
        this.client = client;
        this.file = new DataFile(file);
        this.listener = listener;
    }

    /** Tells whether every transfer was saved. */
    public boolean submit(ReadOptions options) throws IOException {
        try {
            switch (file.path().toString().matches(JSON_LINES_NAME) ? '{' : firstCharacter()) {
                case '<' -> submitMessage();
                case '{' -> submitJsonLines();
                default -> submitTable(options);
            }
        } catch (BadInput e) {
            flush();
            throw e;
        } catch (IOException e) {
            flush();
            throw file.unreadable(e);
        }
        flush();
        return clean;
    }

    /** Passes over byte order marks, and the zero bytes of UTF-16. */
    private int firstCharacter() throws IOException {
        try (var in = file.open()) {
            for (byte b : in.readNBytes(SNIFF_BYTES)) {
                if (b > ' ') {
                    return b;
                }
            }
            return 0;
        }
    }

    private void submitTable(ReadOptions options) throws IOException {
        var table = new Table(file, FileKind.LIVE, options);
        Table.requireMapped(options.columns(), List.of(table));
        try (var rows = table.rows()) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                add(entry(file.at(row.line()), row));
            }
        }
    }

    private static Entry entry(String place, Fields row) {
        var json = JsonMapper.shared().createObjectNode();
        try {
            for (var column : FileKind.LIVE.columns()) {
                var text = row.get(column);
                if (text != null && !text.isEmpty()) {
                    json.put(column, text);
                }
            }
        } catch (BadInput e) {
            return invalid(place, json.path("id").asString(""), String.valueOf(e.getMessage()));
        }
        return entry(place, JsonMapper.shared().writeValueAsBytes(json));
    }

    private static Entry entry(String place, byte[] json) {
        return json.length > MAX_LINE_BYTES
                ? invalid(place, "", "the transfer is past the limit of " + MAX_LINE_BYTES + " bytes")
                : new Entry(place, json, null);
    }

    private void submitJsonLines() throws IOException {
        try (var in = new BufferedInputStream(file.open())) {
            in.mark(UTF8_MARK.length);
            if (!Arrays.equals(in.readNBytes(UTF8_MARK.length), UTF8_MARK)) {
                in.reset();
            }
            var line = new ByteArrayOutputStream();
            boolean more = true;
            for (long number = 1; more; number++) {
                more = readLine(in, line);
                if (line.size() > MAX_LINE_BYTES
                        || !line.toString(StandardCharsets.ISO_8859_1).isBlank()) {
                    add(entry(file.at(number), line.toByteArray()));
                }
            }
        }
    }

    /** Keeps the bytes as they are, for the server to judge, but no more than shows that a line is too long. */
    private static boolean readLine(InputStream in, ByteArrayOutputStream line) throws IOException {
        line.reset();
        int b = in.read();
        for (; b >= 0 && b != '\n'; b = in.read()) {
            if (line.size() <= MAX_LINE_BYTES) {
                line.write(b);
            }
        }
        return b >= 0;
    }

    /** A message is read to its end first, because one that is not well formed is refused whole. */
    private void submitMessage() throws IOException {
        try (var in = file.open()) {
            Pacs008Reader.read(in, _ -> {});
        } catch (BadInput e) {
            throw new BadInput(file.path() + ": " + e.getMessage());
        }
        var numbers = new AtomicLong();
        try (var in = file.open()) {
            Pacs008Reader.read(
                    in,
                    fields -> add(entry(file.path() + ": transaction " + numbers.incrementAndGet() + ": ", fields)));
        }
    }

    private void add(Entry entry) {
        batch.add(entry);
        batchBytes += entry.json().length;
        if (batch.size() == BATCH_TRANSFERS || batchBytes > MAX_BATCH_BYTES) {
            flush();
        }
    }

    /**
     * A node paces a large request itself, but lets a small one in at once, which is too much for a cold or slow machine.
     * So a few lines go in requests that grow while their answers are quick.
     */
    private void flush() {
        int size = batch.size() > Intake.MAX_UNPACED ? batch.size() : 1;
        while (!batch.isEmpty()) {
            var next = batch.subList(0, Math.min(size, batch.size()));
            long sentNanos = System.nanoTime();
            send(next);
            size = System.nanoTime() - sentNanos < QUICK_NANOS ? 2 * size : Math.max(1, size / 2);
            next.clear();
        }
        batchBytes = 0;
    }

    private void send(List<Entry> entries) {
        var transfers = entries.stream()
                .filter(entry -> entry.answer() == null)
                .map(Entry::json)
                .toList();
        var replies = transfers.isEmpty()
                ? List.<String>of().iterator()
                : client.submitLines(transfers).join().orThrow().text().lines().iterator();
        var answers = entries.stream()
                .map(entry -> Objects.requireNonNullElseGet(entry.answer(), replies::next))
                .toList();
        listener.answers(answers);
        for (int i = 0; i < answers.size(); i++) {
            check(entries.get(i).place(), answers.get(i));
        }
    }

    private void check(String place, String answer) {
        var json = JsonMapper.shared().readTree(answer);
        int status = json.path("status").asInt(0);
        var problem = place + json.path("detail").asString(answer);
        if (status == 400 || status == 409) {
            clean = false;
            listener.problem(problem);
        } else if (status != 200 && status != 202) {
            // Going on would put later transfers before this one.
            throw new CallFailed(problem + ". Stopped; submitting the file again is safe");
        }
    }

    private static Entry invalid(String place, String id, String detail) {
        var answer = JsonMapper.shared().createObjectNode();
        if (!id.isEmpty() && id.length() <= 2 * Names.MAX_ID_CHARS) {
            answer.put("id", id);
        }
        answer.put("type", "about:blank")
                .put("title", "Bad Request")
                .put("status", 400)
                .put("detail", detail);
        return new Entry(place, new byte[0], answer.toString());
    }
}
