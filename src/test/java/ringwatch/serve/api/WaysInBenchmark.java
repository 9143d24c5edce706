package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Event;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.iso.Item;
import ringwatch.serve.iso.Pacs002Writer;
import ringwatch.serve.iso.Pacs008Reader;

/**
 * Times what one thread does to read a request's body and to write its reply, with no socket and warm caches, for each format
 * and for small and large bodies.
 */
final class WaysInBenchmark {
    private static final int TRANSFERS = 40_000;
    private static final int ROUNDS = 8;
    private static final EventParser PARSER = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private WaysInBenchmark() {}

    static void main() {
        var bodies = new SampleBodies();
        time("JSON", 1, () -> bodies.json(1), body -> json(BodyType.JSON, body));
        for (int lines : List.of(100, 10_000)) {
            time("NDJSON", lines, () -> bodies.json(lines), body -> json(BodyType.NDJSON, body));
        }
        for (int transactions : List.of(1, 100, 10_000)) {
            time("pacs.008 to pacs.002", transactions, () -> bodies.pacs008(transactions), WaysInBenchmark::xml);
        }
        time("Accounts", 10_000, () -> bodies.accounts(10_000), body -> rows("/v1/accounts", body, PARSER::account));
        time(
                "Identifiers",
                10_000,
                () -> bodies.identifiers(10_000),
                body -> rows("/v1/identifiers", body, PARSER::identifier));
    }

    private static void time(String name, int rows, Supplier<String> body, Function<byte[], Reply> handler) {
        var all = Stream.generate(body)
                .limit(TRANSFERS / rows)
                .map(text -> text.getBytes(UTF_8))
                .toList();
        long leastNanos = Long.MAX_VALUE;
        long garbage = 0;
        long replyBytes = 0;
        for (int round = 0; round < ROUNDS; round++) {
            long beganNanos = THREADS.getCurrentThreadCpuTime();
            long beganBytes = THREADS.getCurrentThreadAllocatedBytes();
            replyBytes = all.stream()
                    .map(handler)
                    .mapToLong(reply -> reply.body().length)
                    .sum();
            leastNanos = Math.min(leastNanos, THREADS.getCurrentThreadCpuTime() - beganNanos);
            garbage = THREADS.getCurrentThreadAllocatedBytes() - beganBytes;
        }
        System.out.printf(
                "%-22s of %,6d: %6.2f us, %,7d bytes of garbage and %d of reply a row%n",
                name, rows, leastNanos / 1e3 / TRANSFERS, garbage / TRANSFERS, replyBytes / TRANSFERS);
    }

    private static Reply json(BodyType type, byte[] body) {
        var batch = RequestRows.read(
                type,
                body,
                Schema.TRANSFER,
                Declarations.NONE,
                new OldResends(PARSER, "BANK:", false, 0, AccountPatterns.NONE));
        return batch.reply(outcomes(batch).map(OutcomeViews::answer).toList());
    }

    private static Reply xml(byte[] body) {
        var batch = RequestRows.of(new OldResends(PARSER, "BANK:", false, 0, AccountPatterns.NONE));
        var items = new ArrayList<Item>();
        int version = Pacs008Reader.read(new ByteArrayInputStream(body), PARSER, item -> {
                    items.add(item);
                    batch.add(item);
                })
                .version();
        var out = new ByteArrayOutputStream();
        var statuses = outcomes(batch).map(OutcomeViews::status).toList();
        Pacs002Writer.write(new Pacs002Writer.Report("R", 0, version, items), statuses, out);
        return Reply.ok(Reply.XML, out.toByteArray());
    }

    private static Reply rows(String path, byte[] body, RequestRows.Parser<Event> parser) {
        var batch = RequestRows.read(BodyType.NDJSON, body, Schema.of("POST", path), Declarations.NONE, parser);
        Invariant.check(batch.faults() == 0, "every row is good");
        return batch.reply(Collections.nCopies(batch.values().size(), new Answer(200, Views.position(1))));
    }

    private static Stream<Outcome> outcomes(RequestRows<Transfer> batch) {
        Invariant.check(batch.faults() == 0, "every transfer is good");
        return batch.values().stream()
                .map(transfer -> new Outcome.Decided(new Row(transfer.id(), 1_500_000_000, List.of(), 0, 1)));
    }
}
