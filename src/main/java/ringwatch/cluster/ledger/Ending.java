package ringwatch.cluster.ledger;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The position at which a replay is to end. The ledger saves nothing above it, but goes on taking the notices and the verdicts of
 * what lies below. So each transfer keeps the row that its bank was told.
 */
public final class Ending {
    static final Ending NEVER = new Ending(Long.MAX_VALUE);

    private final long position;
    private boolean hasCut;

    public Ending(long position) {
        this.position = position;
    }

    /** Whether it has left something out. From then on, rows and alerts get other numbers than they had. */
    public boolean hasCut() {
        return hasCut;
    }

    boolean isReached(long lastPosition) {
        return lastPosition >= position;
    }

    /** Whether an event may follow the one at this position. */
    boolean admitsAfter(long lastPosition) {
        if (isReached(lastPosition)) {
            hasCut = true;
        }
        return !isReached(lastPosition);
    }

    /** What still counts of a proposal. Live transfers are admitted one by one, and any other batch whole or not at all. */
    @Nullable
    Proposal cut(Proposal proposal, long lastPosition) {
        if (!isReached(lastPosition)) {
            return proposal;
        }
        return switch (proposal) {
            case Proposal.Notice(long from, long through, long[] voids) -> {
                hasCut |= through > position;
                yield new Proposal.Notice(
                        from,
                        Math.min(through, position),
                        Arrays.stream(voids).filter(each -> each <= position).toArray());
            }
            case Proposal.Transfers _, Proposal.Judged _, Proposal.Overdue _ -> proposal;
            case Proposal.Amended _ -> {
                // A report of fraud takes an alert's number.
                hasCut = true;
                yield null;
            }
            default -> null;
        };
    }
}
