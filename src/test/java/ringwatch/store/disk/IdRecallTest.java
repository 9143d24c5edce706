package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Damaged;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ids;
import ringwatch.store.Table;

/** A filter that called a stored id new would have a resend saved twice, or an earlier position overwritten. */
class IdRecallTest {
    private static final int[] SHARDS = {0, 7, 128, 255};

    /** Most of two steps. */
    private static final int IDS_OF_A_SHARD = 12_000;

    @TempDir
    Path folder;

    private SplittableRandom random = new SplittableRandom(1);
    private final List<Fact> held = new ArrayList<>();

    @Test
    void eachShardGainsItsFilterOnceAllItsIdsAreRead() {
        fill();
        try (var facts = open()) {
            var filtered = new ArrayList<Long>();
            for (boolean hasMore = true; hasMore; ) {
                assertThat(certainlyNew(facts, held)).isZero();
                filtered.add(filteredShards(facts));
                hasMore = facts.recallIds();
            }

            assertThat(filtered).containsExactly(0L, 0L, 1L, 2L, 2L, 3L);
            assertThat(filteredShards(facts)).isEqualTo(SHARDS.length);
            assertThat(facts.recallIds()).isFalse();
            assertFinds(facts, held);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noIdIsLostThroughWritesMovesErasuresAndRestartsBetweenSteps(long seed) {
        random = new SplittableRandom(seed);
        fill();
        for (int steps : new int[] {3, 12}) {
            try (var facts = open()) {
                for (int step = 0; step < steps; step++) {
                    facts.recallIds();
                    change(facts, SHARDS[random.nextInt(SHARDS.length)]);
                    assertThat(certainlyNew(facts, held)).isZero();
                }
                facts.flush();
                assertFinds(facts, held);
            }
        }
    }

    @Test
    void idsThatAreWrittenWhileAnotherThreadRecallsAreAllKept() throws Exception {
        fill();
        try (var facts = open();
                var threads = Executors.newSingleThreadExecutor()) {
            var recall = threads.submit(() -> recallAll(facts));
            for (int batch = 0; batch < 200; batch++) {
                write(facts, newIds(SHARDS[batch % SHARDS.length], 20));
                write(facts, repeats(20));
            }
            recall.get();
            facts.flush();

            assertThat(filteredShards(facts)).isEqualTo(SHARDS.length);
            assertFinds(facts, held);
        }
    }

    @Test
    void aRottenBlockIsDamageAndLeavesItsShardUnfiltered() throws IOException {
        try (var facts = open()) {
            write(facts, newIds(7, IDS_OF_A_SHARD));
            facts.flush();
        }
        try (var facts = open();
                var files = Files.list(folder)) {
            var file = files.filter(each ->
                            each.toString().endsWith(".sst") && each.toFile().length() > 50_000)
                    .findAny()
                    .orElseThrow();
            var bytes = Files.readAllBytes(file);
            bytes[bytes.length / 4] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);

            assertThatThrownBy(() -> recallAll(facts)).isInstanceOf(Damaged.class);
            assertThat(certainlyNew(facts, newIds(7, 100))).isZero();
        }
    }

    private void change(RocksFactStore facts, int shard) {
        write(facts, newIds(shard, random.nextBoolean() ? 20 : 3_000));
        write(facts, repeats(200));
        switch (random.nextInt(5)) {
            case 0 -> {
                facts.drop(shard);
                facts.writeFetched(
                        held.stream().filter(id -> id.shard() == shard).toList());
                facts.onFetched();
            }
            case 1 -> {
                facts.eraseBelow(
                        shard,
                        Table.IDS,
                        ByteBuffer.allocate(Integer.BYTES).putInt(1).array());
                facts.reclaim();
                held.removeIf(
                        id -> id.shard() == shard && ByteBuffer.wrap(id.key()).getInt() < 1);
            }
            case 2 -> facts.flush();
            default -> {}
        }
    }

    private void fill() {
        try (var facts = open()) {
            for (int shard : SHARDS) {
                write(facts, newIds(shard, IDS_OF_A_SHARD));
            }
            facts.flush();
        }
    }

    private void write(RocksFactStore facts, List<Fact> ids) {
        facts.write(ids);
        held.addAll(ids);
    }

    private List<Fact> newIds(int shard, int count) {
        return Stream.generate(() -> {
                    var stem = new byte[Ids.STEM_BYTES];
                    random.nextBytes(stem);
                    return id(
                            shard,
                            ByteBuffer.wrap(stem).putInt(random.nextInt(2)).array());
                })
                .limit(count)
                .toList();
    }

    /** Stems that it holds, with further positions. */
    private List<Fact> repeats(int count) {
        return random.ints(count, 0, held.size())
                .mapToObj(held::get)
                .map(id -> id(id.shard(), stemOf(id)))
                .toList();
    }

    private Fact id(int shard, byte[] stem) {
        return new Fact(shard, Table.IDS, FactKey.of(stem, random.nextLong(1, 1L << 40)), FactKey.NONE);
    }

    private long filteredShards(RocksFactStore facts) {
        return Arrays.stream(SHARDS)
                .filter(shard -> certainlyNew(facts, newIds(shard, 100)) > 90)
                .count();
    }

    private static void recallAll(RocksFactStore facts) {
        boolean hasMore = true;
        while (hasMore) {
            hasMore = facts.recallIds();
        }
    }

    private static int certainlyNew(RocksFactStore facts, List<Fact> ids) {
        return facts.certainlyNewIds(
                        ids.stream().mapToInt(Fact::shard).toArray(),
                        ids.stream()
                                .map(id -> Arrays.copyOfRange(id.key(), Integer.BYTES, Ids.STEM_BYTES))
                                .toArray(byte[][]::new))
                .cardinality();
    }

    private static void assertFinds(RocksFactStore facts, List<Fact> ids) {
        assertThat(ids.stream().filter(id -> !isFound(facts, id)).count()).isZero();
    }

    private static boolean isFound(RocksFactStore facts, Fact id) {
        var keys = new ArrayList<byte[]>();
        facts.scan(id.shard(), Table.IDS, stemOf(id), FactKey.NONE, (key, _) -> keys.add(key));
        return keys.stream().anyMatch(key -> Arrays.equals(key, id.key()));
    }

    private static byte[] stemOf(Fact id) {
        return Arrays.copyOf(id.key(), Ids.STEM_BYTES);
    }

    private RocksFactStore open() {
        return RocksFactStore.open(folder, 8 << 20);
    }
}
