package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.log.ReplicatedLog;

class LedgerTest {
    private static final Evidence RING =
            new Evidence(Reason.RING, List.of(Name.of("T1")), List.of(Name.of("A")), List.of(), 1);

    private static final Evidence MULE = new Evidence(Reason.MULE, List.of(), List.of(Name.of("B")), List.of(), 0);
    private static final Evidence FLOW =
            new Evidence(Reason.HIGH_RISK_FLOW, List.of(Name.of("T1")), List.of(Name.of("B")), List.of(), 1);

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));
    private final List<Change> changes = new ArrayList<>();
    private long term = 1;
    private long wallMicros = 1_000;

    @Test
    void aBatchCountsOnceAndOnlyInItsTurn() {
        apply(batch(2, "T2"), batch(1, "T1"), batch(1, "T1"), batch(2, "T2"));

        assertThat(saved().map(Transfer::id)).containsExactly(Name.of("T1"), Name.of("T2"));
    }

    @Test
    void aChunkIsSavedOnceWhoeverSendsIt() {
        var flag = List.<Event>of(new Event.Flagged(Name.of("A"), Flag.MULE, false));
        apply(
                new Proposal.Batch(new BatchId(1, 1), new Chunk("file", 3), flag),
                new Proposal.Batch(new BatchId(2, 1), new Chunk("file", 3), flag));

        assertThat(ledger.lastPosition()).isOne();
        assertThat(ledger.chunksOf("file")).containsExactly(3);
    }

    @Test
    void aFileOfFlagsIsAloneUntilSomeoneElseChangesAFlag() {
        var flag = List.<Event>of(new Event.Flagged(Name.of("A"), Flag.MULE, false));
        var country = List.<Event>of(new Event.HighRisk("IR", false));
        apply(
                new Proposal.Batch(new BatchId(1, 1), null, List.of(new Event.ImportBegan("file", 0, null))),
                new Proposal.Batch(new BatchId(1, 2), new Chunk("file", 0), flag));
        assertThat(ledger.isAloneIn("file", Events.packed(flag))).isTrue();
        assertThat(ledger.isAloneIn("file", Events.packed(country))).isFalse();

        apply(new Proposal.Batch(new BatchId(1, 3), null, List.of(new Event.Flagged(Name.of("A"), Flag.MULE, true))));
        assertThat(ledger.isAloneIn("file", Events.packed(flag))).isFalse();
    }

    @Test
    void stampsRiseWhenTheLeadersClockGoesBack() {
        apply(batch(1, "T1", "T2"));
        wallMicros = 5;
        apply(batch(2, "T3"));

        assertThat(saved().map(Transfer::timeMicros)).containsExactly(1_000L, 1_001L, 1_002L);
    }

    @Test
    void aNoticeAfterAGapCountsForNothing() {
        apply(batch(1, "T1", "T1", "T2"), new Proposal.Notice(2, 3, new long[0]));
        assertThat(ledger.announcedThrough()).isZero();

        apply(new Proposal.Notice(0, 3, new long[] {2}));
        assertThat(ledger.owed().through(3).map(Subject::position)).containsExactly(1L, 3L);
    }

    @Test
    void theFirstVerdictWins() {
        apply(
                batch(1, "T1"),
                new Proposal.Notice(0, 1, new long[0]),
                verdict(RING),
                verdict(RING),
                verdict(),
                expiry());

        assertThat(rows().map(Row::reasons)).containsExactly(List.of(Reason.RING));
        assertThat(ledger.owed().alerts()).isOne();
    }

    @Test
    void aVerdictAfterTheExpiryRaisesItsAlertAndLeavesTheRow() {
        apply(batch(1, "T1"), new Proposal.Notice(0, 1, new long[0]), expiry());
        restart();
        apply(verdict(RING));

        assertThat(rows().map(Row::reasons)).containsExactly(List.of(Reason.TIMEOUT));
        assertThat(ledger.owed().alerts()).isOne();
        assertThat(ledger.owed().size()).isZero();
    }

    @Test
    void eachReasonAlertsWithTheFirstVerdictThatHasItAndOnlyAWholeOneEndsTheCheck() {
        apply(batch(1, "T1"), new Proposal.Notice(0, 1, new long[0]), partial(MULE), partial(MULE));
        restart();
        apply(partial(RING, MULE));
        restart();
        assertThat(ledger.checkedThrough()).isZero();

        apply(verdict(RING, MULE, FLOW), partial(FLOW));

        assertThat(changesOf(Alerted.class).map(Alerted::alert).map(Alert::evidence))
                .containsExactly(MULE, RING, FLOW);
        assertThat(rows().map(Row::reasons)).containsExactly(List.of(Reason.TIMEOUT));
        assertThat(ledger.checkedThrough()).isOne();
    }

    @Test
    void aRestoredClusterRepeatsNoAlertOfAnOwedCheckAndRaisesNoneAheadOfItsRow() {
        apply(batch(1, "T1", "T2"), new Proposal.Notice(0, 2, new long[0]), partial(MULE));
        ledger = new Ledger(ledger.state().restoredInto(Clusters.of(5), new Grant("hash", "admin", Grant.Role.ADMIN)));

        apply(
                outcome(Outcomes.Kind.UNVOUCHED, List.of(RING, MULE), 1),
                outcome(Outcomes.Kind.PARTIAL, List.of(MULE), 2));

        assertThat(changesOf(Alerted.class).map(Alerted::alert).map(Alert::id))
                .containsExactly("T1/mule", "T1/ring", "T2/mule");
        assertThat(rows().filter(Row::timedOut).map(Row::position)).containsExactly(1L, 2L);
    }

    @Test
    void aVerdictThatNobodyVouchesForCannotApprove() {
        apply(batch(1, "T1"), new Proposal.Notice(0, 1, new long[0]));
        apply(outcome(Outcomes.Kind.UNVOUCHED, List.of(), 1), verdict());

        assertThat(rows().map(Row::decision)).containsExactly(Decision.REVIEW);
    }

    @Test
    void aRowThatCameBeforeItsWeakAlertsStandsAndTheyStayOwed() {
        var onlyWeak = new Outcomes.Writer(_ -> 3)
                .addOnlyWeak(1, List.of(Reason.RING, Reason.HIGH_RISK_FLOW))
                .addOnlyWeak(2, List.of(Reason.RING))
                .take();
        apply(batch(1, "T1", "T2"), new Proposal.Notice(0, 2, new long[0]));
        apply(outcome(Outcomes.Kind.TIMED_OUT, List.of(), 2), onlyWeak, onlyWeak, partial(FLOW.asWeak()));
        var row = ledger.owed().rowOf(1).orElseThrow();
        restart();
        apply(new Proposal.Overdue(2), expiry());

        assertThat(ledger.owed().rowOf(1)).contains(row);
        assertThat(row.decision()).isEqualTo(Decision.APPROVE);
        assertThat(row.weakReasons()).containsExactly(Reason.RING, Reason.HIGH_RISK_FLOW);

        apply(outcome(Outcomes.Kind.UNVOUCHED, List.of(RING.asWeak(), FLOW.asWeak()), 1));

        assertThat(rows().map(Row::decision)).containsExactly(Decision.REVIEW, Decision.APPROVE);
        assertThat(changesOf(Alerted.class).map(Alerted::alert).map(Alert::id))
                .containsExactly("T1/high_risk_flow", "T1/ring");
        assertThat(ledger.owed().contains(1)).isFalse();
    }

    @Test
    void aVouchedVerdictCountsUnderALaterLeader() {
        apply(batch(1, "T1"), new Proposal.Notice(0, 1, new long[0]));
        restart();
        term++;
        apply(verdict());

        assertThat(rows().map(Row::decision)).containsExactly(Decision.APPROVE);
    }

    @Test
    void theBackstopTimesOutOnlyWhatIsUndecidedThroughItsPosition() {
        apply(batch(1, "T1", "T2"), batch(2, "T3"), new Proposal.Notice(0, 3, new long[0]), verdict());
        apply(new Proposal.Overdue(2), new Proposal.Overdue(2));

        assertThat(rows().map(Row::decision)).containsExactly(Decision.APPROVE, Decision.REVIEW);
        assertThat(ledger.owed().hasUndecidedThrough(2)).isFalse();
        assertThat(ledger.owed().hasUndecidedThrough(3)).isTrue();
    }

    @Test
    void aResendThatTimesOutBeforeItsNoticeGetsNoRow() {
        apply(batch(1, "T1", "T1"), expiry());
        assertThat(rows()).isEmpty();

        apply(new Proposal.Notice(0, 2, new long[] {2}));
        assertThat(rows().map(Row::position)).containsExactly(1L);
    }

    /** If this fails, a stored format has changed. Kinds and components may only be added as each type's comment says. */
    @Test
    void theBytesOfEveryProposalAndEventStayAsTheyAre() {
        var a = Name.of("A");
        var transfer = new Transfer(Name.of("T1"), a, Name.of("DE123456"), 300, 7, false, "KP");
        var events = List.<Event>of(
                new Event.Live(transfer),
                new Event.History(transfer),
                new Event.Account(a, a, null, "DE"),
                new Event.Identifier(a, a, true),
                new Event.Flagged(a, Flag.EXEMPT_IDENTIFIER, false),
                new Event.HighRisk("KP", true),
                new Event.RulesChanged(Rules.DEFAULT, List.of(Rules.Field.FLOW_MIN_LEGS)),
                new Event.TokenGranted(new Grant("hash", "name", Grant.Role.ADMIN)),
                new Event.TokenRevoked("hash"));
        var placement = new Placement(
                1, List.of(new Member(0, "host", 7400, true)), List.of(0), List.of(List.of(0)), List.of());
        var proposals = List.of(
                new Proposal.Batch(new BatchId(1, 2), new Chunk("file", 3), events),
                new Proposal.Batch(new BatchId(1, 3), new Chunk("file", 4), events.subList(1, 2)),
                new Proposal.Batch(new BatchId(1, 4), new Chunk("file", 5), events.subList(2, 4)),
                new Proposal.Notice(1, 3, new long[] {2}),
                new Proposal.Verdicts(4, List.of(new Verdict(1, List.of(RING)))),
                new Proposal.Expired(List.of(new BatchId(7, 1))),
                new Proposal.Place(placement),
                new Proposal.Trim(9));
        var packed = proposals.stream().map(Proposal.CODEC::encode).toList();
        var entry = Envelope.seal(1, 5, packed);

        assertThat(HexFormat.of().formatHex(Digests.sha256().digest(entry)))
                .isEqualTo("06ffa55be69857d06330108a049cb97d8d23f53eebb2157404127938eab88441");
        assertThat(Envelope.open(new ReplicatedLog.Entry(1, 1, entry)).proposals())
                .usingRecursiveComparison()
                .isEqualTo(proposals);
    }

    @Test
    void theBytesOfLiveTransfersAndOutcomesStayAsTheyAre() {
        var entry = new EntryBuilder();
        Stream.of(
                        batch(1, "T1"),
                        verdict(RING),
                        batch(2),
                        expiry(),
                        new Proposal.Overdue(9),
                        new Proposal.Uptime(3, true))
                .forEach(entry::add);

        assertThat(HexFormat.of().formatHex(entry.seal(3, 5)))
                .isEqualTo("0605041606140104060c00010300543101020041000101020202250823070000000000000001018e0300"
                        + "5431020041020042640001000700000000000000020002070903090301");
    }

    @Test
    void theLeaderJoinsBatchesWithoutChangingTheirOrder() {
        var rules = new Proposal.Batch(new BatchId(7, 3), null, List.of(new Event.HighRisk("KP", false)));
        var entry = new EntryBuilder();
        Stream.of(batch(1, "T1"), batch(1, "T1"), batch(2, "T2"), rules, batch(5, "T5"), batch(4, "T4"))
                .forEach(entry::add);

        var opened = Envelope.open(new ReplicatedLog.Entry(1, 1, entry.seal(ledger.format(), 5)));
        changes.addAll(ledger.apply(opened));

        assertThat(opened.proposals()).hasSize(3);
        assertThat(changesOf(Change.OutOfTurn.class)).containsExactly(new Change.OutOfTurn(new BatchId(7, 5)));
        assertThat(ledger.owed().through(4))
                .map(subject -> subject.position() + " " + subject.transfer().id()
                        + subject.policy().highRiskCountries())
                .containsExactly("1 T1[]", "2 T2[]", "4 T4[KP]");
    }

    @Test
    void aCheckThatOutlastsItsBlockKeepsItsTransferItsStampAndItsRow() {
        var ids = IntStream.rangeClosed(1, 20).mapToObj(i -> "T" + i).toArray(String[]::new);
        apply(batch(1, ids), new Proposal.Notice(0, 20, new long[0]), expiry());
        apply(outcome(
                Outcomes.Kind.VOUCHED, List.of(), LongStream.rangeClosed(2, 19).toArray()));
        var before = ledger.state().decisions().owed();

        for (long sequence = 2; sequence < 600; sequence++) {
            long position = ledger.lastPosition() + 1;
            apply(batch(sequence, "U" + sequence), new Proposal.Notice(0, position, new long[0]));
            apply(outcome(Outcomes.Kind.VOUCHED, List.of(), position));
        }

        assertThat(ledger.state().decisions().owed()).hasSize(2).isEqualTo(before);
        assertThat(ledger.checkedThrough()).isZero();
        apply(verdict(RING), new Proposal.Overdue(20));
        assertThat(changesOf(Alerted.class).map(Alerted::alert).map(Alert::id)).containsExactly("T1/ring");
        assertThat(rows().filter(Row::timedOut).map(Row::position)).containsExactly(1L, 2L, 20L);
        assertThat(ledger.checkedThrough()).isEqualTo(19);
    }

    @Test
    void keysThatAreWorkedOutInPlaceAreThoseOfTheNames() {
        var keys = new Keys(5, 8);
        apply(batch(1, "T1", "bank:8a562c67-ca16-48ba-b074-65581be6f011", "x".repeat(200)));
        var events = changesOf(Change.Accepted.class).findFirst().orElseThrow().events();
        var sieved = new ArrayList<Long>();

        SavedEvents.sift(events, keys, (id, payer, payee) -> sieved.addAll(List.of(id, payer, payee)), _ -> {});

        assertThat(sieved)
                .isEqualTo(saved().flatMap(sent -> Stream.of(sent.id(), sent.payer(), sent.payee()))
                        .map(keys::key)
                        .toList());
    }

    @Test
    void theBytesOfAnAnalystsActionStayAsTheyAre() {
        var action = new Action(Action.Target.ACCOUNT, Name.of("A"), Action.Verb.UNEXEMPT, "ana", 1, "why", 2, 3);

        assertThat(HexFormat.of().formatHex(Codec.of(Event.class).encode(new Event.Acted(action))))
                .isEqualTo("09020200410b616ee1017768f90203");
    }

    @Test
    void theBytesOfARetentionAndACutoffStayAsTheyAre() {
        var events = Stream.<Event>of(
                new Event.RetentionChanged(new Retention(1, 2)), new Event.Forgot(new Cutoff(7, 6, 5, 4, 3, 2, 1)));

        assertThat(events.map(Codec.of(Event.class)::encode).map(HexFormat.of()::formatHex))
                .containsExactly("0a0102", "0b07060504030201");
    }

    private void apply(Proposal... proposals) {
        changes.addAll(ledger.apply(new Envelope.Opened(ledger.index() + 1, term, wallMicros, List.of(proposals), 0)));
    }

    private void restart() {
        var codec = Codec.of(LedgerState.class);
        ledger = new Ledger(codec.decode(codec.encode(ledger.state())));
    }

    private static Proposal batch(long sequence, String... ids) {
        var transfers =
                Arrays.stream(ids).map(id -> new Transfer(Name.of(id), Name.of("A"), Name.of("B"), 100, 0, true, null));
        return new Proposal.Transfers(new BatchId(7, sequence), transfers.toList());
    }

    private static Proposal verdict(Evidence... findings) {
        return outcome(Outcomes.Kind.VOUCHED, List.of(findings), 1);
    }

    private static Proposal partial(Evidence... findings) {
        return outcome(Outcomes.Kind.PARTIAL, List.of(findings), 1);
    }

    private static Proposal expiry() {
        return outcome(Outcomes.Kind.TIMED_OUT, List.of(), 1, 2);
    }

    private static Proposal outcome(Outcomes.Kind kind, List<Evidence> findings, long... positions) {
        var outcomes = new Outcomes.Writer(_ -> 3);
        Arrays.stream(positions).forEach(position -> outcomes.add(kind, new Verdict(position, findings)));
        return outcomes.take();
    }

    private Stream<Transfer> saved() {
        return changesOf(Change.Accepted.class)
                .flatMap(batch -> batch.events().stream())
                .map(saved -> ((Event.Live) saved.event()).transfer());
    }

    private Stream<Row> rows() {
        return changesOf(Rows.class).flatMap(rows -> rows.unpack().stream());
    }

    private <T> Stream<T> changesOf(Class<T> kind) {
        return changes.stream().filter(kind::isInstance).map(kind::cast);
    }
}
