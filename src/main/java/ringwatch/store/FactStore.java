package ringwatch.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The facts of a node's shards. Any thread may write. After a crash it holds all that was flushed, and any part of
 * what was written later. The replay writes the rest again.
 */
public interface FactStore extends Facts {
    /** A key and its value, in a table of a shard. */
    record Fact(int shard, Table table, byte[] key, byte[] value) {}

    /** Makes the facts readable in their order, but the ids last. The list is not kept. They are durable only after a flush. */
    void write(List<Fact> batch);

    /**
     * Writes a page of one table of a shard that is being fetched, and that nobody reads yet. The caller does or awaits the slow work that this
     * causes, so that no other writer or reader has to.
     */
    default void writeFetched(List<Fact> page) {
        write(page);
    }

    /** A fetched shard is about to be read. It moves what that would have to search through to where it is quickly found. Slow. */
    default void onFetched() {}

    /** Forces all that was written before the call to disk. Slow. */
    void flush();

    /** What the last {@link #label} said, if there was any. */
    Optional<byte[]> readLabel();

    /** Replaces a short note about the whole store. If a crash keeps any later change, it keeps this too. */
    void label(byte[] note);

    default boolean isEmpty(int shard) {
        var found = new ArrayList<byte[]>();
        for (var table : Table.values()) {
            scan(shard, table, FactKey.NONE, FactKey.NONE, (key, _) -> !found.add(key));
        }
        return found.isEmpty();
    }

    /** Forgets all of a shard. */
    void drop(int shard);

    /** It holds until the next call. May wait for the disk. */
    default void compact(Compaction when) {}

    /** Whether a compaction is due or under way. */
    default boolean isCompacting() {
        return false;
    }

    /**
     * Some or all of those ids that their shards certainly lack in every generation, by the indexes of their {@linkplain Ids#digest digests}.
     * It is much quicker than looking for each.
     */
    default BitSet certainlyNewIds(int[] shards, byte[][] digests) {
        return new BitSet();
    }

    /** A store without files has nothing to verify. */
    default Scrub scrub() {
        return OptionalLong::empty;
    }

    /** Removes the facts with these keys. A crash may bring them back, as it may those of {@link #eraseBelow}. */
    void erase(List<Fact> gone);

    /** Removes the start of a table, at a cost that does not depend on its size. */
    void eraseBelow(int shard, Table table, byte[] end);

    /** Gives back some of the disk space of erased ranges, and returns whether there was any. Slow. */
    boolean reclaim();
}
