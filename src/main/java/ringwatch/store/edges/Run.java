package ringwatch.store.edges;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Codec;
import ringwatch.store.Damaged;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;
import ringwatch.store.FileBytes;

/**
 * Reads one immutable file of edges, sorted by account, direction and {@link SortKey}. In order it holds: the entries,
 * the {@link Directory}, the {@link ListFilter}, the zones' first keys, their amounts, the {@link Footer} in its envelope, and that one's length.
 */
final class Run extends SortedEdges implements Source {
    /**
     * @param room the bounds that the entries were laid out for
     * @param bounds those that they turned out to have
     * @param checksums of the blocks before the footer
     */
    record Footer(
            int edges,
            EdgeBounds room,
            EdgeBounds bounds,
            Directory.Shape directory,
            ListFilter filter,
            long firstKeysOffset,
            long zonesOffset,
            int[] checksums) {
        static final Codec<Footer> CODEC = Codec.of(Footer.class);

        long offset() {
            return zonesOffset + zoneOffset(Math.ceilDiv(edges, ZONE_EDGES));
        }
    }

    private final String name;
    private final Footer footer;
    private final CheckedBytes bytes;
    private final EdgeBounds bounds;
    private final EntryLayout layout;
    private final Directory directory;
    private final ListFilter filter;
    private final long firstKeysOffset;
    private final long fileBytes;

    /** Two threads may find them at once, to the same result. */
    private volatile @Nullable List<LargestAccounts.Sized> largest;

    private Run(String name, Footer footer, CheckedBytes bytes, long fileBytes) {
        this.fileBytes = fileBytes;
        this.name = name;
        this.footer = footer;
        this.bytes = bytes;
        bounds = footer.bounds();
        layout = new EntryLayout(footer.room());
        directory = new Directory(bytes, footer.directory());
        filter = footer.filter();
        firstKeysOffset = footer.firstKeysOffset();
    }

    static Run open(String name, FileBytes file) {
        var footer = footerOf(name, file);
        return new Run(name, footer, new CheckedBytes(name, file, footer.offset(), footer.checksums()), file.size());
    }

    /** Verifies all that follows the blocks. */
    static Footer footerOf(String name, FileBytes file) {
        long end = file.size() - Long.BYTES;
        long length = end < 0 ? -1 : file.read(end, Long.BYTES).get(CheckedBytes.WORD, 0);
        if (length < 0 || length > Math.min(end, Integer.MAX_VALUE)) {
            throw new Damaged("No footer in " + name);
        }
        var sealed = file.read(end - length, (int) length).toArray(ValueLayout.JAVA_BYTE);
        var footer = Checksummed.open(Footer.CODEC, sealed, name);
        if (end - length != footer.offset()) {
            throw new Damaged("Wrong length of " + name);
        }
        return footer;
    }

    /** With the footer. */
    long fileBytes() {
        return fileBytes;
    }

    String name() {
        return name;
    }

    int size() {
        return footer.edges();
    }

    long byteSize() {
        return bytes.size();
    }

    void verify(long offset, int length, MemorySegment copy) {
        bytes.verify(offset, length, copy);
    }

    EdgeBounds room() {
        return footer.room();
    }

    /** Tells this run from a sound one with other content. */
    int fingerprint() {
        return Arrays.hashCode(Footer.CODEC.encode(footer));
    }

    /** The first call reads the whole directory. */
    List<LargestAccounts.Sized> largest() {
        var found = largest;
        if (found == null) {
            found = LargestAccounts.in(directory);
            largest = found;
        }
        return found;
    }

    boolean mayHold(long account, Direction direction) {
        return filter.mayHold(bytes, account, direction);
    }

    long homeOffset(long account) {
        return directory.homeOffset(account);
    }

    long entryOffset(int index) {
        return layout.offset(index);
    }

    long firstKeyOffset(int zone) {
        return firstKeysOffset + (long) zone * Long.BYTES;
    }

    byte peek(long offset) {
        return bytes.peek(offset);
    }

    @Override
    public void find(long account, Direction direction, Parts parts) {
        int slot = directory.seek(account);
        if (slot < directory.slots() && directory.key(slot) == account) {
            partAt(slot, direction, parts);
        }
    }

    @Override
    public Accounts accountsFrom(long account) {
        return new Slots(account);
    }

    @Override
    public boolean reaches(Band band, long maxRef) {
        return bounds.reaches(band, maxRef);
    }

    @Override
    public EdgeBounds bounds() {
        return bounds;
    }

    @Override
    long other(int index) {
        return layout.other(bytes, index);
    }

    @Override
    long amount(int index) {
        return layout.amount(bytes, index);
    }

    @Override
    long time(int index) {
        return layout.time(bytes, index);
    }

    @Override
    long ref(int index) {
        return layout.ref(bytes, index);
    }

    @Override
    long sortKey(int index) {
        return SortKey.ofEdge(amount(index), time(index));
    }

    @Override
    long firstKeyOf(int zone) {
        return bytes.word(firstKeyOffset(zone));
    }

    @Override
    long minTime() {
        return bounds.minTime();
    }

    @Override
    long maxTime() {
        return bounds.maxTime();
    }

    @Override
    boolean zoneOverlaps(int index, long minAmount, long maxAmount) {
        long zone = footer.zonesOffset() + zoneOffset(index / ZONE_EDGES);
        return bytes.word(zone) <= maxAmount && bytes.word(zone + Long.BYTES) >= minAmount;
    }

    private static long zoneOffset(int zone) {
        return 2L * Long.BYTES * zone;
    }

    private void partAt(int slot, Direction direction, Parts parts) {
        int from = directory.start(slot, direction);
        int to = directory.end(slot, direction);
        if (from < to) {
            parts.accept(this, from, to);
        }
    }

    private final class Slots implements Accounts {
        private int slot;
        private long account;

        Slots(long from) {
            slot = directory.seek(from);
            account = directory.key(slot);
        }

        @Override
        public boolean exhausted() {
            return slot == directory.slots();
        }

        @Override
        public long account() {
            return account;
        }

        @Override
        public void parts(Direction direction, Parts parts) {
            partAt(slot, direction, parts);
        }

        @Override
        public void advance() {
            long previous = account;
            while (account == previous && !exhausted()) {
                account = directory.key(++slot);
            }
        }
    }
}
