package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/** One check's reads, all at its transfer's position. It counts their work. */
final class Reader {
    private final Keys keys;
    private final long position;
    private final long forgottenThrough;
    private Reads reads;
    private Lane lane;
    private long work;

    Reader(Keys keys, Subject subject, Reads reads) {
        this(keys, subject.forgottenThrough(), subject.position(), reads, Lane.QUICK);
    }

    /** For background work. It sees forgotten legs too, unless they are erased. */
    Reader(Keys keys, long position, Reads reads, Lane lane) {
        this(keys, 0, position, reads, lane);
    }

    private Reader(Keys keys, long forgottenThrough, long position, Reads reads, Lane lane) {
        this.forgottenThrough = forgottenThrough;
        this.keys = keys;
        this.position = position;
        this.reads = reads;
        this.lane = lane;
    }

    /** The edges listed so far, and {@link Probe#LOOKUP_WORK} for each probe. */
    long work() {
        return work;
    }

    /** Whether it is still beside the checks that have a deadline, though it has missed its own. */
    boolean isInTheWay() {
        return lane == Lane.QUICK && reads.isLate();
    }

    boolean isCalledOff() {
        return reads.isCalledOff();
    }

    /** Goes on in the lane for long work, and stays there. No answer may be outstanding. */
    void slowly(Runnable step) {
        reads.slowly(slow -> {
            reads = slow;
            lane = Lane.SLOW;
            step.run();
        });
    }

    /** Asks each group of shards once, and gives the slices in the order wanted. At least one must be. */
    void list(List<Wanted> wanted, boolean skipExempt, Consumer<List<Edges.Slice>> then) {
        work += (long) Probe.LOOKUP_WORK * wanted.size();
        var shards = new int[wanted.size()];
        Arrays.setAll(shards, slot -> keys.shard(wanted.get(slot).band().account()));
        var slices = new Edges.Slice[shards.length];
        Arrays.fill(slices, Listed.NOTHING);
        int[] missing = {shards.length};
        reads.askGroups(shards, slots -> listingOf(wanted, slots, skipExempt), (slots, listed) -> {
            listed.forEach((probe, slice) -> {
                work += slice.edges().length / STRIDE;
                slices[slots[probe]] = slice.above(forgottenThrough);
            });
            missing[0] -= slots.length;
            if (missing[0] == 0) {
                then.accept(Arrays.asList(slices));
            }
        });
    }

    void transfers(long[] refs, Consumer<List<Transfer>> then) {
        var boxed = LongStream.of(refs).boxed().toList();
        reads.askAll(boxed, Ref::idShard, ref -> new ShardQuestions.TransferAt(Ref.position(ref), lane), then);
    }

    void describe(List<Name> accounts, Consumer<List<ShardQuestions.Description>> then) {
        reads.askAll(accounts, keys::shard, account -> new ShardQuestions.Describe(account, position), then);
    }

    private Question<Listed> listingOf(List<Wanted> wanted, int[] slots, boolean skipExempt) {
        var listing = new Listing(position, skipExempt, lane, new long[slots.length * Listing.FIELDS]);
        boolean onward = false;
        for (int i = 0; i < slots.length; i++) {
            listing.set(i, wanted.get(slots[i]));
            onward |= wanted.get(slots[i]).onwardOnly();
        }
        return onward ? new Listing.Onward(listing) : listing;
    }
}
