package ringwatch.cluster.log.ratis;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Unreadable;

/**
 * Makes a member's files fit for Ratis to open. A rotten or missing segment is fetched from the others, since the rest of this log may hold the
 * last copy of some entries. A log that cannot be mended is set aside only once the others run without it. Until then it is looked at again
 * and again, since one passing cause, such as failing reads, may strike all members at once. Owned by the keeper's thread.
 */
final class LogRepair {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private final Stopwatch sinceLook = new Stopwatch();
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
        if (begun != null) {
            begun.step(guard.everybody());
            isStuck &= begun.isStuck() || begun.isWhole();
            if (!begun.isStuck() && !begun.isWhole()) {
                return false;
            }
        }
        if (isStuck && !sinceLook.passed(BETWEEN_LOOKS)) {
            return false;
        }
        sinceLook.reset();
        try {
            if (begun != null && begun.isWhole()) {
                begun.store();
            }
            Inspection.run(context.folder(), context.knownNodes());
        } catch (Inspection.Damage | Unreadable damage) {
            if (!givesUp(damage)) {
                return false;
            }
            var aside = context.folder().damaged().takeFolder(context.folder().group());
            context.logger()
                    .error(
                            "The log is damaged: {}. Moved it to {}, and catching up from the other members",
                            damage.getMessage(),
                            aside);
        }
        fetch = null;
        isStuck = false;
        return true;
    }

    private boolean givesUp(IOException damage) throws IOException, InterruptedException {
        if (!(damage instanceof Segment.Rot rot)) {
            fetch = null;
        } else if (fetch == null || !fetch.segment.equals(rot.segment)) {
            fetch = fetchOf(rot);
            if (fetch != null) {
                isStuck = false;
                return false;
            }
        }
        if (!isStuck) {
            context.logger()
                    .warn(
                            "The log cannot be mended: {}. It is kept until the others run without it",
                            damage.getMessage());
        }
        isStuck = true;
        return guard.letsGiveUp(
                fetch == null || fetch.isWhole()
                        ? guard.everybody().stream().map(Seat::node).collect(toSet())
                        : fetch.lacking());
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
