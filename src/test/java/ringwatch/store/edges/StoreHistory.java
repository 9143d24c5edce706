package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges.Band;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;
import ringwatch.store.edges.EdgeModel.Edge;

/** Puts a store through a random life, and compares it with the model after every step. */
final class StoreHistory {
    private record Checkpoint(byte[] manifest, long position, List<Edge> edges) {}

    private final RandomGenerator random;
    private final Keys keys;
    private final long[] accounts;
    private final long amountBound;
    private final long timeBound;
    private final boolean piles;
    private final MemoryDisk disk = new MemoryDisk();
    private final EdgeModel model = new EdgeModel(new ArrayList<>());
    private EdgeStore store;
    private Checkpoint durable = new Checkpoint(new byte[0], 0, List.of());
    private Supplier<Checkpoint> frozen;
    private long added;
    private long announced;

    StoreHistory(long seed) {
        random = new SplittableRandom(seed);
        piles = seed % 3 == 0;
        keys = new Keys(seed, random.nextInt(1, 5));
        accounts = LongStream.range(0, random.nextInt(2, 200))
                .map(i -> seed % 4 == 0 ? (i % 2 == 0 ? i : -i) : random.nextLong())
                .toArray();
        amountBound = pick(3, 300, 1L << random.nextInt(1, 60), Transfer.MAX_AMOUNT_MINOR);
        timeBound = pick(3, 300, 1L << random.nextInt(1, 53), Transfer.MAX_TIME_MICROS);
        store = RunEdgeStore.open(disk, keys, durable.manifest());
    }

    /** Leaves the store this part of what its runs take now. */
    void limitMemory(double share) {
        disk.setMemoryBytes((long) (share * store.runBytes()));
    }

    long diskReads() {
        return store.memory().diskReads();
    }

    void step() {
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4, 5 -> add();
            case 6, 7, 8, 9 -> announce();
            case 10, 11, 12, 13, 14 -> checkpointStep();
            case 15 -> store.compact();
            case 16 -> store.compact(2);
            case 17 -> rebuildShard();
            case 18 -> dropShard();
            default -> crash();
        }
        compare();
    }

    private void add() {
        for (int i = random.nextInt(150); i > 0; i--) {
            added += random.nextInt(500) == 0 ? 1L << random.nextInt(40) : 1;
            long payer = account();
            long payee = account();
            long amount = random.nextInt(10) == 0 ? amountBound : amount();
            long time = random.nextInt(10) == 0 ? timeBound : random.nextLong(timeBound);
            long ref = Ref.of(added, random.nextInt(Keys.MAX_SHARDS));
            for (var edge : List.of(
                    new Edge(payer, Direction.OUT, payee, amount, time, ref),
                    new Edge(payee, Direction.IN, payer, amount, time, ref))) {
                edge.addTo(store, piles && random.nextInt(4) > 0);
                model.edges().add(edge);
            }
        }
    }

    private void announce() {
        long through = random.nextBoolean() ? added : random.nextLong(announced, added + 1);
        var voids = model.edges().stream()
                .map(Edge::position)
                .filter(position -> position > announced && position <= through)
                .distinct()
                .filter(_ -> random.nextInt(10) == 0)
                .toList();
        store.announce(through, voids.stream().mapToLong(Long::longValue).toArray());
        model.edges().removeIf(edge -> voids.contains(edge.position()));
        announced = through;
    }

    /** Freezes, or else seals the last freeze. The manifest may then fail to become durable. */
    private void checkpointStep() {
        if (frozen == null) {
            var manifest = store.freeze();
            long position = announced;
            var edges = model.edges().stream()
                    .filter(edge -> edge.position() <= position)
                    .toList();
            frozen = () -> new Checkpoint(manifest.get(), position, edges);
            return;
        }
        var checkpoint = frozen.get();
        frozen = null;
        if (random.nextInt(5) > 0) {
            durable = checkpoint;
            if (random.nextInt(5) > 0) {
                store.onCheckpointed();
            }
        }
    }

    private void dropShard() {
        int shard = random.nextInt(keys.shards());
        if (random.nextInt(3) == 0) {
            store.drop(shard);
            model.edges().removeIf(edge -> keys.shard(edge.account()) == shard);
        }
    }

    /** Pages a shard out, drops it, and loads it again under the edges that came after. */
    private void rebuildShard() {
        int shard = random.nextInt(keys.shards());
        var pages = new ArrayList<EdgeStore.Page>();
        do {
            var from = pages.isEmpty() ? new byte[0] : pages.getLast().next();
            pages.add(store.page(shard, announced, from, random.nextInt(1, 200)));
            if (random.nextInt(4) == 0) {
                store.compact();
            }
        } while (pages.getLast().next().length > 0);
        store.drop(shard);
        model.edges().removeIf(edge -> keys.shard(edge.account()) == shard && edge.position() > announced);
        var loader = store.load(shard);
        add();
        pages.forEach(loader::append);
        store.compact();
        loader.finish();
    }

    private void crash() {
        disk.crash(random);
        store = RunEdgeStore.open(disk, keys, durable.manifest());
        frozen = null;
        added = durable.position();
        announced = added;
        model.edges().clear();
        model.edges().addAll(durable.edges());
    }

    private void compare() {
        assertThat(store.size()).isEqualTo(model.edges().size());
        for (int i = 0; i < 4; i++) {
            long account = random.nextInt(20) == 0 ? random.nextLong() : account();
            var direction = Direction.values()[random.nextInt(2)];
            long position = random.nextBoolean() ? announced : random.nextLong(announced + 1);
            model.checkList(store, account, direction, position);
            long amount = amount();
            long time = random.nextLong(timeBound);
            var band = new Band(
                    account,
                    direction,
                    pick(0, amount, amount * 4 / 5),
                    pick(amount, amount * 5 / 4, Long.MAX_VALUE),
                    pick(Long.MIN_VALUE, 0, time, time / 2),
                    pick(time, timeBound, Long.MAX_VALUE));
            int limit = random.nextInt(1, 40);
            model.checkSelections(store, band, limit, i % 2 * position / 2, position);
            model.checkSlices(store, band.above(position * (i + 1) / 5), limit, position);
            var slice = model.checkSlice(store, band, limit, position);
            if (slice.remaining() > 0) {
                assertThat(EdgeModel.edgesOf(band, slice)).hasSize(limit);
                model.checkSlice(store, band.beyond(slice.cut()), limit, position);
            }
            if (slice.edges().length > 0) {
                var without = band.without(slice.edges()[0]);
                var first = model.checkSlice(store, without, limit, position);
                if (first.remaining() > 0) {
                    model.checkSlice(store, without.beyond(first.cut()), limit, position);
                }
            }
        }
    }

    /** Half the time one of two hubs. */
    private long account() {
        return accounts[random.nextInt(random.nextBoolean() ? 2 : accounts.length)];
    }

    private long amount() {
        return 1 + (random.nextLong(amountBound) >> (random.nextInt(4) == 0 ? random.nextInt(60) : 0));
    }

    private long pick(long... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
