package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.client.CallFailed;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.TransferReader.Entry;
import tools.jackson.databind.json.JsonMapper;

/**
 * Submits a file of transfers.
 *
 * <p>Only one request is under way at a time, and its lines are settled before the next is sent. So positions follow the
 * file's order, and the file cannot flood the cluster.
 */
public final class Submitter {
    private static final int BATCH_TRANSFERS = 2000;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Hears the answers in the file's order. */
    public interface Listener {
        void answers(List<String> lines);

        /** What is not saved: a transfer, with its place in the file, or whole columns. */
        void problem(String message);
    }

    private final RingwatchClient client;
    private final EventParser parser;
    private final DataFile file;
    private final Listener listener;
    private final List<Entry> batch = new ArrayList<>();
    private int batchBytes;
    private boolean clean = true;

    public Submitter(RingwatchClient client, EventParser parser, Path file, Listener listener) throws IOException {
        this.client = client;
        this.parser = parser;
        this.file = new DataFile(file);
        this.listener = listener;
    }

    /** Tells whether every transfer was saved. */
    public boolean submit(ReadOptions options) {
        try {
            new TransferReader(file, parser, this::add, listener::problem).read(options, table -> {
                BankIds.requireNoTwins(client, table, options);
                LineIds.requireUnmoved(client, table);
            });
        } catch (BadInput e) {
            flush();
            throw e;
        }
        flush();
        return clean;
    }

    private void add(Entry entry) {
        batch.add(entry);
        batchBytes += entry.json().length;
        if (batch.size() == BATCH_TRANSFERS || batchBytes > MAX_BATCH_BYTES) {
            flush();
        }
    }

    private void flush() {
        var size = new RequestSize(batch.size());
        while (!batch.isEmpty()) {
            var next = batch.subList(0, Math.min(size.lines(), batch.size()));
            long sentNanos = System.nanoTime();
            send(next);
            size.onAnswered(System.nanoTime() - sentNanos);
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
            check(entries.get(i), answers.get(i));
        }
    }

    private void check(Entry entry, String answer) {
        var json = JsonMapper.shared().readTree(answer);
        int status = json.path("status").asInt(0);
        var problem = entry.place() + json.path("detail").asString(answer);
        if (status == 400 || status == 409) {
            clean = false;
            listener.problem(problem);
        } else if (status != 200 && status != 202) {
            // Going on would put later transfers before this one.
            throw new CallFailed(problem + ". Stopped; submitting the file again is safe");
        }
    }
}
