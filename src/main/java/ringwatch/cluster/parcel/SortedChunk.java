package ringwatch.cluster.parcel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import ringwatch.base.model.Keys;
import ringwatch.cluster.ledger.Events;

/** A chunk of history, with the shards that each row goes to. Its names are hashed once, however many nodes ask for portions. */
final class SortedChunk {
    /** A row's id, payer and payee. */
    private static final int NAMES = 3;

    private final Events.History rows;
    private final byte[] shards;

    /** An id that may be a UUID in mixed case has a fact on a further shard. Every portion has those rows. */
    private final BitSet mixedIds;

    SortedChunk(Events.History rows, Keys keys) {
        this(rows, keys, rows.keys(keys));
    }

    SortedChunk(Events.History rows, Keys keys, long[] names) {
        this.rows = rows;
        shards = new byte[names.length];
        for (int i = 0; i < names.length; i++) {
            shards[i] = (byte) keys.shard(names[i]);
        }
        mixedIds = rows.mixedIds();
    }

    /** The rows whose payer or payee passes a test, by the keys of their names. */
    static Events.Portion touching(Events.History rows, long[] names, LongPredicate account) {
        var found = new IntArrayList();
        for (int row = 0; row < rows.size(); row++) {
            if (account.test(names[NAMES * row + 1]) || account.test(names[NAMES * row + 2])) {
                found.add(row);
            }
        }
        return Events.Portion.of(rows, found.toIntArray());
    }

    /** {@code wanted} has 1 for each shard that is, and else 0. */
    Events.Portion portionOf(byte[] wanted) {
        var found = new int[rows.size() + 1];
        int count = 0;
        for (int row = 0, at = 0; row < rows.size(); row++, at += NAMES) {
            // Which rows match is as good as random, so this does not branch on it.
            found[count] = row;
            count += wanted[Byte.toUnsignedInt(shards[at])]
                    | wanted[Byte.toUnsignedInt(shards[at + 1])]
                    | wanted[Byte.toUnsignedInt(shards[at + 2])]
                    | (mixedIds.get(row) ? 1 : 0);
        }
        return Events.Portion.of(rows, Arrays.copyOf(found, count));
    }

    int bytes() {
        return rows.bytes() + shards.length;
    }
}
