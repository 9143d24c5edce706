package ringwatch.serve.casework;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/**
 * Where one transfer's money went. What rests adds up to its amount.
 *
 * @param legs the later payments that carry some, by time and then position
 * @param waiting the payments that would have carried some, had they been paid. That money is still counted with their payers
 * @param resting largest first
 * @param complete false if some of the money went on beyond a bound, or may have from an exempt account or by a forgotten payment
 */
public record Trace(List<Leg> legs, List<Leg> waiting, List<Rest> resting, boolean complete) {
    public static final int USUAL_HOPS = 5;
    public static final Duration USUAL_WINDOW = Duration.ofDays(7);

    public Trace {
        resting = resting.stream()
                .filter(rest -> rest.amountMinor > 0)
                .sorted(Comparator.comparingLong(Rest::amountMinor).reversed())
                .toList();
    }

    /** Its hop is the fewest payments by which any of its money came, itself included. */
    public record Leg(Transfer transfer, long position, long tracedMinor, int hop) {}

    /** An account that is left with some, and why no more of that was followed, if it may have gone on. */
    public record Rest(
            Name account, long amountMinor, @Nullable End end) {}

    /** Where a trace stops. */
    public enum End {
        EXEMPT,
        HOPS,
        LIMIT,
        /** A retention may have taken some of the account's later payments out of the graph. */
        FORGOTTEN
    }

    /** With a part of the transfer that is with its payer, and is not followed from there. */
    Trace withReturn(Name payer, long returnedMinor) {
        var all = new LinkedHashMap<Name, Rest>();
        resting.forEach(rest -> all.put(rest.account, rest));
        all.merge(
                payer,
                new Rest(payer, returnedMinor, null),
                (had, _) -> new Rest(payer, had.amountMinor + returnedMinor, had.end));
        return new Trace(legs, waiting, List.copyOf(all.values()), complete);
    }

    /** A missing payment changes what every later one carries, so no account's sum is sure. */
    Trace overForgottenEdges() {
        return new Trace(
                legs,
                waiting,
                resting.stream()
                        .map(rest -> new Rest(rest.account, rest.amountMinor, End.FORGOTTEN))
                        .toList(),
                false);
    }
}
