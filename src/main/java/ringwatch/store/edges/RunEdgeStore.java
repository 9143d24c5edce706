package ringwatch.store.edges;

import com.esotericsoftware.kryo.KryoException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.Disk;
import ringwatch.store.Edge;
import ringwatch.store.EdgeMemory;
import ringwatch.store.EdgeStore;
import ringwatch.store.Scrub;
import ringwatch.store.Selection;

/** Edges in sorted runs on a {@link Disk}. Any call that reads a run may throw {@link ringwatch.store.Damaged}. */
public final class RunEdgeStore implements EdgeStore {
    private final Disk disk;
    private final Keys keys;
    private final ShardStates shards;
    private final RecentWriter writer;
    private final Residence residence;
    private final RunKeeper keeper;

    private RunEdgeStore(Disk disk, Keys keys, Manifest manifest) {
        Invariant.check(manifest.shards() == keys.shards(), "the number of shards is fixed", manifest.shards());
        this.disk = disk;
        this.keys = keys;
        shards = new ShardStates(keys.shards());
        writer = new RecentWriter(shards, manifest.position());
        residence = new Residence(disk, shards);
        keeper = new RunKeeper(disk, shards, residence, manifest);
    }

    /**
     * Opens the store as of a manifest, with that one's position announced, or an empty store from an empty array. It
     * deletes all other runs, and leaves files of other kinds alone.
     */
    public static RunEdgeStore open(Disk disk, Keys keys, byte[] manifest) {
        return new RunEdgeStore(
                disk,
                keys,
                manifest.length == 0 ? new Manifest(0, keys.shards(), 0, List.of()) : Manifest.decode(manifest));
    }

    @Override
    public Slice slice(Band band, int limit, long position) {
        long maxRef = lastRefOf(position);
        return shardOf(band.account()).slice(band, limit, maxRef);
    }

    @Override
    public List<Edge> select(Selection selection, long position) {
        long maxRef = lastRefOf(position);
        return Selector.select(shardOf(selection.band().account()), selection, maxRef);
    }

    @Override
    public void prefetch(List<Band> bands) {
        Prefetch.run(bands, this::shardOf);
    }

    @Override
    public boolean scan(long account, Direction direction, long position, Visitor visitor) {
        long maxRef = lastRefOf(position);
        var scan = new Source.Parts() {
            boolean goOn = true;

            @Override
            public void accept(SortedEdges edges, int from, int to) {
                for (int i = from; goOn && i < to; i++) {
                    long ref = edges.ref(i);
                    goOn = ref > maxRef || visitor.visit(edges.other(i), edges.amount(i), edges.time(i), ref);
                }
            }
        };
        shardOf(account).find(account, direction, maxRef, scan);
        return scan.goOn;
    }

    @Override
    public long degree(long account, Direction direction) {
        var degree = new long[1];
        shardOf(account).find(account, direction, Shard.MAX_REF, (_, from, to) -> degree[0] += to - from);
        return degree[0];
    }

    @Override
    public Pass open(long account, long position) {
        var pass = new ListPass(lastRefOf(position));
        for (var direction : Direction.values()) {
            shardOf(account).find(account, direction, lastRefOf(position), pass);
        }
        return pass;
    }

    @Override
    public void add(long account, Direction direction, long other, long amountMinor, long timeMicros, long ref) {
        writer.add(keys.shard(account), account, direction, other, amountMinor, timeMicros, ref);
    }

    @Override
    public void pile(long account, Direction direction, long other, long amountMinor, long timeMicros, long ref) {
        writer.add(keys.shard(account), true, account, direction, other, amountMinor, timeMicros, ref);
    }

    @Override
    public long piledBytes() {
        return shards.recentBytes(Pile.class::isInstance);
    }

    @Override
    public void announce(long through, long[] voids) {
        writer.announce(through, voids);
    }

    @Override
    public void drop(int shard) {
        writer.drop(shard);
    }

    @Override
    public Supplier<byte[]> freeze() {
        keeper.freeze(writer.announced(), writer.freeze());
        return () -> keeper.seal().encode();
    }

    @Override
    public void onCheckpointed() {
        keeper.onCheckpointed();
    }

    @Override
    public void eraseThrough(long position) {
        keeper.eraseThrough(position);
    }

    @Override
    public boolean compact(int shardsAtOnce) {
        return keeper.compact(shardsAtOnce);
    }

    @Override
    public Scrub scrub() {
        return new RunScrub(disk, shards);
    }

    @Override
    public Page page(int shard, long position, byte[] from, int maxEdges) {
        long maxRef = lastRefOf(position);
        return Pages.write(shards.get(shard).sources(), maxRef, from, maxEdges);
    }

    @Override
    public Page pageOfList(long account, Direction direction, long position, byte[] from, int maxEdges) {
        long maxRef = lastRefOf(position);
        return Pages.writeList(shardOf(account), Merge.Place.firstOf(account, direction), maxRef, from, maxEdges);
    }

    @Override
    public long[] largestAccounts(int shard) {
        return LargestAccounts.among(shards.get(shard).runs());
    }

    /** Whether {@link #page} can start from these bytes. */
    public static boolean isPageStart(byte[] from) {
        try {
            return Pages.placeOf(from).sortKey() >= 0;
        } catch (KryoException | IndexOutOfBoundsException _) {
            return false;
        }
    }

    @Override
    public Loader load(int shard) {
        return keeper.load(shard);
    }

    @Override
    public long size() {
        return shards.edges();
    }

    @Override
    public long runBytes() {
        return shards.runs().mapToLong(Run::byteSize).sum();
    }

    @Override
    public long leastMemoryBytes() {
        return residence.leastBytes();
    }

    @Override
    public EdgeMemory memory() {
        return residence.use();
    }

    @Override
    public boolean needsFitting() {
        return residence.needsFitting();
    }

    @Override
    public void fitMemory() {
        residence.makeRoom();
    }

    @Override
    public void leaveMemory(LongSupplier bytes) {
        residence.leave(bytes);
    }

    @Override
    public long recentBytes() {
        return shards.recentBytes(_ -> true);
    }

    @Override
    public boolean hasTooManyRuns() {
        return shards.all().stream().anyMatch(shard -> shard.runs().length > MergePolicy.MOST_USUAL_RUNS);
    }

    @Override
    public long replacedBytes() {
        return keeper.replacedBytes();
    }

    private Shard shardOf(long account) {
        return shards.get(keys.shard(account));
    }

    /** Reading the announced position first is also what makes the writer's edges and voids visible to this thread. */
    private long lastRefOf(long position) {
        Invariant.checkWork(position <= writer.announced(), "a read names an announced position", position);
        return Shard.lastRefOf(position);
    }
}
