package ringwatch.store.sequences;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.MemoryFactFolder;
import ringwatch.store.Table;
import ringwatch.store.WouldWait;

class SplitFactStoreTest {
    private static final int SHARD = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private MemoryFactFolder facts = new MemoryFactFolder();

    @Test
    void aReadIsOneReadOfOneBlockEvenWhereThePastCameBesideThePresent() {
        for (long page = 0; page < 100; page++) {
            write(1_000_000 + 3 * page, 1_000_000 + 3 * page + 3);
            write(50 * page, 50 * page + 50);
        }
        restart();
        long before = facts.files.reads();

        LongStream.range(0, 5_000).forEach(this::assertHas);
        LongStream.range(1_000_000, 1_000_300).forEach(this::assertHas);

        assertThat(facts.files.reads() - before).isBetween(5_000L, 5_320L);
    }

    @Test
    void checkpointsThatBringLittleMakeNoSmallBlocks() {
        var atOnce = new MemoryFactFolder();
        for (long number = 0; number < 500; number++) {
            atOnce.write(List.of(fact(number)));
            write(number, number + 1);
            restart();
        }
        atOnce.flush();

        assertThat(facts.files.bytes()).isCloseTo(atOnce.files.bytes(), withinPercentage(1));
        assertThat(numbers()).hasSize(500);
    }

    @Test
    void aFactThatIsLargerThanAFileIsKept() {
        var value = new byte[100_000];
        random.nextBytes(value);
        facts.write(List.of(new Fact(SHARD, Table.ALERTS, FactKey.of(1), value)));
        restart();

        assertThat(facts.get(SHARD, Table.ALERTS, FactKey.of(1))).isEqualTo(value);
    }

    @Test
    void anyChangedByteIsFoundByTheStartOrTheScrubAndGivesNoWrongAnswer() {
        write(0, 300);
        restart();
        assertThat(facts.files.list()).hasSizeGreaterThan(1);
        for (var name : facts.files.list()) {
            for (int at = 0; at < facts.files.bytesOf(name).length; at += 7) {
                int place = at;
                var files = facts.files.afterCrash(random);
                files.change(name, bytes -> flipped(bytes, place));

                assertThatThrownBy(() -> scrub(new MemoryFactFolder(facts.keyed, files)))
                        .isInstanceOf(Damaged.class);
            }
        }
    }

