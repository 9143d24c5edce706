package ringwatch.check.trail;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import ringwatch.cluster.Question.Lane;
import ringwatch.cluster.Reads;
import ringwatch.cluster.Tenant;
import ringwatch.cluster.Tenant.Size;
import ringwatch.graph.Edges;
import ringwatch.graph.Ref;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Subject;
import ringwatch.model.Transfer;

/** One check's reads, all at its transfer's position. It counts their work, and gives way to other checks by it. */
final class Reader {
    /** A few milliseconds' worth. After this much a search moves to the long lane, and there lets others take a turn. */
    private static final int TURN_WORK = 16_384;

    /** Past this much work a search may hold megabytes, and needs a room. */
    private static final int SMALL_WORK = 2 * TURN_WORK;

    /** About a tenth of a second's worth, so the check has missed its deadline. */
    private static final int LARGE_WORK = 16 * TURN_WORK;

    /** A second or two. Up to here its alert can still be in time. */
    private static final int VAST_WORK = 256 * TURN_WORK;

    private final Tenant tenant = new Tenant();
    private final Keys keys;
    private final long position;
    private final long forgottenThrough;
    private Reads reads;
    private Lane lane = Lane.QUICK;
    private long workThisTurn;
    private long totalWork;

    Reader(Keys keys, Subject subject, Reads reads) {
        this(keys, subject.forgottenThrough(), subject.position(), reads);
    }

    /** It sees forgotten legs too, unless they are erased. */
    Reader(Keys keys, long position, Reads reads) {
        this(keys, 0, position, reads);
    }

    private Reader(Keys keys, long forgottenThrough, long position, Reads reads) {
        this.forgottenThrough = forgottenThrough;
        this.keys = keys;
        this.position = position;
        this.reads = reads;
    }

    /**
     * Runs a search's round of this much likely work, now or in a later turn. If the node has no room for what the search
     * holds, it later runs {@code afresh} instead, which must not refer to that.
     */
    void inTurn(long work, Runnable round, Runnable afresh) {
        workThisTurn += work;
        totalWork += work;
        if (workThisTurn <= TURN_WORK) {
            round.run();
            return;
        }
        workThisTurn = work;
        if (totalWork <= SMALL_WORK) {
            slowly(round);
        } else {
            var size = totalWork > VAST_WORK ? Size.VAST : totalWork > LARGE_WORK ? Size.LARGE : Size.SMALL;
            reads.inRoom(tenant, size, in(size.lane(), round), in(size.lane(), afresh));
        }
    }

    /** For a step that holds little memory. */
    void slowly(Runnable step) {
        reads.slowly(in(Lane.SLOW, step));
    }

    void onSearchEnded() {
        tenant.leave();
    }

    private Consumer<Reads> in(Lane nextLane, Runnable step) {
        return nextReads -> {
            reads = nextReads;
            lane = nextLane;
            step.run();
        };
    }

    /** Asks each shard once, and gives the slices in the order wanted. */
    void list(List<Shards.Wanted> wanted, boolean skipExempt, Consumer<List<Edges.Slice>> then) {
        var slotsByShard = new Int2ObjectLinkedOpenHashMap<IntArrayList>(Math.min(wanted.size(), keys.shards()));
        for (int slot = 0; slot < wanted.size(); slot++) {
            int shard = keys.shard(wanted.get(slot).band().account());
            slotsByShard.computeIfAbsent(shard, _ -> new IntArrayList(2)).add(slot);
        }
        var slices = new Edges.Slice[wanted.size()];
        int[] missing = {slotsByShard.size()};
        slotsByShard.forEach((shard, slots) -> {
            var share = new ArrayList<Shards.Wanted>(slots.size());
            boolean onward = false;
            for (int i = 0; i < slots.size(); i++) {
                share.add(wanted.get(slots.getInt(i)));
                onward |= share.getLast().onwardOnly();
            }
            var listing = new Shards.Listing(position, skipExempt, share, lane);
            reads.ask(shard, onward ? new Shards.OnwardListing(listing) : listing, listed -> {
                for (int i = 0; i < slots.size(); i++) {
                    slices[slots.getInt(i)] = listed.slices().get(i).above(forgottenThrough);
                }
                if (--missing[0] == 0) {
                    then.accept(Arrays.asList(slices));
                }
            });
        });
    }

    void transfers(long[] refs, Consumer<List<Transfer>> then) {
        var boxed = LongStream.of(refs).boxed().toList();
        reads.askAll(boxed, Ref::idShard, ref -> new Shards.TransferAt(Ref.position(ref), lane), then);
    }

    void describe(List<Name> accounts, Consumer<List<Shards.Description>> then) {
        reads.askAll(accounts, keys::shard, account -> new Shards.Describe(account, position), then);
    }
}
