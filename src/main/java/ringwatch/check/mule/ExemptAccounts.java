package ringwatch.check.mule;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import ringwatch.model.Event;
import ringwatch.model.Flag;
import ringwatch.model.Name;

/**
 * The busy accounts lately found exempt. They are the payees of a large share of all transfers, and need not be read
 * each time. Guarded by the lock of {@link Filters}.
 */
final class ExemptAccounts {
    private static final int MAX_ACCOUNTS = 50_000;

    /** The position from which each has been exempt, least lately used first. */
    private final Object2LongLinkedOpenHashMap<Name> since = new Object2LongLinkedOpenHashMap<>();

    private long lastRemoval;

    ExemptAccounts() {
        since.defaultReturnValue(Long.MAX_VALUE);
    }

    /** The node has seen no event up to here, and any of them may have been a removal. */
    void onStart(long position) {
        lastRemoval = position;
    }

    /** For a position that has been announced here. */
    boolean isKnownExempt(Name account, long position) {
        return since.getAndMoveToLast(account) <= position;
    }

    /** Ignores a read that some removal has overtaken, since it may have been this account's. */
    void onRead(Name account, long exemptSince, long readAt) {
        if (lastRemoval <= readAt) {
            since.put(account, exemptSince);
        }
        if (since.size() > MAX_ACCOUNTS) {
            since.removeFirstLong();
        }
    }

    void onReference(long position, Event event) {
        if (event instanceof Event.Flagged flagged && flagged.flag() == Flag.EXEMPT_ACCOUNT && flagged.remove()) {
            since.removeLong(flagged.subject());
            lastRemoval = position;
        }
    }
}
