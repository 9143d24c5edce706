package ringwatch.cluster.ledger;

import java.util.List;

/**
 * Names some chunks of history that lie in one file on three nodes' disks, beside the log.
 *
 * @param sender the start of the node that packed it, which numbers its parcels
 * @param bornIndex how far that node had then read the log
 * @param keepers the nodes that have it on disk
 */
public record Parcel(long sender, long number, long bornIndex, List<Integer> keepers) {}
