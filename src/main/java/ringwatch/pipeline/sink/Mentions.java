package ringwatch.pipeline.sink;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/**
 * The index from an account's key to the alerts that name it. Those of format 4 get it at a later start. It stands beside each alert, so a reader asks every shard.
 * It runs in blocks of alerts, so that neither compactions nor a retention's sweeps go through all of it.
 */
public final class Mentions {
    public static final int FORMAT = 5;

    private static final int BLOCK_BITS = 22;
    private static final byte[] PREFIX = new Indexes.Worklist.Mentioned().prefix();

    private Mentions() {}

    public static List<FactStore.Fact> factsOf(Keys keys, int shard, Alert alert) {
        byte[] block = FactKey.of(PREFIX, alert.number() >> BLOCK_BITS);
        var facts = new ArrayList<FactStore.Fact>();
        for (var account : alert.evidence().accounts()) {
            var key = FactKey.of(FactKey.of(block, keys.key(account)), Indexes.falling(alert.number()));
            facts.add(new FactStore.Fact(shard, Table.WORKLISTS, key, FactKey.NONE));
        }
        return facts;
    }

    /** The numbers of the latest alerts above one and through another, newest first. */
    public static List<Long> latest(Facts facts, int shard, long account, long after, long through, int limit) {
        var numbers = new ArrayList<Long>();
        for (long block = through >> BLOCK_BITS; block >= after >> BLOCK_BITS && numbers.size() < limit; block--) {
            var prefix = FactKey.of(FactKey.of(PREFIX, block), account);
            facts.stored()
                    .scan(shard, Table.WORKLISTS, prefix, FactKey.of(prefix, Indexes.falling(through)), (key, _) -> {
                        long number = Indexes.falling(FactKey.number(key));
                        return number > after && numbers.add(number) && numbers.size() < limit;
                    });
        }
        return numbers;
    }

    /** No key of {@link Table#WORKLISTS} from this one on stands for an alert through that number. */
    public static byte[] keyBeyond(long number) {
        return FactKey.of(PREFIX, (number >> BLOCK_BITS) + 1);
    }
}
