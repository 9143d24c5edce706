package ringwatch.serve.query;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Precondition;

/**
 * What an import needs to know, so that it undoes nothing. A file's rows count as of the position at which its import began:
 * whatever others have done to a thing since then stands. Any thread may call.
 */
public interface Imports {
    /**
     * What the ledger has of a file.
     *
     * @param position the last one of the log
     * @param chunks the numbers of those that are saved
     * @param trail empty unless its import was {@linkplain Event.ImportBegan begun}
     */
    record File(long position, List<Integer> chunks, Optional<ImportTrail> trail) {}

    /**
     * A chunk's rows, judged at a position. They must not be saved above a change that contradicts them and came after it.
     *
     * @param rows those to save
     * @param overtaken the indexes of those left out that have not been in force at any time since the import began
     */
    record Sifted(long position, List<Event> rows, List<Integer> overtaken) {}

    CompletableFuture<Read<File>> file(String digest);

    /** Leaves out the rows about things that others have changed since the import began. It is missing if that was never begun. */
    CompletableFuture<Read<Sifted>> sift(String digest, List<Event> rows);

    /**
     * The indexes of the rows that would set a thing back, whether or not their chunk is saved: those that are overtaken, and
     * those that had been replaced when the import began and were not saved since. It is missing if that was never begun.
     */
    CompletableFuture<Read<List<Integer>>> staleAmong(String digest, List<Event> rows);

    /** The indexes of the rows about things that others have changed since the import began. It is missing if that was never begun. */
    CompletableFuture<Read<List<Integer>>> changedAmong(String digest, List<Event> rows);

    /** The rows by which an account would lose its customer or country. There are none without second approvals. */
    CompletableFuture<Read<List<Event.Account>>> unlinkingAmong(List<Event> rows, long position);

    /** The indexes of the rows that need a second approval, if they are offered on this precondition. */
    CompletableFuture<Read<List<Integer>>> guardedAmong(List<Event> rows, Precondition precondition);

    /** The indexes of the rows that are not in force. */
    CompletableFuture<Read<List<Integer>>> notInForceAmong(List<Event> rows);
}
