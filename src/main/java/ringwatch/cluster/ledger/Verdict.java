package ringwatch.cluster.ledger;

import java.util.List;
import ringwatch.base.model.Evidence;

/** All that the checks found for the transfer at a position, in the order of the reasons. */
public record Verdict(long position, List<Evidence> findings) {}
