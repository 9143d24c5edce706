package ringwatch.store.sequences;

import java.util.Arrays;
import ringwatch.store.Table;

/** What an index says of one block. With it, any thread reads the block and needs no lock. */
record Place(Segment segment, int block, Table table, long lowest, long highest, int offset, int length) {
    /** Throws {@link Segment.Deleted} if its facts have moved or gone meanwhile. */
    PackedBlock read() {
        return verified(segment.read(offset, length));
    }

    /** From a part of the file that was read already. */
    PackedBlock in(byte[] part, int partOffset) {
        return verified(Arrays.copyOfRange(part, offset - partOffset, end() - partOffset));
    }

    int end() {
        return offset + length;
    }

    private PackedBlock verified(byte[] bytes) {
        var packed = new PackedBlock(table, lowest, highest, bytes);
        if (!packed.isSoundAt(offset)) {
            throw segment.damaged("the block at " + offset);
        }
        return packed;
    }
}
