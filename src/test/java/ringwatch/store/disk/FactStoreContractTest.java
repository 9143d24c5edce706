package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ids;
import ringwatch.store.MemoryFactFolder;
import ringwatch.store.MemoryFacts;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.sequences.SplitFactStore;

/** What holds for the real store holds for the simulator's. */
@ParameterizedClass
@EnumSource(FactStoreContractTest.Kind.class)
class FactStoreContractTest {
    private static final long MEMORY_BYTES = 2 << 20;
    private static final HexFormat HEX = HexFormat.of();

    enum Kind {
        REAL,
        REAL_WITH_TINY_FILES,
        SIMULATED,
        IN_MAPS
    }

    @Parameter
    Kind kind;

    @TempDir
    Path folder;

    private final RandomGenerator random = new SplittableRandom(1);
    private FactStore facts;

    @BeforeEach
    void open() {
        facts = switch (kind) {
            case REAL -> FactFolder.open(folder, MEMORY_BYTES);
            case REAL_WITH_TINY_FILES ->
                FactFolder.open(folder, MEMORY_BYTES, new SplitFactStore.Sizes(100, 1_000, 200_000));
            case SIMULATED -> new MemoryFactFolder();
            case IN_MAPS -> new MemoryFacts();
        };
    }

    @AfterEach
    void close() {
        if (facts instanceof FactFolder real) {
            real.close();
        }
    }

    @Test
    void getsAndScansAgreeWithASortedSet() {
        var expected = new TreeSet<String>();
        for (int round = 0; round < 3_000; round++) {
            var fact = new Fact(shard(), table(), key(), new byte[0]);
            facts.write(List.of(new Fact(fact.shard(), fact.table(), fact.key(), fact.key())));
            expected.add(name(fact.shard(), fact.table(), fact.key()));
            if (round % 500 == 499) {
                int dropped = shard();
                facts.drop(dropped);
                expected.removeIf(name -> name.startsWith(dropped + "/"));
            }
            if (round % 40 == 39) {
                var end = key();
                facts.eraseBelow(fact.shard(), fact.table(), end);
                expected.subSet(name(fact.shard(), fact.table(), FactKey.NONE), name(fact.shard(), fact.table(), end))
                        .clear();
            } else if (round % 40 == 19) {
                facts.erase(List.of(fact));
                expected.remove(name(fact.shard(), fact.table(), fact.key()));
            } else if (round % 40 == 29) {
                var _ = facts.reclaim();
            }
            if (round % 300 == 0) {
                facts.flush();
            }
            int shard = shard();
            var table = table();
            var key = key();
            assertThat(facts.get(shard, table, key)).isEqualTo(expected.contains(name(shard, table, key)) ? key : null);
            var from = random.nextBoolean() ? FactKey.NONE : key();
            var wanted = name(shard, table, key);
            assertThat(scan(shard, table, key, from))
                    .isEqualTo(expected.tailSet(name(shard, table, from)).stream()
                            .filter(name -> name.startsWith(wanted))
                            .toList());
        }
    }

    @Test
    void risingNumbersThatComeLateOrAgainInOtherGroupsAreEachFoundOnceAndInOrder() {
        var expected = new TreeSet<Long>();
        for (int round = 0; round < 300; round++) {
            long newest = 63_000 + round / 3 * 200L;
            var numbers = LongStream.concat(random.longs(40, newest - 2_000, newest), LongStream.of(newest));
            numbers.forEach(number -> {
                facts.write(List.of(new Fact(0, Table.ROWS, FactKey.of(number), value((int) number))));
                expected.add(number);
            });
            if (round % 50 == 49) {
                facts.flush();
                crash();
            } else if (round % 20 == 13) {
                long end = newest - random.nextInt(12_000);
                facts.eraseBelow(0, Table.ROWS, FactKey.of(end));
                expected.headSet(end).clear();
            }
            long wanted = random.nextLong(newest - 3_000, newest + 1);
            assertThat(facts.get(0, Table.ROWS, FactKey.of(wanted)))
                    .isEqualTo(expected.contains(wanted) ? value((int) wanted) : null);
            long from = round % 10 == 0 ? 0 : wanted;
            var found = new ArrayList<Long>();
            facts.scan(0, Table.ROWS, FactKey.NONE, FactKey.of(from), (key, _) -> found.add(FactKey.number(key)));
            assertThat(found).isEqualTo(List.copyOf(expected.tailSet(from)));
        }
    }

