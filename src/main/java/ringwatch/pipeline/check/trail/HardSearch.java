package ringwatch.pipeline.check.trail;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One search's place among the {@link HardSearches}, whose lock guards it. While the search waits for a lease, this and
 * its {@link Pursuit} are all that is left of it.
 */
final class HardSearch {
    /** The level of a search that still runs beside the ordinary checks. */
    static final int QUICK = -1;

    /** The level that allows what a search may do alone beside the ordinary checks. */
    static final int CHEAP = 0;

    final SenderShare share;
    final Reader reader;

    /** Null unless a {@link Prover} can end the search. */
    final @Nullable Ends ends;

    final Runnable startAfresh;
    final Runnable endWithNothing;

    int level = QUICK;
    boolean leased;
    long hardSinceNanos;
    long leasedNanos;

    /** The work that it knew to lie ahead when it proved hard. It is good to a factor of two at best. */
    long workLeft;

    /** Since the search last started. */
    long work;

    /** The most that it had done when it had to start again. */
    long lostWork;

    /** How much of its work its sender has been charged for. */
    long chargedWork;

    /** Null unless it is leased and has its answers. */
    @Nullable
    Runnable nextStep;

    boolean triedToProve;

    /** It is of another kind, and goes on by {@link HardTurns}. */
    boolean takesTurns;

    HardSearch(SenderShare share, Reader reader, @Nullable Ends ends, Runnable startAfresh, Runnable endWithNothing) {
        this.share = share;
        this.reader = reader;
        this.ends = ends;
        this.startAfresh = startAfresh;
        this.endWithNothing = endWithNothing;
    }

    boolean isHard() {
        return level != QUICK;
    }

    /** How large it looks, in powers of two. */
    long looks() {
        return Long.highestOneBit(workLeft);
    }

    /** The keys of its ends, if it has any. */
    LongStream accounts() {
        return ends == null ? LongStream.empty() : LongStream.of(ends.payer(), ends.payee());
    }

    /** Nothing of it runs, and it awaits no answer. */
    boolean isAtRest() {
        return isHard() && (!leased || nextStep != null);
    }
}
