package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.Archives.Archive;
import ringwatch.cluster.ledger.Archives.Note;

class ArchivesTest {
    private static final Codec<LedgerState> STORED = Codec.of(LedgerState.class);
    private static final int MIB = 1 << 20;

    private Ledger ledger = Ledgers.ofNodes(5);
    private long seconds;

    @Test
    void aLedgerThatIsReadFromACheckpointKnowsHowFarTheLogIsTrimmed() {
        var _ = trim(300, 280);

        assertThat(new Ledger(ledger.state()).trimmedThrough()).isEqualTo(280);
    }

    @Test
    void noTrimPassesTheArchiveThatIsFurthestBehind() {
        note(100, new Note.Began("a"));
        note(110, new Note.Began("b"));
        note(200, reached("a", 190));
        note(201, reached("b", 150));
        note(202, reached("b", 120));

        assertThat(trim(300, 280)).isEqualTo(150);
        assertThat(trim(301, 140)).isEqualTo(140);
        assertThat(state().last().index() - state().trimLimit()).isEqualTo(151);
    }

    @Test
    void anArchiveThatWasWaivedAndOutrunHoldsNothingButGoesOnLagging() {
        note(100, new Note.Began("a"));
        seconds = 60;
        note(200, new Note.Waived(199));

        assertThat(trim(300, 280)).isEqualTo(199);
        note(301, reached("a", 150));
        assertThat(trim(302, 280)).isEqualTo(280);
        assertThat(state().lagMicros()).isEqualTo(60_000_000);

        note(303, new Note.Began("b"));
        assertThat(state().archives()).extracting(Archive::id).containsExactly("b");
    }

    @Test
    void anArchiveThatCatchesUpBetweenTheWaiverAndTheTrimHoldsTheLogAgain() {
        note(100, new Note.Began("a"));
        note(200, new Note.Waived(199));
        note(260, reached("a", 250));

        assertThat(trim(300, 280)).isEqualTo(250);
    }

    @Test
    void anArchiveThatStartsSoonAfterABackupContinuesIt() {
        apply(100, 0, new Proposal.Ordered(new Event.BackupBegan("x"), null, null));
        note(110, new Note.BackedUp(new Archives.Moment(102, 0)));
        seconds = 300;
        assertThat(trim(200, 180)).isEqualTo(99);

        note(201, new Note.Began("a"));
        assertThat(state().find("a").orElseThrow().afterIndex()).isEqualTo(99);
        note(202, reached("a", 101));

        assertThat(state().continuesBackup()).isTrue();
    }

    @Test
    void aNewArchiveContinuesTheBackupBeforeItThoughADeadOneIsKnown() {
        note(50, new Note.Began("dead"));
        apply(100, 0, new Proposal.Ordered(new Event.BackupBegan("x"), null, null));

        note(201, new Note.Began("a"));

        assertThat(state().find("a").orElseThrow().afterIndex()).isEqualTo(99);
    }

    @Test
    void anArchiveThatEndsBeforeTheBackupDoesNotContinueIt() {
        note(50, new Note.Began("dead"));
        note(110, new Note.BackedUp(new Archives.Moment(102, 0)));

        assertThat(state().continuesBackup()).isFalse();
    }

    @Test
    void aBackupAloneHoldsTheLogForFiveMinutes() {
        apply(100, 0, new Proposal.Ordered(new Event.BackupBegan("x"), null, null));
        note(110, new Note.BackedUp(new Archives.Moment(102, 0)));
        seconds = 301;
        assertThat(trim(200, 180)).isEqualTo(180);

        note(201, new Note.Began("a"));

        assertThat(state().continuesBackup()).isFalse();
    }

    @Test
    void itKnowsAboutHowManyBytesAreHeld() {
        IntStream.range(2, 100).forEach(index -> apply(index, MIB));
        note(100, new Note.Began("a"));
        IntStream.range(101, 301).forEach(index -> apply(index, MIB));
        assertThat(heldBytes() / MIB).isBetween(200L, 216L);

        note(301, reached("a", 250));
        assertThat(heldBytes() / MIB).isBetween(50L, 66L);

        note(302, new Note.Dropped("a"));
        assertThat(heldBytes()).isZero();
    }

    @Test
    void forgettingOneArchiveLeavesTheLogToTheOthers() {
        note(100, new Note.Began("dead"));
        note(110, new Note.Began("behind"));

        note(200, new Note.Forgotten());
        note(201, new Note.Dropped("dead"));

        assertThat(trim(300, 280)).isEqualTo(109);
    }

    @Test
    void underFormat4AllArchivesAreForgottenTogether() {
        ledger = new Ledger(LedgerState.first(Clusters.of(5, 4)));
        note(100, new Note.Began("a"));
        note(101, new Note.Began("b"));
        apply(102, MIB);
        assertThat(heldBytes()).isEqualTo(MIB);

        note(200, new Note.Forgotten());

        assertThat(heldBytes()).isZero();
        assertThat(trim(300, 280)).isEqualTo(280);
    }

    @Test
    void itKeepsOnlyAFewArchives() {
        IntStream.range(0, 9).forEach(i -> note(100 + i, new Note.Began("a" + i)));

        assertThat(state().archives()).extracting(Archive::id).containsExactly("a0", "a1", "a2", "a3");
    }

    private long heldBytes() {
        return state().bytesAfter(state().trimLimit());
    }

    private Archives.State state() {
        return ledger.archives().state();
    }

    private static Note reached(String id, long index) {
        return new Note.Reached(new Archive(id, 99, index, 0));
    }

    private void note(long index, Note note) {
        apply(index, 0, new Proposal.Archival(note));
    }

    private long trim(long index, long allowed) {
        return ((Change.Trimmed) apply(index, 0, new Proposal.Trim(allowed)).getLast()).throughIndex();
    }

    /** Each entry meets a ledger that has just been read from a checkpoint. */
    private List<Change> apply(long index, int bytes, Proposal... proposals) {
        ledger = new Ledger(STORED.decode(STORED.encode(ledger.state())));
        return ledger.apply(
                new Envelope.Opened(ledger.format(), index, 1, seconds * 1_000_000, List.of(proposals), bytes));
    }
}
