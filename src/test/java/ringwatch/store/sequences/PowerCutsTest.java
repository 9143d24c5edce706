package ringwatch.store.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.MemoryFactFolder;
import ringwatch.store.Table;

/**
 * Mixes all that a store meets: rising and late keys, a fetched past, replays, erasures, drops, copying and the scrub. The power
 * goes before any one change to the files. An item is a number: its shard and table, its head, and the rest of its key.
 */
class PowerCutsTest {
    private static final List<Table> TABLES = List.of(Table.TRANSFERS, Table.TRANSFER_ALERTS);
    private static final long PART = 1L << 40;
    private static final int PARTS = 4;
    private static final int SAME_HEAD = 4;

    private static final class PowerCut extends Error {}

    private final NavigableSet<Long> held = new TreeSet<>();

    /** Flushed, and not taken away since. */
    private final NavigableSet<Long> safe = new TreeSet<>();

    /** Held at any time since the last flush. */
    private final NavigableSet<Long> possible = new TreeSet<>();

    private SplittableRandom random;
    private MemoryFactFolder facts = new MemoryFactFolder();
    private long newest = 10_000;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("ringwatch.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasFlushedIsKeptAndWhatWasErasedBeforeStaysGone(long seed) {
        random = new SplittableRandom(seed);
        for (int start = 0; start < 12; start++) {
            int[] changesLeft = {random.nextInt(120)};
            facts.files.beforeEachChange(() -> {
                if (changesLeft[0]-- == 0) {
                    throw new PowerCut();
                }
            });
            try {
                for (int step = 0; step < 300; step++) {
                    step();
                    assertAgrees();
                }
            } catch (PowerCut _) {
                // As intended.
            }
            facts = facts.afterCrash(random);
            var found = new TreeSet<Long>();
            LongStream.range(0, PARTS).forEach(part -> found.addAll(scan(part * PART, Integer.MAX_VALUE)));
            assertThat(found.containsAll(safe) && possible.containsAll(found)).isTrue();
            held.clear();
            held.addAll(found);
            onFlushed();
        }
    }

    private void step() {
        long part = random.nextInt(PARTS) * PART;
        switch (random.nextInt(30)) {
            case 0, 1 -> {
                facts.flush();
                onFlushed();
            }
            case 2 -> {
                long end = part + newest - random.nextInt(3_000);
                forget(List.copyOf(held.subSet(part, end)));
                facts.eraseBelow(shard(end), table(end), key(end));
            }
            case 3 -> {
                var gone = held.stream().filter(_ -> random.nextInt(40) == 0).toList();
                forget(gone);
                facts.erase(gone.stream().map(PowerCutsTest::fact).toList());
            }
            case 4, 5, 6 -> {
                var _ = facts.reclaim();
            }
            case 7 -> {
                if (random.nextInt(5) == 0) {
                    forget(held.stream()
                            .filter(item -> shard(item) == shard(part))
                            .toList());
                    facts.drop(shard(part));
                }
            }
            case 8 -> {
                for (var scrub = facts.scrub(); scrub.step().isPresent(); ) {
                    // Each step throws if it finds damage.
                }
            }
            case 9, 10 -> {
                long from = part + random.nextLong(newest);
                write(LongStream.range(from, from + random.nextInt(60)));
            }
            default -> {
                newest += 20;
                write(random.longs(random.nextInt(12), part + newest - 60, part + newest));
            }
        }
    }

    private void assertAgrees() {
        long item = random.nextInt(PARTS) * PART + newest - random.nextLong(random.nextBoolean() ? 300 : newest);
        assertThat(facts.get(shard(item), table(item), key(item)))
                .isEqualTo(held.contains(item) ? fact(item).value() : null);
        assertThat(scan(item, 30))
                .isEqualTo(held.subSet(item, (item / PART + 1) * PART).stream()
                        .limit(30)
                        .toList());
    }

    private void write(LongStream stream) {
        var items = stream.boxed().toList();
        held.addAll(items);
        possible.addAll(items);
        facts.write(items.stream().map(PowerCutsTest::fact).toList());
    }

    private void forget(List<Long> items) {
        items.forEach(held::remove);
        items.forEach(safe::remove);
    }

    private void onFlushed() {
        for (var set : List.of(safe, possible)) {
            set.clear();
            set.addAll(held);
        }
    }

    private List<Long> scan(long from, int most) {
        var items = new ArrayList<Long>();
        facts.scan(shard(from), table(from), FactKey.NONE, key(from), (key, value) -> {
            assertThat(key).isEqualTo(key(FactKey.number(value)));
            return items.add(FactKey.number(value)) && items.size() < most;
        });
        return items;
    }

    private static Fact fact(long item) {
        return new Fact(
                shard(item),
                table(item),
                key(item),
                FactKey.of(FactKey.of(new SplittableRandom(item).nextLong()), item));
    }

    private static int shard(long item) {
        return (int) (item / PART / TABLES.size());
    }

    private static Table table(long item) {
        return TABLES.get((int) (item / PART % TABLES.size()));
    }

    private static byte[] key(long item) {
        long number = item % PART;
        return table(item) == Table.TRANSFERS
                ? FactKey.of(number)
                : FactKey.of(FactKey.of(number / SAME_HEAD), number % SAME_HEAD);
    }
}
