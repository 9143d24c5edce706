package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Unreadable;

/**
 * Makes a member's files fit for Ratis to open. A rotten or missing segment is fetched from the others, since the rest of this log may hold the
 * last copy of some entries. The log is set aside only once the {@link Guard} knows of nobody who could still mend it. Owned by the keeper's thread.
 */
final class LogRepair {
    private final Context context;
    private final MemberLinks peers;
    private final Guard guard;
    private final TermStarts termStarts;
    private @Nullable SegmentFetch fetch;
    private volatile boolean isStuck;

    LogRepair(Context context, MemberLinks peers, Guard guard, TermStarts termStarts) {
        this.guard = guard;
        this.termStarts = termStarts;
        this.context = context;
        this.peers = peers;
    }

    /** Returns whether the files are fit. */
    boolean step() throws IOException, InterruptedException {
        var begun = fetch;
        if (begun != null && !hasEnded(begun)) {
            return false;
        }
        fetch = null;
        isStuck = false;
        try {
            if (begun != null) {
                begun.store();
            }
            Inspection.run(context.folder(), context.knownNodes());
        } catch (Inspection.Damage | Unreadable damage) {
            if (damage instanceof Segment.Rot rot && (begun == null || !begun.segment.equals(rot.segment))) {
                fetch = fetchOf(rot);
            }
            if (fetch == null) {
                context.logger()
                        .error(
                                "The log is damaged: {}. Moved it to {}, and catching up from the other members",
                                damage.getMessage(),
                                context.folder()
                                        .damaged()
                                        .takeFolder(context.folder().group()));
            }
        }
        return fetch == null;
    }

    private boolean hasEnded(SegmentFetch begun) throws IOException, InterruptedException {
        begun.step(guard.everybody());
        isStuck = begun.isStuck();
        return begun.isWhole() || (isStuck && guard.letsGiveUp(begun.lacking()));
    }

    /** From any thread: whether no member in reach has what this one has lost. */
    boolean isStuck() {
        return isStuck;
    }

    /**
     * Another member's entry is the lost one if its log agrees with this one at a later entry. It also is if it has the term of a later
     * entry here, or of one in the same segment, since one leader made both (Raft, section 5.3).
     *
     * <p>A gap may instead follow stale entries, from before a trim point that was lost. So there the logs must agree at both ends,
     * or both ends have that term.
     *
     * <p>If the {@link TermStarts} have the ends, they tell every entry between them, and no other log need agree.
     */
    private @Nullable SegmentFetch fetchOf(Segment.Rot rot) throws IOException {
        var segment = rot.segment;
        var around = new ArrayList<Place>();
        new SoundEntries(context.folder()).firstAfter(segment.last()).ifPresent(around::add);
        var terms = new HashSet<Long>();
        if (Files.exists(segment.file())) {
            segment.salvage().values().forEach(entry -> terms.add(entry.getTerm()));
        } else if (!around.isEmpty()
                && segment.first()
                        > new TrimPoint(context.folder().trimPoints()).newest().index() + 1) {
            var before = Segment.holding(context.folder(), segment.first() - 1).getFirst();
            around.add(SoundEntries.placeOf(before.salvage().lastEntry().getValue()));
        }
        if (!around.isEmpty() && around.getFirst().term() == around.getLast().term()) {
            terms.add(around.getFirst().term());
        }
        boolean isTold = !around.isEmpty() && around.stream().allMatch(termStarts::has);
        Predicate<Place> isOwn = place -> terms.contains(place.term()) || (isTold && termStarts.has(place));
        return terms.isEmpty() && around.isEmpty() ? null : new SegmentFetch(context, peers, rot, around, isOwn);
    }
}
