package ringwatch.serve.archive;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Optional;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * What an archiver forces to disk at once: one entry or more, and the chunks that they cite.
 *
 * @param afterIndex of the entry before, or where the archive begins
 * @param previous the fingerprint of that entry, or 0
 * @param chunks it may lack those that the ledger did not count
 */
public record Block(long afterIndex, long previous, List<ReplicatedLog.Entry> entries, List<Cited> chunks) {
    /** One chunk of a parcel. */
    public record Cited(Parcel parcel, int number, Events.History rows) {}

    /** An entry has its leader's clocks in it, so no other history has the same one. */
    public static long fingerprintOf(ReplicatedLog.Entry entry) {
        return Hashing.komihash5_0()
                .hashStream()
                .putLong(entry.index())
                .putLong(entry.term())
                .putByteArray(entry.bytes())
                .getAsLong();
    }

    public Optional<Events.History> rowsOf(Events.Parcelled handle) {
        return chunks.stream()
                .filter(chunk -> chunk.number == handle.chunk() && chunk.parcel.equals(handle.parcel()))
                .map(Cited::rows)
                .findAny();
    }
}
