package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Function;

/**
 * An import of the same bytes in another dialect, or by an earlier release. A cluster remembers its chunks, and not which of
 * their rows were refused, so this tells what became of each.
 */
public interface OtherReading extends Closeable {
    /** Where readings differ about a row, the last of these counts. */
    enum Fate {
        NOT_SENT,
        /** As it is read now. It is saved, unless its id was taken. */
        SENT,
        /** Only the cluster can tell. */
        IN_DOUBT
    }

    SavedChunks saved();

    /** Whether it may have refused a row that is {@link Fate#SENT}, for a column that is ignored today. */
    default boolean mayHaveRefused() {
        return false;
    }

    /** Takes the chunks of today's reading in order. The function is for their valid rows, on any thread. */
    Function<TableRow, Fate> fatesOf(Chunks.Rows chunk) throws IOException;

    @Override
    default void close() throws IOException {}
}
