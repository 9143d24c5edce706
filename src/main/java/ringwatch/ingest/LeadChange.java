package ringwatch.ingest;

import ringwatch.cluster.Outbox;

/**
 * Lasts from a leader's word that it will hand over until a barrier has come back through the next. The first trips of
 * a new leader are slow, so no transfer should be the one to make them. Owned by the front loop.
 */
final class LeadChange {
    private final Headroom headroom;
    private final Outbox outbox;
    private boolean wasPassing;
    private int barriersOut;

    LeadChange(Headroom headroom, Outbox outbox) {
        this.headroom = headroom;
        this.outbox = outbox;
    }

    boolean isOn() {
        boolean isPassing = headroom.isLeadPassing();
        if (wasPassing && !isPassing) {
            barriersOut++;
            outbox.barrier(() -> barriersOut--);
        }
        wasPassing = isPassing;
        return isPassing || barriersOut > 0;
    }
}