    @Test
    void numbersUnderAShortPrefixAreFoundWhateverBytesTheirRangeShares() {
        var numbers = List.of(1L, 256L, 1L << 40, (1L << 48) - 1, 1L << 48, (1L << 48) + 1, Long.MAX_VALUE);
        for (long owner = 6; owner <= 8; owner++) {
            for (long number : numbers) {
                facts.write(List.of(new Fact(0, Table.OUTCOMES, FactKey.of(FactKey.of(owner), number), value(1))));
                if (random.nextInt(8) == 0) {
                    facts.flush();
                }
            }
        }

        for (long first : numbers) {
            for (long last : numbers) {
                var found = new ArrayList<Long>();
                facts.scanNumbers(
                        0, Table.OUTCOMES, FactKey.of(7), first - 1, last, (key, _) -> found.add(FactKey.number(key)));
                assertThat(found)
                        .isEqualTo(numbers.stream()
                                .filter(it -> it >= first && it <= last)
                                .toList());
            }
        }
    }

    @Test
    void idsThatShareADigestOrAreWrittenAgainAreEachFoundOnceAndInOrder() {
        var expected = new TreeSet<String>();
        for (int round = 0; round < 6_000; round++) {
            int shard = shard();
            var key = FactKey.of(stem(random.nextInt(-700, 700)), random.nextInt(1, 4) * 100L);
            facts.write(List.of(new Fact(shard, Table.IDS, key, FactKey.NONE)));
            expected.add(name(shard, Table.IDS, key));
            if (round % 2_500 == 2_499) {
                facts.flush();
            }
            if (round == 3_000) {
                facts.flush();
                crash();
            }
            boolean whole = round % 1_500 == 1_499;
            var prefix = whole ? FactKey.NONE : stem(random.nextInt(-700, 700));
            var from = whole ? FactKey.after(key) : FactKey.NONE;
            var wanted = name(shard, Table.IDS, prefix);
            assertThat(scan(shard, Table.IDS, prefix, from))
                    .isEqualTo(expected.tailSet(name(shard, Table.IDS, whole ? from : prefix)).stream()
                            .takeWhile(name -> name.startsWith(wanted))
                            .toList());
        }
    }

    @Test
    void anIdThatWasLookedForInVainNeverReplacesAnotherWithItsDigest() {
        facts.write(batch(0));
        facts.flush();
        crash();
        var racing =
                CompletableFuture.runAsync(() -> IntStream.range(1, 3_000).forEach(number -> lookAndAdd(number, 1)));
        IntStream.range(1, 3_000).forEach(number -> lookAndAdd(number, 2));
        racing.join();
        IntStream.range(1, 3_000).forEach(number -> facts.write(id(number, 3)));
        facts.flush();

        IntStream.range(1, 3_000)
                .forEach(number -> assertThat(scan(0, Table.IDS, stem(number), FactKey.NONE))
                        .hasSize(3));
    }

    private void lookAndAdd(int number, long position) {
        scan(0, Table.IDS, stem(number), FactKey.NONE);
        facts.write(id(number, position));
    }

    private static List<Fact> id(int number, long position) {
        return List.of(new Fact(0, Table.IDS, FactKey.of(stem(number), position), FactKey.NONE));
    }

    @Test
    void twoIdsWithOneDigestAreToldApart() {
        var first = Name.of("T2ee18x");
        var second = Name.of("T2ca92fx");
        var firstFacts = Transfers.factsOf(0, 7, payment(first));
        var secondFacts = Transfers.factsOf(0, 9, payment(second));
        assertThat(secondFacts.getFirst().key())
                .startsWith(Arrays.copyOf(firstFacts.getFirst().key(), Ids.STEM_BYTES));

        facts.write(firstFacts);
        assertThat(Transfers.positionOf(facts, 0, second)).isEmpty();
        facts.write(secondFacts);

        assertThat(Transfers.positionOf(facts, 0, first)).hasValue(7);
        assertThat(Transfers.positionOf(facts, 0, second)).hasValue(9);
        assertThat(Ids.positionBelow(facts, 0, Cutoff.NONE, second, Ids.digest(second), 9))
                .isEmpty();
    }

    @Test
    void aReaderFindsEveryWrittenFactWhileAnotherThreadMovesThem() {
        var written = new AtomicInteger();
        facts.write(batch(0));
        var writing = CompletableFuture.runAsync(() -> IntStream.range(1, 5_000).forEach(number -> {
            facts.write(batch(number));
            written.set(number);
        }));
        do {
            int newest = written.get();
            int number = random.nextInt(Math.max(0, newest - 600), newest + 1);
            assertThat(scan(0, Table.IDS, stem(number), FactKey.NONE)).hasSize(1);
            assertThat(facts.get(0, Table.REFERENCE, FactKey.of(number))).isEqualTo(value(number));
            assertThat(facts.get(0, Table.TRANSFERS, FactKey.of(number))).isEqualTo(value(number));
            assertThat(facts.get(1, Table.TRANSFERS, FactKey.of(number))).isNull();
            assertThat(scan(0, Table.ROWS, FactKey.of(number), FactKey.NONE)).hasSize(1);
        } while (!writing.isDone());
        writing.join();
    }

