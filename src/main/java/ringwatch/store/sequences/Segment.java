package ringwatch.store.sequences;

import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.WouldWait;

/**
 * One file of a shard: blocks of any of its tables, and once it is <em>sealed</em>, their index. Its shard's locks guard it, but
 * for the reads.
 */
final class Segment {
    private static final Pattern NAME = Pattern.compile("shard-[0-9]+-([0-9]{1,18})\\.facts");

    /** The file was deleted under a reader, who must look again. */
    static final class Deleted extends RuntimeException {
        Deleted() {
            super(null, null, false, false);
        }
    }

    /** The index at the end of a sealed file. */
    record Footer(int offset, int length, long fingerprint) {
        static final Footer NONE = new Footer(0, 0, 0);
    }

    /** What its shard's note says of it. That has the index until the file does. */
    record Saved(long number, Footer footer, byte[] index, long[] dead) {}

    final BlockIndex index;
    private final long number;
    private final String name;
    private final SegmentDisk.File file;
    private volatile Footer footer;
    private volatile boolean isDeleted;
    private boolean isForced = true;

    private Segment(long number, String name, SegmentDisk.File file, BlockIndex index, Footer footer) {
        this.number = number;
        this.name = name;
        this.file = file;
        this.index = index;
        this.footer = footer;
    }

    static Segment create(SegmentDisk disk, int shard, long number) {
        var name = nameOf(shard, number);
        return new Segment(number, name, disk.create(name), new BlockIndex(), Footer.NONE);
    }

    /** Reads the file's end, which shows whether it is cut short, an older copy or another's. */
    static Segment open(SegmentDisk disk, int shard, Saved saved) {
        var name = nameOf(shard, saved.number);
        var file = disk.open(name);
        try {
            var footer = saved.footer;
            var index =
                    footer.length == 0 ? saved.index : verified(file.read(footer.offset, footer.length), footer, name);
            var segment = new Segment(saved.number, name, file, BlockIndex.decode(index, saved.dead), footer);
            if (!segment.isSealed()) {
                var _ = segment.place(segment.index.size() - 1).read();
            }
            return segment;
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /** Empty for a file of another kind. */
    static OptionalLong numberIn(String name) {
        var parts = NAME.matcher(name);
        return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
    }

    String name() {
        return name;
    }

    boolean isSealed() {
        return footer.length > 0;
    }

    /** They count once they are {@linkplain #enter entered}. */
    void write(List<PackedBlock> blocks) {
        var out = ByteBuffer.allocate(
                blocks.stream().mapToInt(block -> block.bytes().length).sum());
        blocks.forEach(block -> block.writeTo(out, index.bytes() + out.position()));
        isForced = false;
        file.write(index.bytes(), out.array());
    }

    void enter(List<PackedBlock> blocks) {
        blocks.forEach(block -> index.add(block.table(), block.lowest(), block.highest(), block.bytes().length));
    }

    void seal() {
        var bytes = index.encode();
        isForced = false;
        file.write(index.bytes(), bytes);
        footer = new Footer(index.bytes(), bytes.length, fingerprint(bytes));
    }

    /** Adds what must run before the note may name it so. That needs no lock. */
    Saved save(List<Runnable> forces) {
        if (!isForced) {
            isForced = true;
            forces.add(isSealed() ? () -> file.finish(footer.offset + footer.length) : file::force);
        }
        return new Saved(number, footer, isSealed() ? new byte[0] : index.encode(), index.dead());
    }

    Place place(int block) {
        return new Place(
                this,
                block,
                index.table(block),
                index.lowest(block),
                index.highest(block),
                index.offset(block),
                index.length(block));
    }

    /** The live blocks from one on, as far as they begin within so many bytes of the first. */
    List<Place> liveFrom(int from, int bytes) {
        var places = new ArrayList<Place>();
        for (int block = index.nextLive(from); block < index.size(); block = index.nextLive(block + 1)) {
            if (!places.isEmpty() && index.offset(block) - places.getFirst().offset() >= bytes) {
                break;
            }
            places.add(place(block));
        }
        return places;
    }

    byte[] read(int offset, int length) {
        if (!DiskWaits.areRefused()) {
            return unlessDeleted(() -> file.read(offset, length));
        }
        var bytes = file.readIfCached(offset, length);
        if (bytes == null) {
            throw new WouldWait();
        }
        return bytes;
    }

    byte[] readUncached(int offset, int length) {
        return unlessDeleted(() -> file.readUncached(offset, length));
    }

    /** Reads it from the device, and gives its length. */
    int verifyFooter() {
        var now = footer;
        return now.length == 0 ? 0 : verified(readUncached(now.offset, now.length), now, name).length;
    }

    Damaged damaged(String part) {
        return damaged(part, name);
    }

    void deleteFrom(SegmentDisk disk) {
        isDeleted = true;
        close();
        disk.delete(name);
    }

    void close() {
        file.close();
    }

    private byte[] unlessDeleted(Supplier<byte[]> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            throw isDeleted ? new Deleted() : e;
        }
    }

    private static byte[] verified(byte[] index, Footer footer, String name) {
        if (fingerprint(index) != footer.fingerprint) {
            throw damaged("the index", name);
        }
        return index;
    }

    private static Damaged damaged(String part, String name) {
        return new Damaged("Wrong checksum in " + part + " of the facts' file " + name);
    }

    private static long fingerprint(byte[] index) {
        return Hashing.komihash5_0().hashBytesToLong(index);
    }

    private static String nameOf(int shard, long number) {
        return "shard-" + shard + "-" + number + ".facts";
    }
}
