package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.pipeline.check.grade.Description;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * One check's reads, which show the graph as it is at its transfer's position. It counts their work.
 *
 * <p>With a head start it reads the shards at the base, and adds the recent legs to each slice. So it holds the first slices
 * back until the transfer is saved, and its graph may have legs that turn out void.
 */
final class Reader {
    private static final long UNSAVED = Long.MAX_VALUE;

    /** Few searches need more round trips, and those are the ones that time out. So they {@linkplain Reads#hurry hurry} from then on. */
    private static final int UNHURRIED_ROUNDS = 2;

    private final Keys keys;
    private final long forgottenThrough;
    private Reads reads;
    private Lane lane;
    private long work;
    private int roundTrips;

    /** What the shards are read at. */
    private long position;

    private long judged;
    private boolean isAnnounced = true;

    private boolean isAtLeisure;
    private @Nullable GradingCues cues;
    private @Nullable ListCache cache;

    // Only while it reads at a base.
    private @Nullable RecentLegs recent;
    private @Nullable Reads asOfNotice;
    private @Nullable Runnable afterSaving;
    private @Nullable Runnable afterNotice;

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
        this.judged = position;
    }

    /** For a head start. */
    static Reader ahead(Keys keys, Subject atBase, Reads reads) {
        var reader = new Reader(keys, atBase, reads);
        reader.judged = UNSAVED;
        reader.isAnnounced = false;
        return reader;
    }

    Reader withCache(ListCache lists) {
        cache = lists;
        return this;
    }

    void gradeBy(GradingCues itsCues) {
        cues = itsCues;
    }

    /** For legs between keys, just before their transfers are read. */
    void onFound(List<Leg> legs, long judgedMicros) {
        if (cues != null) {
            isAtLeisure = cues.onFound(legs, judgedMicros);
        }
    }

    void onSaved(long savedAt, RecentLegs legs, Reads asOfBase) {
        judged = savedAt;
        recent = legs;
        reads = asOfBase;
        var step = afterSaving;
        afterSaving = null;
        if (step != null) {
            step.run();
        }
    }

    /** It goes on reading at the base, where no copy keeps it waiting for a writer. */
    void onAnnounced(Reads announced) {
        isAnnounced = true;
        asOfNotice = announced;
        if (cues != null) {
            cues.onAnnounced(announced);
        }
        gradeIfDue();
        var step = afterNotice;
        afterNotice = null;
        if (step != null) {
            step.run();
        }
    }

    boolean isSaved() {
        return judged != UNSAVED;
    }

    boolean isAnnounced() {
        return isAnnounced;
    }

    /** The transfer's position. It is known by the time of the first slices. */
    long judged() {
        return judged;
    }

    void whenAnnounced(Runnable step) {
        if (isAnnounced) {
            step.run();
        } else {
            afterNotice = step;
        }
    }

    /** Whether the shards were not read high enough to have this leg. */
    boolean isRecent(long ref) {
        return Ref.position(ref) > position;
    }

    /** Once announced. */
    boolean isVoid(long ref) {
        return recent != null && recent.isVoid(Ref.position(ref));
    }

    /** Once announced, and with no round under way: reads at the transfer's own position from now on. */
    void leaveBase() {
        if (asOfNotice != null) {
            reads = asOfNotice;
            position = judged;
            asOfNotice = null;
            recent = null;
        }
    }

    /** The edges listed so far, and {@link Probe#LOOKUP_WORK} for each probe. */
    long work() {
        return work;
    }

    /** Whether it is still beside the checks that have a deadline, though it has missed its own. */
    boolean isInTheWay() {
        return lane == Lane.QUICK && reads.isLate();
    }

    Reads reads() {
        return reads;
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

    /** Asks each group of shards once, for what is not cached, and gives the slices in the order wanted. At least one must be. */
    void list(List<Wanted> wanted, boolean skipExempt, Consumer<List<Edges.Slice>> then) {
        var round = gather(wanted, then);
        fetch(wanted, skipExempt, this::onRoundTrip, (items, slices) -> {
            for (int i = 0; i < items.length; i++) {
                round.accept(items[i], slices[i]);
            }
        });
    }

    /** The half of {@link #list} that asks. Its slices lack the recent legs, and may have forgotten ones. */
    void fetch(List<Wanted> wanted, boolean skipExempt, Runnable beforeQuestions, Fetch.Receiver then) {
        // Only an account's shard knows whether it is exempt.
        var lists = skipExempt ? null : cache;
        new Fetch(keys, lists, forgottenThrough, position, judged, isAnnounced, skipExempt, lane)
                .start(wanted, reads, beforeQuestions, then);
    }

    /** The other half, which takes each fetched slice once. */
    Listed.Receiver gather(List<Wanted> wanted, Consumer<List<Edges.Slice>> then) {
        work += (long) Probe.LOOKUP_WORK * wanted.size();
        return new Round(wanted, then);
    }

    /** Whether a probe of this list would probably need no question. */
    boolean isCached(long account, Direction direction, boolean onwardOnly) {
        return cache != null && cache.has(account, direction, position, isAnnounced && onwardOnly);
    }

    void transfers(long[] refs, Consumer<List<Transfer>> then) {
        cue(GradingCues::onReadingTransfers);
        var boxed = LongStream.of(refs).boxed().toList();
        (isAtLeisure ? reads.atLeisure() : reads)
                .askAll(boxed, Ref::idShard, ref -> new ShardQuestions.TransferAt(Ref.position(ref), lane), then);
    }

    /** Gives those of the keys that an exempt account has. */
    void exemptAmong(long[] accounts, Consumer<LongSet> then) {
        work += (long) Probe.LOOKUP_WORK * accounts.length;
        var exempt = new LongOpenHashSet();
        if (accounts.length == 0) {
            then.accept(exempt);
            return;
        }
        int[] missing = {accounts.length};
        reads.askGroups(
                Arrays.stream(accounts).mapToInt(keys::shard).toArray(),
                slots -> new ShardQuestions.ExemptAmong(
                        Arrays.stream(slots).mapToLong(slot -> accounts[slot]).toArray(), position, lane),
                (slots, found) -> {
                    Arrays.stream(found).forEach(exempt::add);
                    missing[0] -= slots.length;
                    if (missing[0] == 0) {
                        then.accept(exempt);
                    }
                });
    }

    void describe(List<Name> accounts, Consumer<List<Description>> then) {
        reads.askAll(accounts, keys::shard, account -> new ShardQuestions.Describe(account, position), then);
    }

    /** For a round that the cached lists cannot answer, before its questions. */
    void onRoundTrip() {
        if (++roundTrips > UNHURRIED_ROUNDS) {
            reads.hurry();
        }
        cue(GradingCues::onRound);
    }

    private void cue(Consumer<GradingCues> progress) {
        if (cues != null) {
            progress.accept(cues);
        }
        gradeIfDue();
    }

    private void gradeIfDue() {
        if (cues != null && isAnnounced) {
            var announced = asOfNotice != null ? asOfNotice : reads;
            cues.beginWhatIsDue(judged, lane == Lane.SLOW ? announced.inSlowLane() : announced);
        } else if (cues != null && recent != null) {
            cues.beginEarlyIfDue(judged, recent, reads);
        }
    }

    private List<Edges.Slice> withRecent(List<Wanted> wanted, Edges.Slice[] slices) {
        if (recent != null) {
            var overlay = new Overlay(recent, judged);
            for (int i = 0; i < slices.length; i++) {
                var slice = overlay.on(wanted.get(i), slices[i]);
                work += Math.max(0, slice.edges().length - slices[i].edges().length) / STRIDE;
                slices[i] = slice;
            }
        }
        return Arrays.asList(slices);
    }

    /** Gathers the slices of one round. */
    private final class Round implements Listed.Receiver {
        private final List<Wanted> wanted;
        private final Consumer<List<Edges.Slice>> then;
        private final Edges.Slice[] slices;
        private int missing;

        Round(List<Wanted> wanted, Consumer<List<Edges.Slice>> then) {
            this.wanted = wanted;
            this.then = then;
            slices = new Edges.Slice[wanted.size()];
            missing = slices.length;
        }

        @Override
        public void accept(int slot, Edges.Slice slice) {
            work += slice.edges().length / STRIDE;
            slices[slot] = slice.above(forgottenThrough);
            if (cues != null) {
                cues.onSlice(slice);
            }
            if (--missing == 0 && !isSaved()) {
                afterSaving = () -> then.accept(withRecent(wanted, slices));
            } else if (missing == 0) {
                then.accept(withRecent(wanted, slices));
            }
        }
    }
}
