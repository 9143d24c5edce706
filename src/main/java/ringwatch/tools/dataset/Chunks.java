package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;

/** One pass over a table in numbered chunks. A cluster remembers them by number, so where they are cut must not change. */
public final class Chunks implements Closeable {
    /** As they are written. */
    private static final int MAX_CHARS = 500_000;

    /** With three bytes to a character, and one more row, this stays below a chunk's limit. */
    private static final int MAX_COMPOSED_CHARS = 600_000;

    /** It has at least one row. */
    public record Rows(int number, List<TableRow> rows) {}

    private final Table.Rows rows;
    private int number;
    private @Nullable String stopped;

    Chunks(Table table) throws IOException {
        rows = table.rows();
    }

    /** Null at the end, and where reading has {@linkplain #stopped stopped}. */
    @Nullable
    Rows next() throws IOException {
        var chunk = new ArrayList<TableRow>();
        try {
            if (stopped == null) {
                fill(chunk);
            }
            return chunk.isEmpty() ? null : new Rows(number++, chunk);
        } catch (BadInput e) {
            // The unfinished chunk stays unsent: after a passing read error, its number would hide the rest of it.
            stopped = e.getMessage()
                    + (chunk.isEmpty()
                            ? ""
                            : ". Nothing from line " + chunk.getFirst().line() + " on is loaded");
            return null;
        }
    }

    /** The cause, if reading has ended before the file. */
    Optional<String> stopped() {
        return Optional.ofNullable(stopped);
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }

    private void fill(List<TableRow> chunk) throws IOException {
        int chars = 0;
        int composedChars = 0;
        for (var row = rows.next(); row != null; row = rows.next()) {
            chunk.add(row);
            chars += row.chars();
            composedChars += row.composedChars();
            if (chunk.size() == ChunkLoader.CHUNK_EVENTS || chars > MAX_CHARS) {
                return;
            } else if (composedChars > MAX_COMPOSED_CHARS) {
                rows.cutEarly();
                return;
            }
        }
    }
}
