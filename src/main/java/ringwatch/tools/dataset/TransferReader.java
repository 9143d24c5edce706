package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.serve.iso.Item;
import ringwatch.serve.iso.Pacs008Reader;
import ringwatch.serve.iso.Relayed;
import ringwatch.serve.iso.Totals;
import tools.jackson.databind.json.JsonMapper;

/** Reads a file of live transfers as JSON: CSV, NDJSON or pacs.008, told apart by its name or first character. */
record TransferReader(DataFile file, EventParser parser, Consumer<Entry> each, Consumer<String> notes) {
    private static final int MAX_LINE_BYTES = 1 << 20;
    private static final int SNIFF_BYTES = 1024;
    private static final String JSON_LINES_NAME = "(?is).*\\.(ndjson|jsonl)(\\.gz)?";
    private static final String UTF8_MARK = "\357\273\277";
    private static final List<String> UTF16_MARKS = List.of("\377\376", "\376\377");

    /** Spaces, byte order marks, and the zero bytes of UTF-16. */
    private static final Pattern INVISIBLE = Pattern.compile("[^!-~]+");

    /** A transfer to send, or else the answer that it gets without being sent. */
    record Entry(String place, byte[] json, @Nullable String answer) {}

    /** Sees a CSV file before any of its rows is handed over. */
    interface TableCheck {
        void require(Table table) throws IOException;
    }

    void read(ReadOptions options) {
        read(options, _ -> {});
    }

    /** Throws {@link BadInput} where the file cannot be read on. */
    void read(ReadOptions options, TableCheck check) {
        try {
            int first = firstCharacter(file);
            if ((first == '<' || first == '{') && options.anyGiven()) {
                throw new BadInput(
                        file.path() + " is " + (first == '<' ? "XML" : "NDJSON")
                                + ", and the options for columns, amounts, times and quotes apply only to CSV. Nothing is sent");
            }
            switch (first) {
                case '<' -> readMessage();
                case '{' -> readJsonLines();
                default -> readTable(options, check);
            }
        } catch (IOException e) {
            throw file.unreadable(e);
        }
    }

    /** Or that which the file's name promises. Throws for JSON that cannot be read by lines. */
    static int firstCharacter(DataFile file) throws IOException {
        String start;
        try (var in = file.open()) {
            start = new String(in.readNBytes(SNIFF_BYTES), ISO_8859_1);
        }
        var text = file.path().toString().matches(JSON_LINES_NAME)
                ? "{"
                : INVISIBLE.matcher(start).replaceAll("");
        if (text.startsWith("[{") || text.equals("[]")) {
            throw new BadInput(file.path() + " is a JSON array, expected NDJSON: one transfer on each line");
        } else if (text.startsWith("{") && UTF16_MARKS.stream().anyMatch(start::startsWith)) {
            throw new BadInput(file.path() + " is UTF-16, expected NDJSON in UTF-8. Nothing is sent");
        }
        return text.isEmpty() ? 0 : text.charAt(0);
    }

    private void readTable(ReadOptions options, TableCheck check) throws IOException {
        var table = Table.alone(file, FileKind.LIVE, options, parser);
        check.require(table);
        table.notes().forEach(notes);
        if (options.anyGiven()) {
            notes.accept(file.path().getFileName() + ": " + table.description());
        }
        long skipped = 0;
        try (var rows = table.rows()) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                if (row.isSkipped()) {
                    skipped++;
                } else {
                    each.accept(entry(file.at(row.line()), row));
                }
            }
        }
        if (skipped > 0) {
            notes.accept(table.skipNote(skipped));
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

    private void readJsonLines() throws IOException {
        try (var in = new BufferedInputStream(file.open())) {
            var line = new ByteArrayOutputStream();
            boolean more = true;
            for (long number = 1; more; number++) {
                more = readLine(in, line);
                var json =
                        line.size() > MAX_LINE_BYTES ? line.toString(ISO_8859_1) : unmarked(line.toString(ISO_8859_1));
                if (json.length() > MAX_LINE_BYTES || !json.isBlank()) {
                    each.accept(entry(file.at(number), json.getBytes(ISO_8859_1)));
                }
            }
        }
    }

    /** Files that were joined have a byte order mark each. */
    private static String unmarked(String line) {
        int from = 0;
        while (line.startsWith(UTF8_MARK, from)) {
            from += UTF8_MARK.length();
        }
        return line.substring(from);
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
    private void readMessage() throws IOException {
        IntPredicate mayRecur;
        try (var in = file.open()) {
            mayRecur = Pacs008Reader.survey(in, parser);
        } catch (BadInput e) {
            throw new BadInput(file.path() + ": " + e.getMessage());
        }
        var numbers = new AtomicLong();
        try (var in = file.open()) {
            var summary = Pacs008Reader.read(
                    in,
                    parser,
                    mayRecur,
                    item -> each.accept(
                            relayed(file.path() + ": transaction " + numbers.incrementAndGet() + ": ", item)));
            Totals.report(file.path(), summary.mismatches(), notes);
        }
    }

    private static Entry relayed(String place, Item item) {
        try {
            return entry(place, JsonMapper.shared().writeValueAsBytes(Relayed.fieldsOf(item)));
        } catch (BadInput e) {
            return invalid(place, "", String.valueOf(e.getMessage()));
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
