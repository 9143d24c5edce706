package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.files.Volume;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Sealed;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.check.mule.MuleChecks;
import ringwatch.store.MemoryDisk;

class FilterFilesTest {
    private static final int SHARDS = 8;
    private static final int NEIGHBOURS = 150;

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, SHARDS), 1);
    private final MemoryDisk disk = new MemoryDisk();
    private int maxBytes = 1 << 30;
    private long sharedBytes = 1 << 30;
    private MuleCheck check = graph.start(newCheck(disk, "ours"));
    private int transfers;

    @BeforeEach
    void storeAMuleWithItsNeighbours() {
        graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, false));
        for (int i = 0; i < NEIGHBOURS; i++) {
            pay("N" + i, "M");
        }
        graph.settle();
        check.save();
    }

    @Test
    void aStartFromTheFilesReadsNothing() {
        assertThat(readsToRestart(disk, "ours", List.of())).isZero();
        assertThat(pathFrom("N7")).contains(List.of(Name.of("N7"), Name.of("M")));
    }

    @Test
    void theLogFillsTheGapAfterTheFiles() {
        var later = List.of(pay("LATE", "M"), pay("LATE", "P"));

        assertThat(readsToRestart(disk, "ours", later)).isOne();
        assertThat(pathFrom("P")).isPresent();
    }

    @Test
    void filesAheadOfTheCheckpointAreUsed() {
        var replayed = List.of(pay("LATE", "M"), pay("LATE", "P"));
        graph.settle();
        check.save();

        assertThat(readsToRestart(disk, "ours", replayed)).isZero();
        assertThat(pathFrom("P")).isPresent();
    }

    @Test
    void aBusyPayeeAskedAboutDuringTheReplayMissesNoLaterLegOfAHub() {
        graph.save(new Event.Flagged(Name.of("HUB"), Flag.MULE, false));
        for (int i = 0; i < 300; i++) {
            pay("H" + i, "HUB");
            pay("B" + i, "BUSY");
        }
        var early = pay("A", "BUSY");
        var replayed = List.of(pay("B7", "HUB"), pay("A", "BUSY"));
        graph.settle();
        check.save();
        graph.stop(check);
        check = newCheck(disk, "ours");
        graph.serve(check::serve);

        graph.tell(check, early.position(), List.of());
        graph.settle();
        var verdicts = new ArrayList<Optional<Evidence>>();
        check.judge(graph.subjectOf(early), graph.reads(), verdicts::add);
        for (int round = 0; round < 100; round++) {
            graph.reads().runRound();
        }
        graph.tell(check, replayed.getLast().position(), replayed);

        assertThat(graph.judge(check, graph.subjectOf(replayed.getLast()))).isPresent();
        assertThat(verdicts).containsExactly(Optional.empty());
    }

    @Test
    void readsThatWereUnderWayAreMadeAgain() {
        pay("M2", "X");
        pay("X", "P");
        graph.save(new Event.Flagged(Name.of("M2"), Flag.MULE, false));
        graph.announce();
        check.save();

        assertThat(readsToRestart(disk, "ours", List.of())).isBetween(1L, 10L);
        assertThat(pathFrom("P")).isPresent();
    }

    @Test
    void filesOlderThanTheCheckpointArePassedOver() {
        pay("LATE", "M");
        pay("LATE", "P");

        assertThat(readsToRestart(disk, "ours", List.of())).isGreaterThan(NEIGHBOURS);
        assertThat(pathFrom("P")).isPresent();
    }

    @Test
    void filesOfAnotherClusterOrFormatArePassedOver() {
        assertThat(readsToRestart(disk, "theirs", List.of())).isGreaterThan(NEIGHBOURS);

        disk.replace(FilterFiles.HEAD, new Sealed<>(Name.class, FilterFiles.FORMAT + 1).seal(Name.of("M")));
        assertThat(readsToRestart(disk, "ours", List.of())).isGreaterThan(NEIGHBOURS);
    }

    @Test
    void anyDamagedOrMissingFileMeansBuildingAndTheNextSaveMendsIt() {
        var spoilt = new ArrayList<MemoryDisk>();
        for (var name : disk.list()) {
            spoilt.add(disk.copy());
            spoilt.getLast().delete(name);
            spoilt.add(disk.copy());
            spoilt.getLast().corrupt(new SplittableRandom(spoilt.size()));
        }
        assertThat(disk.list()).hasSizeGreaterThan(2);

        for (var bad : spoilt) {
            assertThat(readsToRestart(bad, "ours", List.of())).isGreaterThan(NEIGHBOURS);
            check.save();
            assertThat(readsToRestart(bad, "ours", List.of())).isZero();
        }
    }

    @Test
    void theFilesOfAReplacedFilterAreDeleted() {
        graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, true));
        for (int i = 0; i < 5; i++) {
            pay("A", "B");
            graph.settle();
        }
        check.save();

        assertThat(disk.list()).containsExactly(FilterFiles.HEAD);
    }

    @Test
    void filesThatWereFullAreUsedWithTheSameRoomButPassedOverWithMore() {
        maxBytes = 1000;
        readsToRestart(disk, "ours", List.of());
        check.save();
        assertThat(readsToRestart(disk, "ours", List.of())).isZero();

        maxBytes = 1 << 30;
        assertThat(readsToRestart(disk, "ours", List.of())).isGreaterThan(NEIGHBOURS);
    }

    @Test
    void filesThatDoNotFitASmallerHeapArePassedOver() {
        maxBytes = 1000;
        sharedBytes = 6000;
        readsToRestart(disk, "ours", List.of());

        assertThat(check.filters().bytes()).isLessThan(sharedBytes);
        assertThat(pathFrom("N7")).contains(List.of(Name.of("N7"), Name.of("M")));
    }

    @Test
    void aFilterIsNotStoredInTheDisksReserve() {
        pay("LATE", "M");
        graph.settle();
        disk.setFreeBytes(Volume.RESERVE_BYTES);
        check.save();
        assertThat(disk.list()).isEmpty();

        disk.setFreeBytes(2 * Volume.RESERVE_BYTES);
        check.save();
        assertThat(readsToRestart(disk, "ours", List.of())).isZero();
        assertThat(pathFrom("LATE")).isPresent();
    }

    /** If this fails, raise the format: marks that are looked for in other places would hide a mule. */
    @Test
    void theStoredMarksArePinned() {
        graph.save(new Event.Account(Name.of("N7"), Name.of("C"), null, null));
        maxBytes = 1;
        var full = new MemoryDisk();
        readsToRestart(full, "ours", List.of());
        check.save();

        assertThat(Arrays.hashCode(full.read(FilterFiles.HEAD).orElseThrow())).isEqualTo(389_042_232);
    }

    /** If this fails, raise the format. */
    @Test
    void theStoredBytesArePinned() {
        var log = new EntryLog(MuleLegs.KINDS, 10);
        log.add(Level.NEIGHBOUR.ordinal(), 7, 1, Name.of("N"), Name.of("C"));
        log.add(MuleLegs.HUB_EDGE, 8, 9);
        var table = new AccountTable(graph.keys(), Thresholds.DEFAULT, EntryLog.Image.empty(10));
        table.add(new Saved(3, new Event.Flagged(Name.of("A"), Flag.EXEMPT_ACCOUNT, false)));
        table.add(new Saved(4, new Event.HighRisk("IR", false)));
        table.add(new Saved(5, new Event.Account(Name.of("A"), null, null, "IR")));
        table.onLoaded(AccountTable.MULES);
        var state = new Filter.State(1, new int[] {3}, 4, 5, 6);

        new FilterFiles(disk, "c").save(new Filters.Image(2, table.log().image(), state, log.image()), 100);

        assertThat(HexFormat.of().formatHex(disk.read(FilterFiles.HEAD).orElseThrow()))
                .isEqualTo(
                        "1d82953d00000007826302640a0069ffffffff409b80931d9df48a0700000000000000010102000041ffffffff0000"
                                + "000000000000000000000000000004010300004952ffffffff409b80931d9df48a29090000000000000300ffffff"
                                + "ff0000000000000000000000000000000005010600006d756c65730101030000000405060a0034ffffffff070000"
                                + "0000000000010000000000000004020200004e02000043ffffffff080000000000000009000000000000000b00");
    }

    private long readsToRestart(MemoryDisk from, String cluster, List<Saved> replayed) {
        graph.settle();
        graph.stop(check);
        long before = graph.background().questions();
        check = graph.restart(newCheck(from, cluster), replayed);
        graph.settle();
        assertThat(check.isWarm()).isTrue();
        return graph.background().questions() - before;
    }

    private MuleCheck newCheck(MemoryDisk from, String cluster) {
        var files = Optional.of(new FilterFiles(from, cluster));
        var limits = new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 10, maxBytes, 2, 10, sharedBytes);
        return MuleChecks.alone(
                graph.keys(), graph.edges(), graph.facts(), () -> graph, limits, files, Turns.UNCOUNTED);
    }

    private Optional<List<Name>> pathFrom(String payee) {
        return graph.judge(check, graph.subjectOf(pay("A", payee))).map(Evidence::accounts);
    }

    private Saved pay(String payer, String payee) {
        transfers++;
        return graph.save(new Event.Live(
                new Transfer(Name.of("T" + transfers), Name.of(payer), Name.of(payee), 100, transfers, false, null)));
    }
}
