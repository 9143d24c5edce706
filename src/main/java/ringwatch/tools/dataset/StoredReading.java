package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.HashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;

/** An import whose dialect the cluster has. Reading the file in that dialect again, in step, shows exactly what it sent. */
final class StoredReading implements OtherReading {
    private final Table table;
    private final SavedChunks saved;
    private @Nullable Chunks chunks;
    private Chunks.@Nullable Rows current;

    StoredReading(Table table, SavedChunks saved) {
        this.table = table;
        this.saved = saved;
    }

    @Override
    public SavedChunks saved() {
        return saved;
    }

    @Override
    public boolean mayHaveRefused() {
        return !table.dialect().isClosed();
    }

    @Override
    public Function<TableRow, Fate> fatesOf(Chunks.Rows chunk) throws IOException {
        if (chunks == null) {
            chunks = new Chunks(table);
            current = chunks.next();
        }
        var sent = new HashMap<Long, TableRow>();
        for (; current != null; current = chunks.next()) {
            if (saved.numbers().contains(current.number())) {
                current.rows().forEach(row -> sent.put(row.line(), row));
            }
            if (current.rows().getLast().line() >= chunk.rows().getLast().line()) {
                break;
            }
        }
        return row -> {
            var then = sent.get(row.line());
            return then != null
                            && then.validEvent().filter(it -> isSentAs(it, row)).isPresent()
                    ? Fate.SENT
                    : Fate.NOT_SENT;
        };
    }

    /** Release 0.3.0 may have taken a transfer's zone from a column that this reading ignores. So the id alone tells which it sent. */
    private boolean isSentAs(Event then, TableRow row) {
        return row.validEvent()
                .filter(now -> now.equals(then)
                        || (mayHaveRefused()
                                && then instanceof Event.History(var first)
                                && now instanceof Event.History(var second)
                                && first.id().equals(second.id())))
                .isPresent();
    }

    @Override
    public void close() throws IOException {
        if (chunks != null) {
            chunks.close();
        }
    }
}
