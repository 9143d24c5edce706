package ringwatch.cluster.ledger;

import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Row;
import ringwatch.base.model.Saved;
import ringwatch.base.model.SignedChange;
import ringwatch.base.wire.Codec;

/**
 * A log, and what a release's ledger made of it.
 *
 * @param start the ledger's stored state before the first entry
 * @param sums for each entry, a checksum of its changes, and every so often of the state too
 */
public record RecordedLog(String story, byte[] start, List<Entry> entries, List<Long> sums) {
    public static final Codec<RecordedLog> CODEC = Codec.of(RecordedLog.class);

    private static final int FORMAT = 5;
    private static final int ENTRIES_PER_STATE = 16;

    /** As {@link Envelope.Opened}, with its proposals packed. */
    public record Entry(int format, long index, long term, long wallMicros, List<byte[]> proposals, int bytes) {
        Envelope.Opened open() {
            var opened = proposals.stream().map(Proposal.CODEC::decode).toList();
            return new Envelope.Opened(format, index, term, wallMicros, opened, bytes);
        }
    }

    /** The sums of this release's ledger. They leave out the traces of opened cases, which 0.3.0 lacked in format 4. */
    public List<Long> replay() {
        var ledger = new Ledger(Codec.of(LedgerState.class).decode(start));
        var found = new ArrayList<Long>();
        for (var entry : entries) {
            var out = new Output(256, -1);
            ledger.apply(entry.open()).stream()
                    .filter(change -> !(change instanceof Change.Opened))
                    .forEach(change -> write(change, out));
            if (found.size() % ENTRIES_PER_STATE == 0 || found.size() == entries.size() - 1) {
                write(LedgerState.class, List.of(ledger.state()), out);
            }
            var sum = new CRC32C();
            sum.update(out.toBytes());
            found.add(sum.getValue() & 0xFFFF);
        }
        return found;
    }

    private static void write(Change change, Output out) {
        out.writeString(change.getClass().getSimpleName());
        if (change instanceof Change.Accepted accepted && !accepted.events().lacksPortion()) {
            write(Saved.class, accepted.events(), out);
        } else if (change instanceof Change.Signed signed) {
            write(SignedChange.class, signed.changes(), out);
        } else if (change instanceof Change.Reported reported) {
            write(Alert.class, List.of(reported.alert()), out);
        } else if (change instanceof Alerted alerted) {
            write(Alert.class, List.of(alerted.alert()), out);
        } else if (change instanceof Rows rows) {
            write(Row.class, rows.unpack(), out);
        } else if (change instanceof Change.Announced announced) {
            out.writeLong(announced.through());
            out.writeLongs(announced.voids(), 0, announced.voids().length);
        } else if (change instanceof Change.Trimmed trimmed) {
            out.writeLong(trimmed.throughIndex());
        }
    }

    private static <T> void write(Class<T> type, List<T> values, Output out) {
        var codec = Codec.of(type).upTo(FORMAT);
        values.forEach(value -> codec.write(out, value));
    }
}
