package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.HashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
            if (then == null || then.validEvent().equals(row.validEvent())) {
                return then == null ? Fate.NOT_SENT : Fate.SENT;
            }
            return mayHaveRefused() && table.kind() == FileKind.HISTORY ? Fate.IN_DOUBT : Fate.NOT_SENT;
        };
    }

    @Override
    public void close() throws IOException {
        if (chunks != null) {
            chunks.close();
        }
    }
}
