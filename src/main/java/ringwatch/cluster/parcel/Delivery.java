package ringwatch.cluster.parcel;

import java.util.List;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.SavedEvents;

/** The portions that the writer needs for one entry of the log. For the write loop. */
public final class Delivery {
    private final List<Claim> claims;
    private final PortionFetcher fetcher;
    private int settled;
    private int taken;

    Delivery(List<Claim> claims, PortionFetcher fetcher) {
        this.claims = claims;
        this.fetcher = fetcher;
    }

    /** Whether each is here, or known to be lost. */
    public boolean hasCome() {
        while (settled < claims.size() && claims.get(settled).isSettled) {
            settled++;
        }
        return settled == claims.size();
    }

    /** The changes that it was ordered for, with portions in the place of handles. A lost portion leaves its handle. */
    public List<Change> fill(List<Change> changes) {
        return claims.isEmpty() ? changes : changes.stream().map(this::fill).toList();
    }

    /** The same for the events that it was ordered for. */
    public SavedEvents fill(SavedEvents events) {
        var filled = events.withPortions(this::take);
        if (taken == claims.size() && !claims.isEmpty() && events.lacksPortion()) {
            fetcher.release(claims);
        }
        return filled;
    }

    /** Portions may be lost through this position, so fetching a shard is in vain until the writer is past it. */
    public long releasedThrough() {
        return fetcher.releasedThrough();
    }

    private Change fill(Change change) {
        return change instanceof Change.Accepted saved && saved.events().lacksPortion()
                ? new Change.Accepted(
                        saved.senders(), saved.sequences(), saved.sizes(), fill(saved.events()), saved.unstamped())
                : change;
    }

    private Events take(Events.Parcelled handle) {
        var rows = claims.get(taken++).rows;
        return rows == null ? handle : rows;
    }
}
