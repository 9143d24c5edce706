package ringwatch.serve.casework;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/**
 * Where one transfer's money went. What rests adds up to its amount.
 *
 * @param legs the later payments that carry some, by time and then position
 * @param resting largest first
 * @param complete false if some of the money went on, beyond a bound
 */
public record Trace(List<Leg> legs, List<Rest> resting, boolean complete) {
    /** Its hop is the fewest payments by which any of its money came, itself included. */
    public record Leg(Transfer transfer, long position, long tracedMinor, int hop) {}

    /** An account that is left with some, and why no more of that was followed, if it may have gone on. */
    public record Rest(
            Name account, long amountMinor, @Nullable End end) {}

    /** Where a trace stops. */
    public enum End {
        EXEMPT,
        HOPS,
        LIMIT
    }
}
