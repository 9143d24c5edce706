package ringwatch.cluster.placement;

import org.jspecify.annotations.Nullable;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.uplink.Uplink;

/** Proposes changes of members from any node. Owned by the front loop. */
public final class Resizer {
    private final Uplink uplink;
    private @Nullable Placement proposed;

    public Resizer(Uplink uplink) {
        this.uplink = uplink;
        uplink.addSource(this::offer);
    }

    /** Tries once. The proposal may be lost, or lose to another for the same version, so only the ledger tells. */
    public void propose(Resize resize, Placement current) {
        if (!resize.isMetBy(current) && resize.objection(current).isEmpty()) {
            proposed = resize.applyTo(current);
            uplink.wake();
        }
    }

    private void offer() {
        if (proposed != null) {
            uplink.offer(Proposal.CODEC.encode(new Proposal.Place(proposed)));
            proposed = null;
        }
    }
}