    @Test
    void aVisitorCanStopAScanAndReadWithinIt() {
        IntStream.range(0, 10).forEach(number -> facts.write(batch(number)));
        var seen = new ArrayList<byte[]>();

        facts.scan(0, Table.ROWS, FactKey.NONE, FactKey.of(4), (key, _) -> {
            seen.add(facts.get(0, Table.REFERENCE, key));
            return seen.size() < 2;
        });

        assertThat(seen).containsExactly(value(4), value(5));
    }

    @Test
    void aCrashKeepsWhatWasFlushedAndAReplayMendsTheRest() {
        IntStream.range(0, 100).forEach(number -> facts.write(batch(number)));
        facts.flush();
        IntStream.range(100, 5_000).forEach(number -> facts.write(batch(number)));

        crash();

        for (var table : Table.values()) {
            assertThat(scan(0, table, FactKey.NONE, FactKey.NONE)).containsAll(namesBelow(100, table));
        }
        IntStream.range(100, 5_000).forEach(number -> facts.write(batch(number)));
        for (var table : Table.values()) {
            assertThat(scan(0, table, FactKey.NONE, FactKey.NONE).stream().sorted())
                    .isEqualTo(namesBelow(5_000, table).stream().sorted().toList());
        }
    }

    @Test
    void aFlushedDropOutlivesACrashAndSparesLaterWrites() {
        facts.write(batch(1));
        facts.flush();
        facts.drop(0);
        facts.write(batch(2));
        facts.flush();

        crash();

        for (var table : Table.values()) {
            assertThat(scan(0, table, FactKey.NONE, FactKey.NONE)).containsExactly(name(0, table, key(table, 2)));
        }
    }

    private static List<String> namesBelow(int end, Table table) {
        return IntStream.range(0, end)
                .mapToObj(number -> name(0, table, key(table, number)))
                .toList();
    }

    private static Event.Payment payment(Name id) {
        return new Event.History(new Transfer(id, Name.of("A"), Name.of("B"), 1, 1, false, null));
    }

    private void crash() {
        if (facts instanceof MemoryFacts fake) {
            fake.crash(random);
        } else if (facts instanceof MemoryFactFolder simulated) {
            facts = simulated.afterCrash(random);
        } else {
            close();
            open();
        }
    }

    private List<String> scan(int shard, Table table, byte[] prefix, byte[] from) {
        var names = new ArrayList<String>();
        facts.scan(shard, table, prefix, from, (key, _) -> names.add(name(shard, table, key)));
        return names;
    }

    private int shard() {
        return random.nextBoolean() ? 0 : 255;
    }

    private Table table() {
        return List.of(Table.ACTIONS, Table.ROWS, Table.ROW_FEED, Table.REFERENCE)
                .get(random.nextInt(4));
    }

    /** Keys that often share a prefix, both shorter and longer than the one that filters know. */
    private byte[] key() {
        var key = new byte[random.nextInt(RocksSettings.FILTERED_PREFIX_BYTES + 3)];
        Arrays.fill(key, (byte) random.nextInt(-1, 1));
        for (int i = Math.max(0, key.length - 3); i < key.length; i++) {
            key[i] = (byte) random.nextInt(-1, 2);
        }
        return key;
    }

    private static String name(int shard, Table table, byte[] key) {
        return shard + "/" + table + "/" + HEX.formatHex(key);
    }

    private static List<Fact> batch(int number) {
        return Arrays.stream(Table.values())
                .map(table -> new Fact(0, table, key(table, number), table == Table.IDS ? FactKey.NONE : value(number)))
                .toList();
    }

    private static byte[] key(Table table, int number) {
        return table == Table.IDS ? FactKey.of(stem(number), number + 1) : FactKey.of(number);
    }

    private static byte[] stem(int number) {
        return ByteBuffer.allocate(Ids.STEM_BYTES)
                .putInt(Math.floorMod(number, 50) / 49)
                .putInt(number)
                .array();
    }

    private static byte[] value(int number) {
        return FactKey.of(new byte[100], number);
    }
}
