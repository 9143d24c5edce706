package ringwatch.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.check.OneProcessGraph;
import ringwatch.graph.MemoryDisk;
import ringwatch.graph.reference.FlagState;
import ringwatch.model.Event;
import ringwatch.model.Evidence;
import ringwatch.model.Flag;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Saved;
import ringwatch.model.Transfer;
import ringwatch.wire.Sealed;

@ParameterizedClass
@ValueSource(booleans = {true, false})
class FilterFilesTest {
    private static final int SHARDS = 8;
    private static final int NEIGHBOURS = 150;

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, SHARDS), 1);
    private final MemoryDisk disk = new MemoryDisk();
    private final boolean readsAhead;
    private MuleCheck check;
    private int transfers;

    FilterFilesTest(boolean readsAhead) {
        this.readsAhead = readsAhead;
        check = graph.start(newCheck(disk, "ours"));
    }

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

        check.onAnnounced(early.position(), List.of(), graph.background()::slowly);
        graph.settle();
        check.judge(
                graph.subjectOf(early),
                graph.reads(),
                verdict -> assertThat(verdict).isEmpty());
        for (int round = 0; round < 100; round++) {
            graph.reads().runRound();
        }
        check.onAnnounced(replayed.getLast().position(), replayed, graph.background()::slowly);

        assertThat(graph.judge(check, graph.subjectOf(replayed.getLast()))).isPresent();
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

    /** If this fails, raise the format. */
    @Test
    void theStoredBytesArePinned() {
        var tape = new Tape(10);
        List.of(
                        new Note.Named(Name.of("M")),
                        new Note.Entered(Role.CROWDS_CUSTOMER, 2, 4),
                        new Note.Flagged(Flag.EXEMPT_IDENTIFIER, 4, new FlagState(true, 9)),
                        new Note.Witness(4, 5, Name.of("T"), 6),
                        new Note.Member(1, 2, 3),
                        new Note.Holder(1, 2, 3),
                        new Note.Linked(7))
                .forEach(tape::append);
        var mark = new Filter.Mark(1, 2, new int[] {3}, new Waste.Mark(4, 5, 6, 7));

        new FilterFiles(disk, "c").save(new Filter.Image(mark, tape.image()));

        assertThat(HexFormat.of().formatHex(disk.read(FilterFiles.HEAD).orElseThrow()))
                .isEqualTo("5eecb31a00000002826301020103000000040506070a001e0002004d010b0204"
                        + "02020401090304050200540604010203050102030607");
    }

    /** Apart from the census, which asks each shard one question. */
    private long readsToRestart(MemoryDisk from, String cluster, List<Saved> replayed) {
        graph.settle();
        graph.stop(check);
        long before = graph.background().questions();
        check = graph.restart(newCheck(from, cluster), replayed);
        graph.settle();
        assertThat(check.isWarm()).isTrue();
        return graph.background().questions() - before - (readsAhead ? SHARDS : 0);
    }

    private MuleCheck newCheck(MemoryDisk from, String cluster) {
        var files = Optional.of(new FilterFiles(from, cluster));
        var limits = new Limits(100, 10_000, 200, readsAhead ? 20_000 : 0, 100, 64, 64, 0, 10, 2, 64, 10);
        return new MuleCheck(graph.keys(), graph.edges(), graph.facts(), limits, files);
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
