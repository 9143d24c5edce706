package ringwatch.serve.iso;

import java.util.List;
import ringwatch.base.model.Transfer;
import ringwatch.store.Aliases;

/**
 * Where a sender's follow-ups look for their payments: a bank in its own id space, and the hub in all.
 *
 * @param withUnknownTxIds those that have payments which any {@code TxId} could mean
 */
public record IdSpaces(List<String> prefixes, List<String> withUnknownTxIds) {
    /** Whether the sender chose the id, or has put the bank's name before it. The ids in the hub's own messages are its banks'. */
    boolean isNamedBy(String id, Transfer transfer) {
        if (withUnknownTxIds.contains(Aliases.idPrefixOf(transfer))) {
            return false;
        }
        return prefixes.size() == 1
                ? !prefixes.getFirst().isEmpty() || !transfer.print().hasKey()
                : id.equals(transfer.id().toString())
                        && prefixes.stream().anyMatch(prefix -> !prefix.isEmpty() && id.startsWith(prefix));
    }
}
