package ringwatch.store.legacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Ids;
import ringwatch.store.Table;
import ringwatch.store.Transfers;

/**
 * Finds a transfer by what follows its id's prefix, where that prefix is no known bank's. Earlier releases dropped a bank's name
 * with its last token, and nothing tells its ids from the hub's own that have a colon. Only an upgrade writes these facts. Each
 * stands on its transfer's shard.
 */
public final class StrayIds {
    /** Enough for the store's filters, and for a match to need no confirming. */
    private static final int DIGEST_BYTES = 16;

    private static final int TRANSFERS_AT_ONCE = 10_000;

    private final Set<String> banks;

    /** The tokens must be of a time since the upgrade, so that a search knows their banks for good. */
    public StrayIds(List<Grant> grants) {
        banks = grants.stream()
                .filter(grant -> grant.role() == Grant.Role.BANK)
                .map(Grant::name)
                .collect(Collectors.toSet());
    }

    public boolean include(Name id) {
        var text = id.toString();
        int colon = text.indexOf(':');
        return colon > 0 && !banks.contains(text.substring(0, colon));
    }

    /** Reads all the shard's transfers. It may be repeated. */
    public void index(FactStore facts, int shard) {
        long[] through = {0};
        var batch = new ArrayList<FactStore.Fact>();
        do {
            batch.clear();
            facts.scanNumbers(shard, Table.TRANSFERS, FactKey.NONE, through[0], Long.MAX_VALUE, (key, value) -> {
                through[0] = FactKey.number(key);
                var id = Transfers.paymentIn(value).transfer().id();
                if (include(id)) {
                    var stem = stem(id.toString().split(":", 2)[1]);
                    batch.add(new FactStore.Fact(shard, Table.STRAY_IDS, FactKey.of(stem, through[0]), FactKey.NONE));
                }
                return batch.size() < TRANSFERS_AT_ONCE;
            });
            facts.write(batch);
        } while (batch.size() == TRANSFERS_AT_ONCE);
    }

    /** The shard's oldest ids that have this after their prefix. */
    public static List<Name> endingIn(Facts facts, int shard, String rest, int most) {
        var positions = new ArrayList<Long>();
        facts.scanNumbers(
                shard,
                Table.STRAY_IDS,
                stem(rest),
                0,
                Long.MAX_VALUE,
                (key, _) -> positions.add(FactKey.number(key)) && positions.size() < most);
        return positions.stream()
                .map(position -> Transfers.at(facts, shard, position).transfer().id())
                .toList();
    }

    private static byte[] stem(String rest) {
        return Arrays.copyOf(Ids.digest(Name.of(rest)), DIGEST_BYTES);
    }
}
