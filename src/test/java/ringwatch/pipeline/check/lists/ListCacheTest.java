package ringwatch.pipeline.check.lists;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.store.Direction.IN;
import static ringwatch.store.Direction.OUT;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.write.Writes;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges;
import ringwatch.store.Memory;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Selection;
import ringwatch.store.edges.RunEdgeStore;

final class ListCacheTest {
    private static final CacheLimits SMALL = new CacheLimits(25, 0.5, 16, 64, 50, 1 << 20, 1);

    private static final class Cluster implements Thinner {
        final Keys keys = new Keys(1, 4);
        final EdgeStore shards = RunEdgeStore.open(new MemoryDisk(), keys, new byte[0]);
        final CachingNode node;
        final List<Saved> unannounced = new ArrayList<>();
        long position;
        boolean lacksLegs;
        Status thinning = Status.UNTRIED;

        Cluster(CacheLimits limits) {
            node = new CachingNode(keys, limits, Memory.HEAP);
            node.fillFrom(shards, this);
        }

        void pay(String payer, String payee, long amount, long time) {
            var transfer =
                    new Transfer(Name.of("T" + ++position), Name.of(payer), Name.of(payee), amount, time, false, null);
            Writes.addEdges(keys, shards, position, transfer, _ -> true);
            unannounced.add(new Saved(position, new Event.Live(transfer)));
        }

        /** Its payers and payees have one transfer each. */
        void grow(String account, int out, int in) {
            IntStream.range(0, out).forEach(i -> pay(account, "P" + position, 100, i));
            IntStream.range(0, in).forEach(i -> pay("P" + position, account, 100, i));
            announce();
        }

        void announce(long... voids) {
            shards.announce(position, voids);
            for (long annulled : voids) {
                unannounced.removeIf(saved -> saved.position() == annulled);
            }
            node.onAnnounced(position, lacksLegs ? List.of() : List.copyOf(unannounced), lacksLegs);
            lacksLegs = false;
            unannounced.clear();
        }

        void checkpoint() {
            var _ = shards.freeze().get();
        }

        void settle() {
            checkpoint();
            node.settle();
        }

        Edges.Band all(String account, Direction direction) {
            return new Edges.Band(keys.key(Name.of(account)), direction, 1, Transfer.MAX_AMOUNT_MINOR, 0, 1 << 30);
        }

        boolean caches(String account, Direction direction) {
            return node.cache.find(all(account, direction), 0, position, false) != null;
        }

        boolean cachesForOnward(String account) {
            var band = all(account, OUT);
            boolean isFound = node.cache.find(band, 0, position, true) != null;
            assertThat(node.cache.has(band.account(), OUT, position, true)).isEqualTo(isFound);
            return isFound;
        }

        /** As a search does. */
        void read(String account, Direction direction, int edges, boolean mayThin) {
            var band = all(account, direction);
            node.cache.onListed(band, shards.slice(band, edges, position), mayThin);
        }

        @Override
        public Status statusOf(long hub) {
            return thinning;
        }
    }

    private final Cluster cluster = new Cluster(SMALL);

    @Test
    void givesTheShardsSlicesWhateverHappensMeanwhile() {
        long hits = IntStream.range(0, 300)
                .parallel()
                .mapToLong(ListCacheTest::hitsInRandomHistory)
                .sum();

        assertThat(hits).isGreaterThan(100_000);
    }

    @Test
    void beforeAnySearchItTakesTheAccountsThatAreLargeBothWays() {
        cluster.grow("PROVIDER", 300, 300);
        cluster.grow("SHOP", 10, 2000);
        cluster.settle();

        assertThat(cluster.caches("PROVIDER", OUT)).isTrue();
        assertThat(cluster.caches("PROVIDER", IN)).isTrue();
        assertThat(cluster.node.cache.lists(true)).isEqualTo(2);
    }

