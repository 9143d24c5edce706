package ringwatch.cluster.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.log.RestoredLog;

/**
 * The parcels that the log has cited and a replay may still need. One is <i>released</i> by the trim that passes the notice of
 * its last row, since three checkpoints then hold every shard's part of it. Owned by the ledger.
 */
public final class Parcels {
    /** Each checkpoint lists them. Past this, history goes through the log. */
    private static final int MOST_OPEN = 200_000;

    /** The index is that of the notice that covered the position, or 0 until there is one. */
    public record Open(Parcel parcel, long lastPosition, long noticeIndex) {}

    /** The rows of a chunk that no notice has covered, from the one at {@code from} on. Its first row has the position {@code base}. */
    public record Waiting(long base, int from, Events.Parcelled rows) {}

    public record State(
            long floorIndex, long lastFlagPosition, long releasedThrough, List<Open> open, List<Waiting> unannounced) {
        /** For a new cluster, which numbers its entries afresh. Each unannounced chunk gets a parcel, which the restore has to write. */
        State restoredOnto(Placement placement) {
            var parcels = new ArrayList<Open>();
            var chunks = new ArrayList<Waiting>();
            for (var old : unannounced) {
                var keepers = placement
                        .copies()
                        .get(parcels.size() % placement.copies().size());
                var parcel = new Parcel(0, parcels.size(), RestoredLog.BACKUP_INDEX, keepers);
                var rows = new Events.Parcelled(parcel, 0, old.rows.bytes(), old.rows.mulesThrough(), old.rows.shown());
                parcels.add(new Open(parcel, old.base + rows.size() - 1, 0));
                chunks.add(new Waiting(old.base, old.from, rows));
            }
            return new State(0, lastFlagPosition, 0, parcels, chunks);
        }
    }

    /** In the order of their last positions. */
    private final SequencedMap<Parcel, Open> open = new LinkedHashMap<>();

    private final ArrayDeque<Open> unannounced = new ArrayDeque<>();
    private long floorIndex;
    private long lastFlagPosition;
    private volatile long releasedThrough;

    Parcels(@Nullable State state) {
        if (state != null) {
            floorIndex = state.floorIndex;
            lastFlagPosition = state.lastFlagPosition;
            releasedThrough = state.releasedThrough;
            state.open.forEach(this::put);
        }
    }

    /** A parcel that was born at or below it, and is not open, will never be needed. */
    public long floorIndex() {
        return floorIndex;
    }

    /** From any thread. The parcels of rows through this position may be gone. */
    public long releasedThrough() {
        return releasedThrough;
    }

    public boolean hasRoom() {
        return open.size() < MOST_OPEN;
    }

    public boolean areAllAnnounced() {
        return unannounced.isEmpty();
    }

    public List<Parcel> open() {
        return List.copyOf(open.keySet());
    }

    public boolean isOpen(Parcel parcel) {
        return open.containsKey(parcel);
    }

    public boolean areAllReleased() {
        return open.isEmpty();
    }

    /** Those that it has kept from their birth. */
    public List<Parcel> keptBy(int node) {
        return open.keySet().stream()
                .filter(parcel -> parcel.keepers().contains(node))
                .toList();
    }

    long lastFlagPosition() {
        return lastFlagPosition;
    }

    /** Whether its keepers still have to keep it, and will stay to do so. */
    boolean admits(Parcel parcel, Placement placement) {
        return parcel.bornIndex() > floorIndex && parcel.keepers().stream().noneMatch(placement.retired()::contains);
    }

    void onFlagged(long position) {
        lastFlagPosition = position;
    }

    void onSaved(Parcel parcel, long lastPosition) {
        put(new Open(parcel, lastPosition, 0));
    }

    void onAnnounced(long through, long index) {
        while (!unannounced.isEmpty() && unannounced.element().lastPosition <= through) {
            var waiting = unannounced.remove();
            open.replace(waiting.parcel, waiting, new Open(waiting.parcel, waiting.lastPosition, index));
        }
    }

    void onTrimmed(long throughIndex) {
        floorIndex = Math.max(floorIndex, throughIndex);
        while (!open.isEmpty() && isReleased(open.firstEntry().getValue())) {
            releasedThrough = open.pollFirstEntry().getValue().lastPosition;
        }
    }

    State state(List<Waiting> waiting) {
        return new State(floorIndex, lastFlagPosition, releasedThrough, List.copyOf(open.values()), waiting);
    }

    private boolean isReleased(Open parcel) {
        return parcel.noticeIndex > 0 && parcel.noticeIndex <= floorIndex;
    }

    private void put(Open parcel) {
        open.putLast(parcel.parcel, parcel);
        if (parcel.noticeIndex == 0) {
            unannounced.add(parcel);
        }
    }
}
