package ringwatch.cluster.ledger;

import java.util.List;
import ringwatch.base.model.Evidence;

/** What the checks found for the transfer at a position, in the order of the reasons. It is all of that, unless it is called partial. */
public record Verdict(long position, List<Evidence> findings) {}
