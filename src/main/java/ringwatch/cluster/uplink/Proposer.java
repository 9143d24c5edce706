package ringwatch.cluster.uplink;

import java.util.ArrayList;
import java.util.List;
import ringwatch.cluster.ledger.Proposal;

/** Offers the log what an operator asks for, from any node. Owned by the front loop. */
public final class Proposer {
    private final Uplink uplink;
    private final List<Proposal> proposed = new ArrayList<>();

    public Proposer(Uplink uplink) {
        this.uplink = uplink;
        uplink.addSource(this::offer);
    }

    /** Tries once. The proposal may be lost, or lose to another, so only the ledger tells. */
    public void propose(Proposal proposal) {
        proposed.add(proposal);
        uplink.wake();
    }

    private void offer() {
        proposed.forEach(proposal -> uplink.offer(Proposal.CODEC.encode(proposal)));
        proposed.clear();
    }
}
