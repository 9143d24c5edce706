package ringwatch.store.sequences;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Table;

/**
 * A shard's blocks that are in no file yet: those that are filling, and the full ones that wait to be written. Not safe for threads.
 *
 * <p>Each table fills two. The <em>front</em> takes the heads above all full blocks, and so its blocks never overlap. The other
 * takes what comes late: a slow row, a replay, or a whole past that is being fetched. So those never widen the front's blocks.
 */
final class LooseBlocks {
    private final int blockBytes;
    private final @Nullable Block[] fronts = new Block[Sequences.NUMBERS];
    private final @Nullable Block[] late = new Block[Sequences.NUMBERS];
    private final long[] floors = new long[Sequences.NUMBERS];
    private final List<Block> full = new ArrayList<>();

    LooseBlocks(int blockBytes) {
        this.blockBytes = blockBytes;
        Arrays.fill(floors, Heads.LOWEST);
    }

    /** A full block of the table reaches this head. */
    void raiseFloor(Table table, long head) {
        int number = Sequences.numberOf(table);
        floors[number] = Math.max(floors[number], head);
    }

    void add(Table table, byte[] key, byte[] value) {
        int number = Sequences.numberOf(table);
        var filling = Heads.of(key) > floors[number] ? fronts : late;
        var block = filling[number];
        if (block == null) {
            block = new Block(table);
            filling[number] = block;
        }
        block.add(key, value);
        if (block.bytes() >= blockBytes) {
            full.add(block);
            raiseFloor(table, block.highest());
            filling[number] = block.successor();
        }
    }

    /** Nothing more is added to them. */
    List<Block> full() {
        return List.copyOf(full);
    }

    void onWritten(int blocks) {
        full.subList(0, blocks).clear();
    }

    byte @Nullable [] find(Table table, long head, byte[] key) {
        int number = Sequences.numberOf(table);
        var value = find(fronts[number], head, key);
        for (int i = 0; value == null && i < full.size(); i++) {
            value = full.get(i).table == table ? full.get(i).find(head, key) : null;
        }
        return value != null ? value : find(late[number], head, key);
    }

    /** The full ones first. */
    List<Block> of(Table table) {
        var blocks = new ArrayList<Block>();
        for (var block : full) {
            if (block.table == table) {
                blocks.add(block);
            }
        }
        for (var filling : List.of(fronts, late)) {
            var block = filling[Sequences.numberOf(table)];
            if (block != null && !block.isEmpty()) {
                blocks.add(block);
            }
        }
        return blocks;
    }

    void remove(Table table, Predicate<byte[]> isGone) {
        full.replaceAll(block -> block.table == table ? block.without(isGone) : block);
        full.removeIf(Block::isEmpty);
        int number = Sequences.numberOf(table);
        for (var filling : List.of(fronts, late)) {
            var block = filling[number];
            filling[number] = block == null ? null : block.without(isGone);
        }
    }

    private static byte @Nullable [] find(@Nullable Block block, long head, byte[] key) {
        return block == null ? null : block.find(head, key);
    }
}
