package ringwatch.pipeline.order;

import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Releases;

/** The format of the leader's entries. The first entry of a later one brings that into force. Owned by the front loop. */
final class EntryFormat {
    private final Ledger ledger;
    private final Presence presence;
    private final int first;
    private int wanted;
    private int sealed;

    /** {@code first} is the format that the cluster was made in. Until the first entry, a restored or upgraded ledger may be in an earlier one. */
    EntryFormat(Ledger ledger, Presence presence, int first) {
        this.first = Math.max(first, Formats.WRITTEN.oldest());
        this.ledger = ledger;
        this.presence = presence;
    }

    void onWish(Releases.Raise raise) {
        wanted = raise.format();
    }

    /** A wish that an earlier term did not commit must not come true later, when a node may have gone back. */
    void onNewTerm() {
        wanted = 0;
        sealed = 0;
    }

    /** For the entry that is being sealed. A wish gets this one chance. */
    int next() {
        if (wanted > ledger.format()
                && Releases.of(ledger, presence).objectionTo(wanted).isEmpty()) {
            sealed = Math.max(sealed, wanted);
        }
        wanted = 0;
        return Math.max(Math.max(first, sealed), ledger.format());
    }
}