    @Test
    void aRottenBlockIsNeitherReadNorCopiedNorErasedFrom() {
        write(0, 300);
        restart();
        facts.eraseBelow(SHARD, Table.TRANSFERS, FactKey.of(60));
        facts.files.change(facts.files.list().getFirst(), bytes -> new byte[bytes.length]);

        assertThatThrownBy(() -> assertHas(100)).isInstanceOf(Damaged.class);
        assertThatThrownBy(this::numbers).isInstanceOf(Damaged.class);
        assertThatThrownBy(facts::reclaim).isInstanceOf(Damaged.class);
        assertThatThrownBy(facts::flush).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFileThatIsMissingShortOrUnreadableStopsTheStartBeforeItDeletesAnything(boolean sealed) {
        write(0, 300);
        restart();
        var name = sealed ? facts.files.list().getFirst() : facts.files.list().getLast();
        for (int harm = 0; harm < 3; harm++) {
            var files = facts.files.afterCrash(random);
            files.create("shard-0-99.facts");
            switch (harm) {
                case 0 -> files.delete(name);
                case 1 -> files.change(name, bytes -> Arrays.copyOf(bytes, bytes.length - 1));
                default -> files.makeUnreadable(name);
            }

            assertThatThrownBy(() -> new MemoryFactFolder(facts.keyed, files)).isInstanceOf(Damaged.class);
            assertThat(files.list()).contains("shard-0-99.facts");
        }
    }

    /** It is long enough and has sound blocks, which a crash disowned. */
    @Test
    void anOlderCopyOfAFileWithAnotherTailIsDamage() {
        write(0, 30);
        facts.flush();
        write(1_000, 1_100);
        var name = facts.files.list().getFirst();
        var older = facts.files.bytesOf(name);
        facts = facts.afterCrash(random);
        write(30, 50);
        restart();

        facts.files.change(name, _ -> older);

        assertThatThrownBy(this::restart).isInstanceOf(Damaged.class);
    }

    @Test
    void afterAFailedWriteNothingIsFlushedThoughTheDiskWorksAgain() {
        write(0, 100);
        facts.flush();
        facts.files.beforeEachChange(() -> {
            throw new UncheckedIOException(new IOException("No space left on device"));
        });
        assertThatThrownBy(() -> write(100, 300)).isInstanceOf(UncheckedIOException.class);
        facts.files.beforeEachChange(() -> {});

        assertThatThrownBy(facts::flush).isInstanceOf(UncheckedIOException.class);
        facts = facts.afterCrash(random);
        assertThat(numbers()).isEqualTo(range(0, 100));
    }

    @Test
    void aRetentionGivesTheRoomBackAndNeedsLittleMeanwhile() {
        for (long number = 0; number < 2_000; number++) {
            write(number, number + 1);
            facts.write(List.of(new Fact(SHARD, Table.COUNTRIES, FactKey.of(number / 8), FactKey.NONE)));
        }
        facts.flush();
        long before = facts.files.bytes();
        long[] most = {0};
        var files = facts.files;
        files.beforeEachChange(() -> most[0] = Math.max(most[0], files.bytes()));

        facts.eraseBelow(SHARD, Table.TRANSFERS, FactKey.of(1_500));
        reclaim();

        assertThat(most[0]).isLessThan(before + MemoryFactFolder.TINY.segmentBytes());
        assertThat(files.bytes()).isLessThan(before * 2 / 5);
        facts = facts.afterCrash(random);
        assertThat(numbers()).isEqualTo(range(1_500, 2_000));
        assertThat(facts.get(SHARD, Table.COUNTRIES, FactKey.of(0))).isEmpty();
    }

    @Test
    void aScanAndAScrubGoOnWhenTheirFilesAreReplaced() {
        write(0, 1_000);
        facts.flush();
        var scrub = facts.scrub();
        assertThat(scrub.step()).isPresent();
        var seen = new ArrayList<Long>();

        facts.scanNumbers(SHARD, Table.TRANSFERS, FactKey.NONE, 399, 999, (key, _) -> {
            if (seen.isEmpty()) {
                facts.eraseBelow(SHARD, Table.TRANSFERS, FactKey.of(400));
                reclaim();
            }
            return seen.add(FactKey.number(key));
        });
        while (scrub.step().isPresent()) {
            // Each step throws if it finds damage.
        }

        assertThat(seen).isEqualTo(range(400, 1_000));
    }

    @Test
    void readersMissNothingWhileOtherThreadsAppendEraseAndCopy() {
        var written = new AtomicLong(300);
        var erased = new AtomicLong();
        write(0, 300);
        var writing = CompletableFuture.runAsync(() -> {
            for (long end = 310; end <= 20_000; end += 10) {
                write(end - 10, end);
                written.set(end);
            }
        });
        var erasing = CompletableFuture.runAsync(() -> {
            while (!writing.isDone()) {
                erased.set(written.get() - 300);
                facts.eraseBelow(SHARD, Table.TRANSFERS, FactKey.of(erased.get()));
                reclaim();
            }
        });
        do {
            long end = written.get();
            var seen = numbers();
            var value = facts.get(SHARD, Table.TRANSFERS, FactKey.of(end - 250));
            long kept = erased.get();
            assertThat(seen).isSorted().containsAll(range(kept, end));
            assertThat(value != null || end - 250 < kept).isTrue();
        } while (!erasing.isDone());
        writing.join();
        erasing.join();
    }

    @Test
    void aDroppedShardsFilesStayUntilNoStartCanWantThem() {
        write(0, 300);
        facts.flush();
        facts.drop(SHARD);
        assertThat(numbers()).isEmpty();
        facts = facts.afterCrash(random);
        assertThat(numbers()).hasSize(300);

        facts.drop(SHARD);
        facts.flush();

        assertThat(facts.files.list()).isEmpty();
    }

    @Test
    void whereWaitsAreRefusedOnlyWhatIsInMemoryIsRead() {
        write(0, 301);
        facts.flush();
        assertThat(DiskWaits.refusedIn(this::numbers)).hasSize(301);

        facts.files.setCached(false);

        assertThat(DiskWaits.refusedIn(() -> facts.get(SHARD, Table.TRANSFERS, FactKey.of(300))))
                .isNotNull();
        assertThatThrownBy(() -> DiskWaits.refusedIn(this::numbers)).isInstanceOf(WouldWait.class);
        assertThat(numbers()).hasSize(301);
    }

    private void write(long from, long to) {
        LongStream.range(from, to).forEach(number -> facts.write(List.of(fact(number))));
    }

    private void restart() {
        facts.flush();
        facts = facts.afterCrash(random);
    }

    private void reclaim() {
        while (facts.reclaim()) {
            // Each call copies or deletes a part.
        }
    }

    private void assertHas(long number) {
        assertThat(facts.get(SHARD, Table.TRANSFERS, FactKey.of(number)))
                .isEqualTo(fact(number).value());
    }

    private List<Long> numbers() {
        var numbers = new ArrayList<Long>();
        facts.scan(SHARD, Table.TRANSFERS, FactKey.NONE, FactKey.NONE, (key, _) -> numbers.add(FactKey.number(key)));
        return numbers;
    }

    private static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    private static Fact fact(long number) {
        var value = new byte[20];
        new SplittableRandom(number).nextBytes(value);
        return new Fact(SHARD, Table.TRANSFERS, FactKey.of(number), value);
    }

    private static byte[] flipped(byte[] bytes, int at) {
        bytes[at] ^= 1;
        return bytes;
    }

    private static void scrub(MemoryFactFolder facts) {
        for (var scrub = facts.scrub(); scrub.step().isPresent(); ) {
            // Each step throws if it finds damage.
        }
    }
}
