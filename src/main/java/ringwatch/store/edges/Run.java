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
import ringwatch.store.Memory;

/**
 * Reads one immutable file of edges, sorted by account, direction and {@link SortKey}. In order it holds: the entries,
 * the {@link Directory}, the {@link ListFilter}, the zones' first keys, their amounts, the {@link Footer} in its envelope, and that one's length.
 * All between the entries and the footer is its <i>index</i>.
 */
final class Run extends SortedEdges implements Source {
    /** How much of a run is in memory, from least to most. */
    enum Form {
        /** Nothing, which is far too slow for checks. */
        BARE,
        /** Its index, and what {@link ColdEntries} keeps. */
        COLD,
        WHOLE
    }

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

        /** From the start of a line of the processor's cache, so that a copy has the same lines. */
        long indexBytes() {
            return offset() - (directory.offset() & -Prefetch.LINE_BYTES);
        }

        long memoryBytes(Form form) {
            return switch (form) {
                case BARE -> 0;
                case COLD -> indexBytes() + ColdEntries.memoryBytes(new EntryLayout(room), edges);
                case WHOLE -> offset();
            };
        }
    }

    private static final int SAMPLED_TIMES = 1024;

    private final Footer footer;
    private final CheckedBytes bytes;

    /** The same as {@link #bytes}, unless the run is cold. */
    private final CheckedBytes indexBytes;

    private final @Nullable ColdEntries cold;
    private final Form form;
    private final EdgeBounds bounds;
    private final EntryLayout layout;
    private final Directory directory;
    private final ListFilter filter;
    private final long firstKeysOffset;

    /** Two threads may find them at once, to the same result. */
    private volatile @Nullable List<LargestAccounts.Sized> largest;

    /** Made once some edges here are forgotten. */
    private volatile @Nullable ZoneAges ages;

    private Run(Footer footer, CheckedBytes bytes, CheckedBytes indexBytes, @Nullable ColdEntries cold) {
        this.indexBytes = indexBytes;
        this.cold = cold;
        this.form = cold != null ? Form.COLD : bytes.isInMemory() ? Form.WHOLE : Form.BARE;
        this.footer = footer;
        this.bytes = bytes;
        bounds = footer.bounds();
        layout = new EntryLayout(footer.room());
        directory = new Directory(indexBytes, footer.directory());
        filter = footer.filter();
        firstKeysOffset = footer.firstKeysOffset();
    }

    /** It is whole if the file is in memory, and else bare. */
    static Run open(String name, FileBytes file) {
        var footer = footerOf(name, file);
        var bytes = CheckedBytes.of(new CheckedBytes.Origin(name, file, footer.offset(), footer.checksums()));
        return new Run(footer, bytes, bytes, null);
    }

    /** Reads and verifies the whole file of a bare run. */
    Run asCold(Memory memory, BlockCache cache) {
        var room = memory.allocate(footer.memoryBytes(Form.COLD));
        long indexSize = footer.indexBytes();
        var stream = bytes.stream();
        var index = stream.endIn(room.asSlice(0, indexSize));
        long zones = Math.ceilDiv(size(), ZONE_EDGES);
        var times = new long[(int) Math.min(zones, SAMPLED_TIMES)];
        Arrays.setAll(times, i -> SortKey.timeOf(index.word(firstKeyOffset((int) (i * zones / times.length)))));
        return new Run(
                footer, bytes, index, new ColdEntries(stream, layout, size(), times, room.asSlice(indexSize), cache));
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
        return bytes.origin().file().size();
    }

    String name() {
        return bytes.origin().name();
    }

    Footer footer() {
        return footer;
    }

    EntryLayout layout() {
        return layout;
    }

    Form form() {
        return form;
    }

    long memoryBytes() {
        return footer.memoryBytes(form());
    }

    /** It stays readable. */
    void leaveCache() {
        if (cold != null) {
            cold.leaveCache();
        }
    }

    int size() {
        return footer.edges();
    }

    long byteSize() {
        return footer.offset();
    }

    void verify(long offset, int length, MemorySegment copy) {
        bytes.origin().verify(offset, length, copy);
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
        return filter.mayHold(indexBytes, account, direction);
    }

    long filterOffset(long account, Direction direction) {
        return filter.offsetOf(account, direction);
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

    long peek(long offset) {
        return indexBytes.peek(offset);
    }

    @Override
    public void find(long account, Direction direction, Parts parts) {
        int slot = directory.seek(account);
        if (slot < directory.slots() && directory.key(slot) == account) {
            partAt(slot, direction, parts);
        }
    }

    @Override
    public void find(Band band, Parts parts) {
        if (cold == null) {
            find(band.account(), band.direction(), parts);
        } else {
            candidates(band).forEach(part -> part.giveTo(parts));
        }
    }

    /** None unless the run is cold. */
    List<ColdPart> candidates(Band band) {
        int slot = directory.seek(band.account());
        if (cold == null || slot == directory.slots() || directory.key(slot) != band.account()) {
            return List.of();
        }
        return new ColdAccount(this, cold, directory, slot).candidates(band);
    }

    /** What is not in memory is read in long stretches, past the cache. */
    @Override
    public Accounts accountsFrom(long account) {
        if (bytes.isInMemory()) {
            return new Slots(account);
        }
        return new Run(footer, bytes.stream(), cold == null ? bytes.stream() : indexBytes, null).new Slots(account);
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
        return indexBytes.word(firstKeyOffset(zone));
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
        return indexBytes.word(zone) <= maxAmount && indexBytes.word(zone + Long.BYTES) >= minAmount;
    }

    @Override
    int zonesBelow(long ref, int first, int step) {
        if (ref <= bounds.minRef()) {
            return 0;
        }
        var known = ages;
        if (known == null) {
            known = new ZoneAges(this);
            ages = known;
        }
        return known.zonesBelow(ref, first, step);
    }

    private static long zoneOffset(int zone) {
        return 2L * Long.BYTES * zone;
    }

    private void partAt(int slot, Direction direction, Parts parts) {
        int from = directory.start(slot, direction);
        int to = directory.end(slot, direction);
        if (cold != null) {
            new ColdAccount(this, cold, directory, slot).give(direction, parts);
        } else if (from < to) {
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
