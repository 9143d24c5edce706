package ringwatch.serve.casework;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.store.AccountView;

/**
 * What lies one step from an account, a customer or an identifier.
 *
 * @param account the row and flags, if it is an account
 */
public record Surroundings(Thing centre, @Nullable AccountView account, List<Group> groups) {
    /** A group with more members than this is a hub's, and only so many of them are listed. */
    public static final int MAX_LISTED = 40;

    /** What a search can find. */
    public enum Kind {
        TRANSFER,
        CASE,
        ACCOUNT,
        CUSTOMER,
        IDENTIFIER
    }

    /** Something with a name. */
    public record Thing(Kind kind, Name name) {}

    /** How neighbours are tied to the centre. */
    public enum Tie {
        PAID,
        PAID_BY,
        PAID_ITSELF,
        CUSTOMER,
        ACCOUNTS,
        IDENTIFIERS,
        HOLDERS
    }

    /** Counting stops at a bound. Then there are at least so many. */
    public record Count(long value, boolean isExact) {
        static Count of(long value) {
            return new Count(value, true);
        }

        boolean isBelow(long limit) {
            return isExact && value < limit;
        }

        Count plus(Count other) {
            return new Count(value + other.value, isExact && other.isExact);
        }
    }

    /** The neighbours with one kind of tie: one for each transfer, where the tie is a payment. */
    public record Group(Tie tie, Count count, List<Neighbour> listed) {}

    /** An account comes with how many transfers it has, so that a hub shows before it is opened. */
    public record Neighbour(
            Thing thing,
            Count transfers,
            boolean mule,
            @Nullable TransferFile by) {}

    List<TransferFile> transfers() {
        return groups.stream()
                .flatMap(group -> group.listed.stream())
                .map(Neighbour::by)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean listsAll() {
        return groups.stream().allMatch(group -> group.count.value == group.listed.size());
    }

    boolean isEmpty() {
        return !isInUse() && (account == null || account.flags().isEmpty());
    }

    boolean isInUse() {
        return groups.stream().anyMatch(group -> group.count.value > 0) || (account != null && account.row() != null);
    }
}
