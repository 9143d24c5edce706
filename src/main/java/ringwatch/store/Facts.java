package ringwatch.store;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Cutoff;

/**
 * Reads the sorted key-value store of this node's shards, from any thread. Keys compare as unsigned bytes. A key is
 * only ever written with one value.
 */
public interface Facts {
    /** Gets one fact. */
    interface Visitor {
        /** Returns whether to go on. */
        boolean visit(byte[] key, byte[] value);
    }

    /** What counts as forgotten here. A store itself shows all that it holds. */
    default Cutoff cutoff() {
        return Cutoff.NONE;
    }

    /** The same facts, with those that are forgotten but not yet erased. */
    default Facts stored() {
        return this;
    }

    byte @Nullable [] get(int shard, Table table, byte[] key);

    /** Visits in order the facts whose key starts with {@code prefix} and is not below {@code from}. */
    void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor);

    /** Visits in order the facts whose key is a prefix and a number, for the numbers above one and through another. */
    default void scanNumbers(int shard, Table table, byte[] prefix, long after, long through, Visitor visitor) {
        if (after < through) {
            scan(
                    shard,
                    table,
                    prefix,
                    FactKey.of(prefix, after + 1),
                    (key, value) -> FactKey.number(key) <= through && visitor.visit(key, value));
        }
    }
}
