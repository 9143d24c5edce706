package ringwatch.serve.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Fields;
import ringwatch.pipeline.ingest.Intake;

/** The rows of one request, each either a value or a fault, so that a bad one spoils no other. */
final class RequestRows<T> {
    private static final int MAX_ECHOED_ID_CHARS = 256;

    private record Line(@Nullable String id, @Nullable Problem fault) {}

    /** Both methods may throw {@link BadInput}, or a {@link Problem} of that row. */
    @FunctionalInterface
    interface Parser<T> {
        T parse(Fields row);

        /** For a row that is refused, as far as it was read. */
        default T recover(Fields row, BadInput refusal) {
            throw refusal;
        }
    }

    private final Parser<T> parser;
    private final boolean single;
    private final List<Line> lines = new ArrayList<>();
    private final List<T> values = new ArrayList<>();

    private RequestRows(Parser<T> parser, boolean single) {
        this.parser = parser;
        this.single = single;
    }

    /** An empty batch, which answers in lines. */
    static <T> RequestRows<T> of(Parser<T> parser) {
        return new RequestRows<>(parser, false);
    }

    /** Likewise, for {@link #addValue} alone. */
    static <T> RequestRows<T> ofValues() {
        return of(_ -> {
            throw new IllegalStateException("These rows have no fields");
        });
    }

    /** Reads NDJSON, or else one JSON object. */
    static <T> RequestRows<T> read(Call call, Declarations declared, Parser<T> parser) {
        return read(call.body().type(), call.body().take(), call.route().schema(), declared, parser);
    }

    static <T> RequestRows<T> read(BodyType type, byte[] body, Schema schema, Declarations declared, Parser<T> parser) {
        var batch = new RequestRows<>(parser, type != BodyType.NDJSON);
        if (batch.single) {
            batch.addJson(new JsonRow(schema, declared), body, 0, body.length);
        } else {
            batch.addLines(body, schema, declared);
        }
        return batch;
    }

    void add(Fields row) {
        add(row, () -> {
            try {
                return parser.parse(row);
            } catch (BadInput refusal) {
                return parser.recover(row, refusal);
            }
        });
    }

    /** Those of the good rows, in order. */
    List<T> values() {
        return values;
    }

    int faults() {
        return lines.size() - values.size();
    }

    /** Makes faults of some of the values after all. */
    void refuse(Map<T, Problem> faults) {
        var value = values.iterator();
        lines.replaceAll(line -> line.fault() == null ? new Line(line.id(), faults.get(value.next())) : line);
        values.removeIf(faults::containsKey);
    }

    /** One result for each row, given one for each of {@link #values()}. */
    <R> List<R> results(List<R> ofValues, Function<Problem, R> ofFault) {
        var next = ofValues.iterator();
        var results = new ArrayList<R>(lines.size());
        for (var line : lines) {
            results.add(line.fault() == null ? next.next() : ofFault.apply(line.fault()));
        }
        return results;
    }

    /** The reply, given an answer for each of {@link #values()}. A row's id is given back as it was sent. */
    Reply reply(List<Answer> ofValues) {
        var answers = results(ofValues, Problem::answer);
        if (single) {
            return answers.getFirst().withId(lines.getFirst().id()).reply();
        }
        return Reply.ok(Reply.NDJSON, Json.bytes(json -> {
            for (int i = 0; i < answers.size(); i++) {
                answers.get(i).withId(lines.get(i).id()).writeLine(json);
            }
        }));
    }

    private void addLines(byte[] body, Schema schema, Declarations declared) {
        boolean marked = body.length > 2 && body[0] == (byte) 0xef && body[1] == (byte) 0xbb && body[2] == (byte) 0xbf;
        for (int start = marked ? 3 : 0; start < body.length; start++) {
            if (body[start] != '\n' && body[start] != '\r' && body[start] != ' ' && body[start] != '\t') {
                int end = start;
                while (end < body.length && body[end] != '\n') {
                    end++;
                }
                addJson(new JsonRow(schema, declared), body, start, end);
                start = end;
            }
        }
    }

    private void addJson(JsonRow row, byte[] body, int from, int to) {
        add(row, () -> {
            try {
                return parser.parse(row.read(body, from, to));
            } catch (BadInput refusal) {
                return parser.recover(row, row.asSent(refusal));
            }
        });
    }

    /** For a row that has no fields. */
    void addValue(Supplier<T> parse) {
        add(_ -> null, parse);
    }

    void addFault(Problem fault) {
        addValue(() -> {
            throw fault;
        });
    }

    static Problem tooMany() {
        return new Problem(413, "body: got over " + Intake.MAX_EVENTS + " rows. Send them in several requests");
    }

    private void add(Fields asFarAsRead, Supplier<T> parse) {
        if (lines.size() == Intake.MAX_EVENTS) {
            throw tooMany();
        }
        Problem fault = null;
        try {
            values.add(parse.get());
        } catch (BadInput e) {
            fault = new Problem(400, String.valueOf(e.getMessage()));
        } catch (Problem ofThisRow) {
            fault = ofThisRow;
        }
        lines.add(new Line(id(asFarAsRead), fault));
    }

    private static @Nullable String id(Fields row) {
        try {
            var id = row.get("id");
            return id == null || id.isEmpty() || id.length() > MAX_ECHOED_ID_CHARS ? null : id;
        } catch (BadInput _) {
            return null;
        }
    }
}
