package ringwatch.serve.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Ending;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.archive.ArchiveReader;
import ringwatch.serve.archive.Block;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/** Takes a backup's ledger on through the entries of an archive. Notices and verdicts are among them, so nothing is judged again. */
public final class Replay {
    /** For a replay that goes as far as the archive does. */
    public static final long TO_THE_END = Long.MAX_VALUE;

    /** Where a replay stops: the position that was asked for, and the last entry that it takes, with its fingerprint. */
    public record End(long untilPosition, long index, long fingerprint) {}

    /**
     * What a replay comes to.
     *
     * @param shared as far as the feeds are those of the old cluster, item for item
     * @param atMicros the time of the last entry that it takes whole
     */
    public record Survey(End end, LedgerState ledger, Horizon shared, long atMicros) {}

    /** What one entry changes, with its imported rows in the place of their handles. */
    record Step(long index, List<Change> changes) {}

    private final LedgerState backup;
    private final ArchiveReader archive;
    private final long untilPosition;
    private final Ending ending;
    private final Ledger ledger;

    /** By their last positions. */
    private final NavigableMap<Long, Events.History> unannouncedChunks = new TreeMap<>();

    private Block block = new Block(0, 0, List.of(), List.of());
    private int taken;
    private ReplicatedLog.@Nullable Entry last;

    Replay(Snapshot snapshot, Shelf shelf, Vault keys, long untilPosition) throws IOException {
        if (snapshot.cluster() == null) {
            throw new IOException("No archive continues a backup that an earlier release took. Restore it alone");
        }
        this.backup = snapshot.ledger();
        this.archive = new ArchiveReader(shelf, keys, snapshot.cluster(), backup.index());
        this.untilPosition = untilPosition;
        this.ending = new Ending(untilPosition);
        this.ledger = new Ledger(backup);
    }

    /** Reads and checks all that a restore needs of the archive, and writes nothing. */
    public static Survey survey(Snapshot snapshot, Shelf archive, Vault keys, long untilPosition) throws IOException {
        if (untilPosition < snapshot.ledger().lastPosition()) {
            throw new IOException(
                    "The backup reaches position " + snapshot.ledger().lastPosition() + ", which is past "
                            + untilPosition + ". Restore an earlier one");
        }
        return new Replay(snapshot, archive, keys, untilPosition).survey();
    }

    /** Null once it has come to the end that a survey found. */
    @Nullable
    Step nextThrough(End end) throws IOException {
        if (ledger.index() < end.index) {
            var step = next();
            if (step == null) {
                throw archive.gap("this copy ends at entry " + ledger.index() + ", and the restore at " + end.index);
            }
            return step;
        } else if (!end.equals(end())) {
            throw archive.otherHistory("this copy's entry " + end.index + " is not the one that the restore ends at");
        }
        return null;
    }

    LedgerState state() {
        return ledger.state();
    }

    /** Of a chunk that no notice has covered. */
    Events.History rowsThrough(long lastPosition) {
        return Objects.requireNonNull(unannouncedChunks.get(lastPosition));
    }

    private Survey survey() throws IOException {
        long rows = backup.decisions().rows();
        long alerts = backup.decisions().alerts();
        var whole = last;
        while (!isSettled() && goesOn()) {
            if (!ending.hasCut()) {
                rows = ledger.owed().rows();
                alerts = ledger.owed().alerts();
                whole = last;
            }
        }
        if (untilPosition != TO_THE_END && ledger.lastPosition() < untilPosition) {
            throw new IOException(
                    "The archive ends at position " + ledger.lastPosition() + ", before " + untilPosition);
        }
        return new Survey(
                end(),
                ledger.state(),
                new Horizon(ledger.lastPosition(), ledger.announcedThrough(), rows, alerts),
                whole == null
                        ? Objects.requireNonNull(backup.archives()).last().micros()
                        : Envelope.open(whole).wallMicros());
    }

    private boolean isSettled() {
        return ledger.checkedThrough() == untilPosition;
    }

    private End end() {
        return new End(
                untilPosition,
                ledger.index(),
                last == null || last.index() == backup.index() ? 0 : Block.fingerprintOf(last));
    }

    /** Beyond the position it only looks for verdicts, and the new cluster can find those again. */
    private boolean goesOn() throws IOException {
        Step step;
        try {
            step = next();
        } catch (IOException e) {
            if (ledger.lastPosition() == untilPosition && last != null) {
                return false;
            }
            throw last == null
                    ? e
                    : new IOException(
                            e.getMessage() + ". --until " + ledger.lastPosition() + " restores what lies before", e);
        }
        if (step != null && ledger.lastPosition() > untilPosition) {
            throw new IOException(
                    "Position " + untilPosition + " lies within a change that was saved as one. Give --until "
                            + (firstPositionOfLastChange(step) - 1) + " to leave it out, or " + ledger.lastPosition()
                            + " to keep it");
        }
        return step != null;
    }

    /** What the ledger saves by itself either begins an entry, or belongs to the batch before it. */
    private static long firstPositionOfLastChange(Step step) {
        long first = 0;
        for (var change : step.changes) {
            if (change instanceof Change.Accepted saved
                    && !saved.events().isEmpty()
                    && (first == 0 || saved.senders()[0] != BatchId.LEDGER.sender())) {
                first = saved.events().firstPosition();
            }
        }
        return first;
    }

    private @Nullable Step next() throws IOException {
        var entry = nextEntry();
        while (entry != null && last == null) {
            if (entry.index() >= backup.index()) {
                requireLastOfBackup(entry);
                last = entry;
            }
            entry = nextEntry();
        }
        if (entry == null) {
            return null;
        }
        last = entry;
        var changes = ledger.apply(Envelope.open(entry), ending);
        for (int i = 0; i < changes.size(); i++) {
            if (changes.get(i) instanceof Change.Accepted saved
                    && saved.events().lacksPortion()) {
                changes.set(i, withRows(saved));
            }
        }
        unannouncedChunks.headMap(ledger.announcedThrough(), true).clear();
        return new Step(entry.index(), changes);
    }

    private ReplicatedLog.@Nullable Entry nextEntry() throws IOException {
        if (taken == block.entries().size()) {
            var next = archive.next();
            if (next == null) {
                return null;
            }
            block = next;
            taken = 0;
        }
        return block.entries().get(taken++);
    }

    /** Clusters whose disks were set back use the same indexes and terms again, but not at the same microsecond. */
    private void requireLastOfBackup(ReplicatedLog.Entry entry) throws IOException {
        var found = new Archives.Moment(entry.index(), Envelope.open(entry).wallMicros());
        if (entry.term() != backup.term()
                || !found.equals(Objects.requireNonNull(backup.archives()).last())) {
            throw archive.otherHistory("its entry " + backup.index() + " is not the backup's last");
        }
    }

    /** A batch with a handle has nothing else. */
    private Change withRows(Change.Accepted saved) throws IOException {
        var handles = new ArrayList<Events.Parcelled>();
        saved.events().forEachHandle((handle, _) -> handles.add(handle));
        var rows = block.rowsOf(handles.getFirst())
                .orElseThrow(() -> archive.gap("it lacks the imported rows of entry " + ledger.index()));
        unannouncedChunks.put(saved.events().firstPosition() + rows.size() - 1, rows);
        // As a portion its edges are piled, which costs far less.
        var portion = Events.Portion.of(rows, IntStream.range(0, rows.size()).toArray());
        return new Change.Accepted(
                saved.senders(),
                saved.sequences(),
                saved.sizes(),
                saved.events().withPortions(_ -> portion),
                saved.unstamped());
    }
}
