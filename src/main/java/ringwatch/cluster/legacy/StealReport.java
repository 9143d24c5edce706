package ringwatch.cluster.legacy;

import ringwatch.base.wire.WireId;

/** What a leader of 0.3.0 tells the members of its steal. Nothing listens for it, and no other message may take its id. */
@WireId(103)
record StealReport(int percent) {}
