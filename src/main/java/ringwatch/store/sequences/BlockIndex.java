package ringwatch.store.sequences;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import ringwatch.store.Table;

/**
 * Where one file's blocks lie, and which heads each spans. Not safe for threads.
 *
 * <p>A table's blocks are sorted into <em>chains</em>, in each of which they ascend and never overlap. So a search is one
 * bisection for each chain, and there are as many chains as blocks overlap at one head: one or two.
 */
final class BlockIndex {
    /** Of the heap, with its place in a chain. */
    static final int BYTES_PER_BLOCK = 28;

    private final IntArrayList tables = new IntArrayList();
    private final LongArrayList lowest = new LongArrayList();
    private final LongArrayList highest = new LongArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final Map<Table, List<Chain>> chains = new EnumMap<>(Table.class);

    /** The blocks that were erased or copied elsewhere. */
    private final BitSet dead = new BitSet();

    private int deadBytes;

    /** Its bounds spare a search most cache misses in the files that it passes over. */
    private static final class Chain {
        final IntArrayList blocks = new IntArrayList();
        final long lowest;
        long highest;

        Chain(long lowest) {
            this.lowest = lowest;
        }
    }

    static BlockIndex decode(byte[] bytes, long[] dead) {
        var index = new BlockIndex();
        var previous = new long[Sequences.NUMBERS];
        for (var in = new Input(bytes); in.position() < in.limit(); ) {
            int table = in.readByte();
            previous[table] += in.readVarLong(false);
            long first = previous[table];
            previous[table] += in.readVarLong(true);
            index.add(Sequences.withNumber(table), first, previous[table], in.readVarInt(true));
        }
        BitSet.valueOf(dead).stream().forEach(index::kill);
        index.trim();
        return index;
    }

    /** With the dead blocks, and nothing to tell them. */
    byte[] encode() {
        var out = new Output(Long.BYTES * (size() + 1), -1);
        var previous = new long[Sequences.NUMBERS];
        for (int block = 0; block < size(); block++) {
            int table = tables.getInt(block);
            out.writeByte(table);
            out.writeVarLong(lowest(block) - previous[table], false);
            out.writeVarLong(highest(block) - lowest(block), true);
            out.writeVarInt(length(block), true);
            previous[table] = highest(block);
        }
        return out.toBytes();
    }

    void add(Table table, long first, long last, int length) {
        var chain = chainFor(table, first);
        chain.blocks.add(size());
        chain.highest = last;
        ends.add(bytes() + length);
        tables.add(Sequences.numberOf(table));
        lowest.add(first);
        highest.add(last);
    }

    void kill(int block) {
        dead.set(block);
        deadBytes += length(block);
    }

    /** Gives back the room for further blocks. */
    void trim() {
        tables.trim();
        lowest.trim();
        highest.trim();
        ends.trim();
        chains.values().forEach(all -> all.forEach(chain -> chain.blocks.trim()));
    }

    /** Visits the live blocks that reach into a range of heads, but no more than so many of the first in each chain. */
    void find(Table table, long first, long last, int mostInChain, IntConsumer visitor) {
        for (var chain : chains.getOrDefault(table, List.of())) {
            if (chain.highest >= first && chain.lowest <= last) {
                int left = mostInChain;
                for (int at = firstReaching(chain, first); left > 0 && at < chain.blocks.size(); at++) {
                    int block = chain.blocks.getInt(at);
                    if (lowest(block) > last) {
                        break;
                    }
                    if (!dead.get(block)) {
                        visitor.accept(block);
                        left--;
                    }
                }
            }
        }
    }

    /** The highest head that the table has had here, or the lowest of all heads. */
    long highestOf(Table table) {
        return chains.getOrDefault(table, List.of()).stream()
                .mapToLong(chain -> chain.highest)
                .reduce(Heads.LOWEST, Math::max);
    }

    /** The size if there is none. */
    int nextLive(int from) {
        return dead.nextClearBit(from);
    }

    int size() {
        return ends.size();
    }

    int bytes() {
        return offset(size());
    }

    int deadBytes() {
        return deadBytes;
    }

    long[] dead() {
        return dead.toLongArray();
    }

    Table table(int block) {
        return Sequences.withNumber(tables.getInt(block));
    }

    long lowest(int block) {
        return lowest.getLong(block);
    }

    long highest(int block) {
        return highest.getLong(block);
    }

    int offset(int block) {
        return block == 0 ? 0 : ends.getInt(block - 1);
    }

    int length(int block) {
        return ends.getInt(block) - offset(block);
    }

    /** The one that ends nearest below the head, which leaves the others for blocks that begin lower. */
    private Chain chainFor(Table table, long first) {
        var all = chains.computeIfAbsent(table, _ -> new ArrayList<>());
        Chain best = null;
        for (var chain : all) {
            if (chain.highest < first && (best == null || chain.highest > best.highest)) {
                best = chain;
            }
        }
        if (best == null) {
            best = new Chain(first);
            all.add(best);
        }
        return best;
    }

    private int firstReaching(Chain chain, long head) {
        int low = 0;
        for (int high = chain.lowest >= head ? 0 : chain.blocks.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (highest(chain.blocks.getInt(middle)) < head) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
