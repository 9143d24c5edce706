package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.locks.StampedLock;
import java.util.function.ObjIntConsumer;
import ringwatch.store.Ref;

/**
 * Some of the known legs of one heading, in a hash table of three arrays. Legs that leave one account with amounts of one
 * class are <em>alike</em>, and stand together just after one home slot. It grows to a fixed size. From then on a leg that has
 * closed a ring takes the place of the least used one near it. For any thread.
 */
final class LegTable {
    /** A leg stands at most this far from its home. */
    private static final int REACH = 96;

    static final int MAX_ALIKE = 48;

    /** A leg that has closed no ring is taken only while there are fewer alike than this. */
    private static final int MAX_UNPROVEN = 32;

    private static final int FIRST_SLOTS = 16;
    private static final int STRIDE = 5;
    private static final int FAR_END = 1;
    private static final int AMOUNT = 2;
    private static final int TIME = 3;
    private static final int REF = 4;
    private static final short FREE = 0;

    final Heading heading;

    private final int maxSlots;

    /** Tells {@link #find} of changes. All else takes this object's lock. */
    private final StampedLock changing = new StampedLock();

    /** A few bits of each leg's {@link #hash}, so that a search reads few cells. */
    private short[] tags = {};

    private long[] cells = {};
    private byte[] uses = {};
    private int size;
    private long changes;
    private long forgottenThrough;

    LegTable(Heading heading, int maxSlots) {
        this.heading = heading;
        this.maxSlots = maxSlots;
    }

    static long hash(long account, int amountClass) {
        return HashCommon.murmurHash3(account + amountClass);
    }

    static long hash(Leg leg, Heading heading) {
        return hash(leg.from(heading), Dominance.amountClass(leg.amount()));
    }

    synchronized long changes() {
        return changes;
    }

    /** Adds the legs under one hash that a trail awaits, as the edges of a slice. It never waits, and adds none if the table changes meanwhile. */
    void find(Trail trail, long hash, LongArrayList edges) {
        long stamp = changing.tryOptimisticRead();
        short[] seenTags = tags;
        long[] seen = cells;
        int before = edges.size();
        int steps = seen.length == seenTags.length * STRIDE ? Math.min(REACH, seenTags.length) : 0;
        short tag = tag(hash);
        for (int step = 0; step < steps; step++) {
            int slot = ((int) hash + step) & (seenTags.length - 1);
            int at = slot * STRIDE;
            if (seenTags[slot] == FREE) {
                break;
            } else if (seenTags[slot] == tag
                    && trail.awaits(seen[at + AMOUNT], seen[at + TIME])
                    && seen[at] == trail.account) {
                edges.addElements(edges.size(), seen, at + FAR_END, STRIDE - 1);
            }
        }
        if (!changing.validate(stamp)) {
            edges.size(before);
        }
    }

    /** Counts a use of the leg if it is here, and returns whether it is. */
    synchronized boolean use(Leg leg, long hash) {
        for (int step = 0, slot = home(hash); isTaken(step, slot); step++, slot = next(slot)) {
            if (isAlike(slot, leg.from(heading), hash) && cells[slot * STRIDE + REF] == leg.ref()) {
                uses[slot] = (byte) Math.min(Byte.MAX_VALUE, uses[slot] + 1);
                return true;
            }
        }
        return false;
    }

    /** Returns whether it took the leg. One with no uses never displaces another, and leaves a quarter of the slots free. */
    synchronized boolean add(Leg leg, long hash, int timesUsed) {
        if (size >= tags.length / 2 && tags.length < maxSlots) {
            rebuild(Math.max(FIRST_SLOTS, 2 * tags.length));
        }
        boolean mayFit = timesUsed > 0 || size < tags.length - tags.length / 4;
        return mayFit && Ref.position(leg.ref()) > forgottenThrough && place(leg, hash, timesUsed);
    }

    synchronized void forgetThrough(long position) {
        int before = size;
        forgottenThrough = Math.max(forgottenThrough, position);
        rebuild(tags.length);
        changes += before - size;
    }

    /** Gives each leg with its uses. */
    synchronized void forEach(ObjIntConsumer<Leg> action) {
        for (int slot = 0; slot < tags.length; slot++) {
            if (tags[slot] != FREE) {
                int at = slot * STRIDE;
                var leg = Leg.of(
                        heading, cells[at], cells[at + FAR_END], cells[at + AMOUNT], cells[at + TIME], cells[at + REF]);
                action.accept(leg, uses[slot]);
            }
        }
    }

    private boolean place(Leg leg, long hash, int timesUsed) {
        int alike = 0;
        int leastAlike = -1;
        int least = -1;
        int step = 0;
        int slot = home(hash);
        for (; isTaken(step, slot); step++, slot = next(slot)) {
            least = lessUsed(least, slot);
            if (isAlike(slot, leg.from(heading), hash)) {
                if (cells[slot * STRIDE + REF] == leg.ref()) {
                    return false;
                }
                alike++;
                leastAlike = lessUsed(leastAlike, slot);
            }
        }
        boolean hasRoom = step < Math.min(REACH, tags.length);
        if (hasRoom && alike < (timesUsed == 0 ? MAX_UNPROVEN : MAX_ALIKE)) {
            size++;
        } else if (timesUsed > 0 && least >= 0) {
            slot = alike < MAX_ALIKE ? least : leastAlike;
        } else {
            return false;
        }
        put(slot, leg, hash, timesUsed);
        return true;
    }

    private void put(int slot, Leg leg, long hash, int timesUsed) {
        long stamp = changing.writeLock();
        changes++;
        tags[slot] = tag(hash);
        uses[slot] = (byte) timesUsed;
        int at = slot * STRIDE;
        cells[at] = leg.from(heading);
        cells[at + FAR_END] = leg.to(heading);
        cells[at + AMOUNT] = leg.amount();
        cells[at + TIME] = leg.timeMicros();
        cells[at + REF] = leg.ref();
        changing.unlockWrite(stamp);
    }

    private void rebuild(int slots) {
        var rebuilt = new LegTable(heading, slots);
        rebuilt.tags = new short[slots];
        rebuilt.cells = new long[slots * STRIDE];
        rebuilt.uses = new byte[slots];
        forEach((leg, timesUsed) -> {
            if (Ref.position(leg.ref()) > forgottenThrough) {
                rebuilt.place(leg, hash(leg, heading), timesUsed);
            }
        });
        long stamp = changing.writeLock();
        tags = rebuilt.tags;
        cells = rebuilt.cells;
        uses = rebuilt.uses;
        size = rebuilt.size;
        changing.unlockWrite(stamp);
    }

    private int lessUsed(int slot, int other) {
        return slot < 0 || uses[other] < uses[slot] ? other : slot;
    }

    private boolean isTaken(int step, int slot) {
        return step < Math.min(REACH, tags.length) && tags[slot] != FREE;
    }

    private boolean isAlike(int slot, long account, long hash) {
        return tags[slot] == tag(hash) && cells[slot * STRIDE] == account;
    }

    private int home(long hash) {
        return (int) hash & (tags.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (tags.length - 1);
    }

    private static short tag(long hash) {
        return (short) (hash >>> Integer.SIZE | 1);
    }
}
