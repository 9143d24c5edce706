package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Rules;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.pipeline.check.grade.Grading;
import ringwatch.store.Edges;

/**
 * Tells from an ordinary search's progress when grading is worth its questions. Only speed depends on that. Owned by the loop that
 * the search is on.
 */
final class GradingCues {
    private final Keys keys;
    private final Grading grading;
    private final Consumer<Weighing> weigh;
    private final @Nullable EarlyWalk early;

    /** After so many more rounds, a finding is likely enough to begin the search for a strong one. */
    private int roundsLeft;

    private boolean hasMetCrowd;
    private @Nullable List<Leg> unweighed;

    /** The strong search is due once the ordinary one has gone past so many rounds, or reads transfers. */
    GradingCues(Keys keys, Grading grading, int rounds, Consumer<Weighing> weigh) {
        this(keys, grading, rounds, weigh, null);
    }

    GradingCues(Keys keys, Grading grading, int rounds, Consumer<Weighing> weigh, @Nullable EarlyWalk early) {
        this.early = early;
        this.keys = keys;
        this.grading = grading;
        this.roundsLeft = rounds + 1;
        this.weigh = weigh;
    }

    void onRound() {
        roundsLeft = Math.max(0, roundsLeft - 1);
    }

    void onSlice(Edges.Slice slice) {
        hasMetCrowd |= slice.edges().length / STRIDE + slice.remaining() > Rules.MAX_BUSY_LIMIT;
    }

    void onReadingTransfers() {
        roundsLeft = 0;
    }

    /** Returns whether no row need wait for their transfers. */
    boolean onFound(List<Leg> legs, long judgedMicros) {
        // Slow legs that were found in a crowd are nearly always an accident.
        if (!hasMetCrowd
                || legs.stream().allMatch(leg -> Math.abs(leg.timeMicros() - judgedMicros) <= Rules.BUSY_SPAN_MICROS)) {
            unweighed = legs;
        }
        return grading.onUnreadFinding();
    }

    /** The transfer is saved at this position, and not yet announced. */
    void beginEarlyIfDue(long position, RecentLegs recent, Reads asOfBase) {
        if (early != null && roundsLeft == 0) {
            early.begin(position, recent, asOfBase);
        }
    }

    void onAnnounced(Reads asOfNotice) {
        if (early != null) {
            early.onAnnounced(asOfNotice);
        }
    }

    /** The transfer must be announced at this position, and the reads as of that. */
    void beginWhatIsDue(long position, Reads reads) {
        if (roundsLeft == 0) {
            grading.beginStrongSearch(position, reads);
        }
        var legs = unweighed;
        unweighed = null;
        if (legs != null) {
            grading.tryShortCut(
                    position, reads, (judged, agenda) -> weigh.accept(new Weighing(keys, judged, agenda, legs)));
        }
    }
}
