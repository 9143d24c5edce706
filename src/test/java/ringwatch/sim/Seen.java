package ringwatch.sim;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;

/** Something that a client did or was told. A broken connection is an unknown outcome, or nothing for a read. */
sealed interface Seen {
    /** A request has left a client. It is one try: sending again makes another. */
    record Sent(List<Event> events, @Nullable Chunk chunk) implements Seen {}

    /** A node has a request of transfers, which it read at this simulated time. */
    record Taken(List<Transfer> transfers, long readNanos) implements Seen {}

    /** One of a transfer's checks has ended on some node. */
    record CheckEnded(long position, String check) implements Seen {}

    /** One transfer's line in the answer to a request of {@code requestSize}. */
    record Answered(int node, long sentNanos, int requestSize, Transfer transfer, Outcome outcome) implements Seen {}

    record Receipted(int node, List<Event> events, @Nullable Chunk chunk, Receipt receipt) implements Seen {}

    record LookedUp(int node, long sentNanos, Name id, Read<StoredTransfer> result) implements Seen {}

    /** A row that has this many before it in the feed, as its reader saw it. */
    record RowRead(int node, int place, Row row) implements Seen {}

    record AlertRead(int node, int place, Alert alert) implements Seen {}

    record CommittedRead(int node, long sentNanos, long announcedThrough) implements Seen {}
}