    @Test
    void aListThatIsReadTakesTheRoomOfOneThatIsNot() {
        cluster.node.roomBytes = 45_000;
        cluster.grow("PROVIDER", 450, 450);
        cluster.grow("SHOP", 10, 1600);
        cluster.settle();
        assertThat(cluster.node.cache.lists(true)).isEqualTo(2);

        cluster.read("SHOP", IN, 500, false);
        cluster.settle();

        assertThat(cluster.caches("SHOP", IN)).isTrue();
        assertThat(cluster.node.cache.lists(true)).isEqualTo(1);
    }

    @Test
    void aListThatOutgrowsTheRoomGoesWithinATick() {
        cluster.node.roomBytes = 30_000;
        cluster.grow("PROVIDER", 300, 300);
        cluster.settle();

        cluster.grow("PROVIDER", 0, 3000);
        cluster.node.step(0);

        assertThat(cluster.caches("PROVIDER", IN)).isFalse();
        assertThat(cluster.caches("PROVIDER", OUT)).isTrue();
        assertThat(cluster.node.cache.bytes()).isLessThan(30_000);
    }

    @Test
    void aFloodThatTheKeeperCannotSealDropsItsListAlone() {
        cluster.grow("PROVIDER", 300, 300);
        cluster.settle();

        cluster.grow("PROVIDER", 0, 20_000);

        assertThat(cluster.caches("PROVIDER", IN)).isFalse();
        assertThat(cluster.caches("PROVIDER", OUT)).isTrue();
        cluster.settle();
        assertThat(cluster.caches("PROVIDER", IN)).isTrue();
    }

    @Test
    void aNodeWithHalfOfTheShardsAsksNothing() {
        cluster.node.heldShards = 2;
        IntStream.range(0, 8).forEach(i -> cluster.grow("PROVIDER" + i, 300, 300));
        cluster.settle();

        assertThat(cluster.node.reads.questions()).isZero();
    }

    @Test
    void edgesThatNoNoticeShowedAreLoadedOnceTheyEnd() {
        cluster.grow("PROVIDER", 300, 300);
        cluster.settle();
        long questions = cluster.node.reads.questions();

        for (int i = 0; i < 10; i++) {
            cluster.pay("PROVIDER", "UNSEEN", 100, 5);
            cluster.lacksLegs = true;
            cluster.announce();
            cluster.node.step(Integer.MAX_VALUE);
            assertThat(cluster.caches("PROVIDER", OUT)).isFalse();
        }
        assertThat(cluster.node.reads.questions()).isEqualTo(questions);
        cluster.settle();

        var band = cluster.all("PROVIDER", OUT);
        assertThat(cluster.node
                        .cache
                        .find(band, 0, cluster.position, false)
                        .slice(band, 999, cluster.position)
                        .edges())
                .hasSize(310 * Edges.Slice.STRIDE);
    }

    @Test
    void forgottenEdgesGiveTheirRoomBack() {
        cluster.grow("PROVIDER", 3000, 3000);
        long forgotten = cluster.position;
        cluster.grow("PROVIDER", 100, 100);
        cluster.settle();
        long before = cluster.node.cache.bytes();

        cluster.node.cache.onForgot(forgotten);
        cluster.settle();

        assertThat(cluster.node.cache.bytes()).isLessThan(before / 10);
        assertThat(cluster.node.cache.find(cluster.all("PROVIDER", IN), forgotten, cluster.position, false))
                .isNotNull();
    }

    @Test
    void probesWithNoUseForDeadEndsGoToTheShardFromTheFirstCrowdUntilItGivesUp() {
        cluster.grow("PAYROLL", 300, 300);
        cluster.settle();

        cluster.read("PAYROLL", OUT, 290, true);
        cluster.read("PAYROLL", OUT, 7, false);
        assertThat(cluster.cachesForOnward("PAYROLL")).isTrue();

        cluster.read("PAYROLL", OUT, 100, true);
        assertThat(cluster.cachesForOnward("PAYROLL")).isFalse();
        assertThat(cluster.caches("PAYROLL", OUT)).isTrue();

        cluster.thinning = Thinner.Status.GIVEN_UP;
        cluster.settle();
        assertThat(cluster.cachesForOnward("PAYROLL")).isTrue();
    }

