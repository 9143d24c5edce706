package ringwatch.cluster;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Sorts the items of a round by the group that their shard belongs to. */
final class Groups {
    private Groups() {}

    /** For each group that has any, the indexes into {@code shards} of its items, ascending. */
    static int[][] split(int[] shards, int[] items, IntUnaryOperator groupOf) {
        var keyed = new long[items.length];
        Arrays.setAll(keyed, i -> (long) groupOf.applyAsInt(shards[items[i]]) << Integer.SIZE | items[i]);
        Arrays.sort(keyed);
        var parts = new int[items.length][];
        int count = 0;
        for (int start = 0, end = 0; start < keyed.length; start = end) {
            while (end < keyed.length && keyed[end] >>> Integer.SIZE == keyed[start] >>> Integer.SIZE) {
                end++;
            }
            var part = new int[end - start];
            for (int i = 0; i < part.length; i++) {
                part[i] = (int) keyed[start + i];
            }
            parts[count++] = part;
        }
        return Arrays.copyOf(parts, count);
    }

    static int[] allOf(int[] shards) {
        var items = new int[shards.length];
        Arrays.setAll(items, i -> i);
        return items;
    }
}
