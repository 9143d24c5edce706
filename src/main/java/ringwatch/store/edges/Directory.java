package ringwatch.store.edges;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import ringwatch.store.Direction;

/**
 * Finds an account's lists in a run. It is a sorted array and a hash table at once: keys are hashes, so interpolation
 * gives an account a home slot, and it stands there or just after. A slot has a key, and where its out-list and in-list
 * start; they end where the next slot's start. A spare slot repeats the key before it, with empty lists.
 */
final class Directory {
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final double SLOTS_PER_ACCOUNT = 1.2;

    /** Where a directory lies in its file. One more slot than {@code slots} closes the last list. */
    record Shape(long offset, int accounts, int slots, long firstKey, long lastKey) {}

    private final CheckedBytes bytes;
    private final long offset;
    private final int slots;
    private final long firstKey;
    private final long lastKey;
    private final double scale;

    Directory(CheckedBytes bytes, Shape shape) {
        this.bytes = bytes;
        offset = shape.offset();
        slots = shape.slots();
        firstKey = shape.firstKey();
        lastKey = shape.lastKey();
        scale = scale(shape.accounts(), firstKey, lastKey);
    }

    /** Takes the rising keys, and for each the {@link #starts} of its lists. */
    static Shape write(CheckedOutput out, LongArrayList keys, LongArrayList starts, int edges) {
        out.write(0, Math.floorMod(-out.offset(), Long.BYTES));
        out.write(0, Math.floorMod(-out.offset(), SLOT_BYTES));
        long offset = out.offset();
        long firstKey = keys.isEmpty() ? 0 : keys.getLong(0);
        long lastKey = keys.isEmpty() ? 0 : keys.topLong();
        double scale = scale(keys.size(), firstKey, lastKey);
        int slot = 0;
        for (int i = 0; i < keys.size(); i++, slot++) {
            int start = (int) starts.getLong(i);
            for (int home = home(keys.getLong(i), firstKey, scale); slot < home; slot++) {
                out.write(keys.getLong(i - 1));
                out.write(starts(start, start));
            }
            out.write(keys.getLong(i));
            out.write(starts.getLong(i));
        }
        out.write(lastKey);
        out.write(starts(edges, edges));
        return new Shape(offset, keys.size(), slot, firstKey, lastKey);
    }

    static long starts(int outStart, int inStart) {
        return (long) inStart << Integer.SIZE | outStart;
    }

    int slots() {
        return slots;
    }

    long key(int slot) {
        return bytes.word(offset + (long) slot * SLOT_BYTES);
    }

    int start(int slot, Direction direction) {
        long starts = bytes.word(offset + (long) slot * SLOT_BYTES + Long.BYTES);
        return (int) (direction == Direction.OUT ? starts : starts >>> Integer.SIZE);
    }

    int end(int slot, Direction direction) {
        return direction == Direction.OUT ? start(slot, Direction.IN) : start(slot + 1, Direction.OUT);
    }

    /** The first slot whose key is at least this one, or else {@link #slots}. Uneven keys only cost a logarithm. */
    int seek(long key) {
        if (Long.compareUnsigned(key, firstKey) <= 0) {
            return 0;
        } else if (Long.compareUnsigned(key, lastKey) > 0) {
            return slots;
        }
        int below = home(key, firstKey, scale) - 1;
        int atOrAbove = below + 1;
        for (int tries = 0; isBelow(atOrAbove, key); tries++) {
            below = atOrAbove;
            atOrAbove = (int) Math.min(slots, below + (1L << (tries / 4)));
        }
        while (atOrAbove - below > 1) {
            int middle = (below + atOrAbove) >>> 1;
            if (isBelow(middle, key)) {
                below = middle;
            } else {
                atOrAbove = middle;
            }
        }
        return atOrAbove;
    }

    /** Where in the file a {@link #seek} starts. */
    long homeOffset(long key) {
        return offset + (long) Math.clamp(home(key, firstKey, scale), 0, slots) * SLOT_BYTES;
    }

    private boolean isBelow(int slot, long key) {
        return Long.compareUnsigned(key(slot), key) < 0;
    }

    private static double scale(int accounts, long firstKey, long lastKey) {
        return accounts * SLOTS_PER_ACCOUNT / ((double) ((lastKey - firstKey) >>> 1) + 1);
    }

    private static int home(long key, long firstKey, double scale) {
        return (int) ((double) ((key - firstKey) >>> 1) * scale);
    }
}