    @Test
    void suchProbesOfAThinnedListGoToTheShardAtOnce() {
        cluster.thinning = Thinner.Status.THINNED;
        cluster.grow("PAYROLL", 300, 300);
        cluster.settle();

        assertThat(cluster.cachesForOnward("PAYROLL")).isFalse();
        assertThat(cluster.caches("PAYROLL", OUT)).isTrue();
    }

    /** Legs come in any order of time while lists are loaded, merged, dropped and erased. Some are void, and some unseen. */
    private static long hitsInRandomHistory(int seed) {
        var random = new SplittableRandom(seed);
        var cluster = new Cluster(CachingNode.TINY);
        int times = random.nextBoolean() ? 4 : 1000;
        long forgotten = 0;
        long hits = 0;
        for (int notice = 0; notice < 100; notice++) {
            for (int left = random.nextInt(1, 8); left > 0; left--) {
                cluster.pay(
                        "A" + random.nextInt(3),
                        "A" + random.nextInt(4),
                        random.nextInt(80, 130),
                        random.nextInt(times));
            }
            switch (random.nextInt(60)) {
                case 0 -> cluster.lacksLegs = true;
                case 1, 2 -> cluster.node.roomBytes = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(10_000);
                case 3, 4 -> {
                    forgotten = Math.max(forgotten, cluster.position - 150);
                    cluster.node.cache.onForgot(forgotten);
                }
                case 5, 6, 7, 8, 9 -> cluster.checkpoint();
                default -> {}
            }
            assertThat(cluster.caches("A0", OUT)).as("above the last notice").isFalse();
            cluster.announce(random.nextInt(5) == 0 ? new long[] {cluster.position} : new long[0]);
            cluster.node.step(random.nextInt(80));
            for (int probe = 0; probe < 10; probe++) {
                hits += compareOneSlice(
                        cluster, random, times, random.nextInt(4) == 0 ? forgotten / 2 : forgotten, seed);
            }
        }
        return hits;
    }

    /** Both are listed to the end, since the shard still has forgotten edges, which count towards a limit. */
    private static int compareOneSlice(Cluster cluster, SplittableRandom random, int times, long above, int seed) {
        int least = random.nextInt(70, 130);
        int from = random.nextInt(times);
        var band = new Edges.Band(
                cluster.keys.key(Name.of("A" + random.nextInt(4))),
                random.nextBoolean() ? OUT : IN,
                least,
                least + random.nextInt(60),
                from / 2,
                from + random.nextInt(times));
        long position = cluster.position - (random.nextBoolean() ? 0 : random.nextLong(cluster.position));
        var view = cluster.node.cache.find(band, above, position, false);
        if (view == null) {
            return 0;
        }
        var listed = new LongArrayList();
        for (var rest = band; rest != null; ) {
            var slice = view.slice(rest, random.nextInt(1, 20), position);
            listed.addElements(listed.size(), slice.above(above).edges());
            rest = slice.remaining() == 0 ? null : rest.beyond(slice.cut());
        }
        assertThat(listed.toLongArray())
                .as("seed %s, %s at %s", seed, band, position)
                .isEqualTo(cluster.shards
                        .slice(band, Integer.MAX_VALUE, position)
                        .above(above)
                        .edges());
        var selector = cluster.node.cache.selector(band.account(), above, position);
        if (selector != null) {
            var order = random.nextBoolean() ? Selection.Order.EARLIEST : Selection.Order.LATEST;
            int most = random.nextInt(1, 9);
            assertThat(selector.apply(new Selection(band, order, most, above)))
                    .extracting(Edge::timeMicros)
                    .isEqualTo(cluster.shards.select(new Selection(band, order, most, above), position).stream()
                            .map(Edge::timeMicros)
                            .toList());
        }
        return 1;
    }
}
