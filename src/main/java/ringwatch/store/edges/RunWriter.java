package ringwatch.store.edges;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import ringwatch.base.model.Invariant;
import ringwatch.store.Direction;

/** Writes a {@link Run} in one pass. Entries go straight out; 16 bytes for each account wait for the end. */
final class RunWriter {
    private final Consumer<MemorySegment> file;
    private final CheckedOutput out;
    private final EdgeBounds room;
    private final EntryLayout layout;
    private final EdgeBounds.Builder bounds = new EdgeBounds.Builder();
    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList firstKeys = new LongArrayList();
    private final LongArrayList zones = new LongArrayList();
    private int edges;
    private int lists;
    private long account;
    private Direction direction = Direction.OUT;
    private long sortKey;
    private int outStart;
    private int inStart;
    private long zoneMin = Long.MAX_VALUE;
    private long zoneMax;

    /** Every edge to come must lie within {@code room}. */
    RunWriter(Consumer<MemorySegment> file, EdgeBounds room) {
        this.file = file;
        this.room = room;
        out = new CheckedOutput(file);
        layout = new EntryLayout(room);
    }

    /** Takes the edge at which a merge stands, and those after it up to a number. Returns whether any is left. */
    boolean copy(Merge merge, int maxEdges) {
        for (int i = 0; i < maxEdges && !merge.exhausted(); i++) {
            if (edges == 0 || merge.account() != account || merge.direction() != direction) {
                startList(merge.account(), merge.direction());
            }
            Invariant.check(merge.sortKey() >= sortKey, "a list is sorted", merge.ref());
            sortKey = merge.sortKey();
            add(merge.other(), merge.amount(), SortKey.timeOf(sortKey), merge.ref());
            merge.advance();
        }
        return !merge.exhausted();
    }

    Run.Footer finish() {
        closeAccount();
        if (edges % SortedEdges.ZONE_EDGES != 0) {
            closeZone();
        }
        var directory = Directory.write(out, keys, starts, edges);
        var filter = writeFilter();
        long firstKeysOffset = out.offset();
        firstKeys.forEach(out::write);
        long zonesOffset = out.offset();
        zones.forEach(out::write);
        var footer = new Run.Footer(
                edges, room, bounds.build(), directory, filter, firstKeysOffset, zonesOffset, out.finish());
        var sealed = Checksummed.seal(Run.Footer.CODEC, footer);
        var length = MemorySegment.ofArray(new byte[Long.BYTES]);
        length.set(CheckedBytes.WORD, 0, sealed.length);
        file.accept(MemorySegment.ofArray(sealed));
        file.accept(length);
        return footer;
    }

    private void startList(long nextAccount, Direction nextDirection) {
        boolean rises = edges == 0 || Long.compareUnsigned(nextAccount, account) > 0;
        Invariant.check(rises || (nextAccount == account && nextDirection == Direction.IN), "lists come in order");
        if (rises) {
            closeAccount();
            outStart = edges;
            inStart = edges;
        }
        account = nextAccount;
        direction = nextDirection;
        sortKey = 0;
        lists++;
    }

    private void add(long other, long amount, long time, long ref) {
        if (edges % SortedEdges.ZONE_EDGES == 0) {
            firstKeys.add(sortKey);
        }
        layout.write(out, other, amount, time, ref);
        bounds.include(amount, time, ref);
        zoneMin = Math.min(zoneMin, amount);
        zoneMax = Math.max(zoneMax, amount);
        edges = Math.incrementExact(edges);
        if (direction == Direction.OUT) {
            inStart = edges;
        }
        if (edges % SortedEdges.ZONE_EDGES == 0) {
            closeZone();
        }
    }

    private void closeAccount() {
        if (edges > 0) {
            keys.add(account);
            starts.add(Directory.starts(outStart, inStart));
        }
    }

    private void closeZone() {
        zones.add(zoneMin);
        zones.add(zoneMax);
        zoneMin = Long.MAX_VALUE;
        zoneMax = 0;
    }

    private ListFilter writeFilter() {
        var words = ListFilter.wordsFor(lists);
        int end = edges;
        for (int i = keys.size() - 1; i >= 0; i--) {
            int outFrom = (int) starts.getLong(i);
            int inFrom = (int) (starts.getLong(i) >>> Integer.SIZE);
            if (outFrom < inFrom) {
                ListFilter.add(words, keys.getLong(i), Direction.OUT);
            }
            if (inFrom < end) {
                ListFilter.add(words, keys.getLong(i), Direction.IN);
            }
            end = outFrom;
        }
        var filter = new ListFilter(out.offset(), words.length);
        for (long word : words) {
            out.write(word);
        }
        return filter;
    }
}
