package ringwatch.store;

/** Where a transfer's record is: its position and the shard of its id, packed into a long that orders by position. */
public final class Ref {
    private static final int SHARD_BITS = 8;

    private Ref() {}

    public static long of(long position, int idShard) {
        return position << SHARD_BITS | idShard;
    }

    public static long position(long ref) {
        return ref >>> SHARD_BITS;
    }

    public static int idShard(long ref) {
        return (int) ref & ((1 << SHARD_BITS) - 1);
    }
}
