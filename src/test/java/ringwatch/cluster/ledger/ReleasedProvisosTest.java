package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.legacy.Conditions;
import ringwatch.cluster.legacy.Premise;
import ringwatch.cluster.legacy.Proviso;

/** A log of format 3 saves what it saved under its own release. */
class ReleasedProvisosTest {
    private static final Event RELEASE = acted(Target.TRANSFER, "T", Verb.RELEASE);

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));
    private long batches;

    @Test
    void aReleaseIsNotSavedIfItsCaseOrItsPayeeChangedAfterItWasRead() {
        for (var change : List.of(acted(Target.CASE, "case", Verb.CONFIRM), flag("PAYEE"))) {
            long readAt = ledger.lastPosition();
            save(change);

            assertThat(save(condition(readAt), RELEASE)).doesNotContain(RELEASE);
            assertThat(save(condition(readAt + 1), RELEASE)).contains(RELEASE);
        }
    }

    @Test
    void notesAndChangesToOtherThingsAreNoObstacle() {
        save(acted(Target.CASE, "case", Verb.NOTE), acted(Target.CASE, "other", Verb.CONFIRM), flag("OTHER"));

        assertThat(save(condition(0), RELEASE)).contains(RELEASE);
    }

    @Test
    void aConditionCoversOnlyItsOwnEvents() {
        var other = acted(Target.TRANSFER, "U", Verb.RELEASE);

        assertThat(save(flag("PAYEE"), condition(0), RELEASE, other))
                .containsExactly(flag("PAYEE"), condition(0), condition(0), other);
    }

    @Test
    void aConditionFailsOnceTheChangesThatItAsksAboutAreForgotten() {
        save(flag("PAYEE"));
        save(IntStream.range(0, Conditions.KEPT).mapToObj(i -> flag("A" + i)).toArray(Event[]::new));

        assertThat(save(condition(0), RELEASE)).doesNotContain(RELEASE);
    }

    @Test
    void aLedgerFromACheckpointRulesAlike() {
        save(flag("PAYEE"), flag("OTHER"));
        apply(new Proposal.Notice(0, 1, new long[0]));
        var codec = Codec.of(LedgerState.class);
        var state = codec.decode(codec.encode(ledger.state()));
        ledger = new Ledger(state);

        assertThat(state.unannounced()).containsExactly(new Saved(2, flag("OTHER")));
        assertThat(codec.encode(ledger.state())).isEqualTo(codec.encode(state));
        assertThat(save(condition(0), RELEASE)).doesNotContain(RELEASE);
        assertThat(save(condition(1), RELEASE)).contains(RELEASE);
    }

    @Test
    void anImportOfFlagsHidesNoActionAndPassesForNoneAlsoAfterACheckpoint() {
        save(acted(Target.ACCOUNT, "A", Verb.FLAG_MULE), acted(Target.CASE, "case", Verb.CONFIRM));
        save(IntStream.range(0, 1000).mapToObj(i -> flag("F" + i)).toArray(Event[]::new));
        apply(new Proposal.Notice(0, 900, new long[0]));

        for (var each : List.of(ledger, new Ledger(ledger.state()))) {
            assertThat(holds(each, new Premise.Untouched(Name.of("A"), 0))).isFalse();
            assertThat(holds(each, new Premise.Untouched(Name.of("A"), 1))).isTrue();
            assertThat(holds(each, new Premise.Untouched(Name.of("case"), 1))).isFalse();
            assertThat(holds(each, new Premise.Untouched(Name.of("B"), 0))).isTrue();
        }
    }

    @Test
    void aPremiseFailsOnceTheActionsThatItAsksAboutAreForgotten() {
        save(acted(Target.CASE, "case", Verb.CONFIRM));
        save(IntStream.range(0, RecentWrites.KEPT_WRITES / 2)
                .mapToObj(i -> acted(Target.CASE, "other" + i, Verb.TAKE))
                .toArray(Event[]::new));

        assertThat(holds(ledger, new Premise.Untouched(Name.of("case"), 0))).isFalse();
    }

    @Test
    void aPremiseFailsIfItsAccountIsFlaggedAsReferenceDataAlsoAfterACheckpoint() {
        save(flag("A"), flag("B"));
        apply(new Proposal.Notice(0, 2, new long[0]));

        for (var each : List.of(ledger, new Ledger(ledger.state()))) {
            assertThat(holds(each, new Premise.Untouched(Name.of("A"), 0))).isFalse();
            assertThat(holds(each, new Premise.Untouched(Name.of("A"), 1))).isTrue();
        }
    }

    @Test
    void aPremiseFailsIfItsAccountIsAmongManyThatAreFlagged() {
        save(IntStream.range(0, 1000).mapToObj(i -> flag("F" + i)).toArray(Event[]::new));

        assertThat(holds(ledger, new Premise.Untouched(Name.of("F0"), 0))).isFalse();
    }

    @Test
    void aClosingsPremiseFailsIfATransferOfItsCaseIsResolvedAfterItWasRead() {
        save(condition(0), RELEASE);

        assertThat(holds(ledger, new Premise.Untouched(Name.of("case"), 0))).isFalse();
    }

    @Test
    void aBulkActionIsNotSavedIfAnotherTransferOfItsCaseIsResolvedAfterItWasRead() {
        var rejection = new Action(Target.TRANSFER, Name.of("U"), Verb.REJECT, "ben", 1, "why", 0, 0);
        save(condition(0), new Event.Acted(rejection));
        var bulk = new Proposal.Batch(new BatchId(7, ++batches), null, List.of(condition(0), RELEASE));

        assertThat(apply(new Proposal.Provided(bulk, proviso(ledger, new Premise.Untouched(Name.of("case"), 0)))))
                .containsExactly(new Change.Lapsed(bulk.id()));
    }

    @Test
    void aConditionCanNameEveryCaseOrEveryConfirmation() {
        var anyCase = new Event.Condition(0, List.of(Name.of("any case")), 1);
        var anyConfirmation = new Event.Condition(0, List.of(Name.of("any confirmation")), 1);

        save(acted(Target.CASE, "other", Verb.TAKE));
        assertThat(save(anyCase, RELEASE)).doesNotContain(RELEASE);
        assertThat(save(anyConfirmation, RELEASE)).contains(RELEASE);
        save(acted(Target.CASE, "other", Verb.CONFIRM));
        assertThat(save(anyConfirmation, RELEASE)).doesNotContain(RELEASE);
    }

    @Test
    void aPremiseCanNameTheRetentionInForce() {
        var retention = new Retention(1_000_000, 1_000_000);
        save(new Event.RetentionChanged(retention));

        assertThat(holds(ledger, new Premise.RetentionIs(retention))).isTrue();
        assertThat(holds(ledger, new Premise.RetentionIs(Retention.KEEP_ALL))).isFalse();
    }

    private static boolean holds(Ledger ledger, Premise premise) {
        var batch = new Proposal.Batch(new BatchId(100 + ledger.index(), 1), null, List.of());
        var provided = new Proposal.Provided(batch, proviso(ledger, premise));
        return !ledger.apply(new Envelope.Opened(ledger.index() + 1, 1, 1, List.of(provided), 0))
                .contains(new Change.Lapsed(batch.id()));
    }

    private static Proviso proviso(Ledger ledger, Premise premise) {
        return new Proviso(1, Long.MAX_VALUE, ledger.lastPosition(), null, premise);
    }

    private List<Event> save(Event... events) {
        return apply(new Proposal.Batch(new BatchId(7, ++batches), null, List.of(events))).stream()
                .flatMap(change -> ((Change.Accepted) change).events().stream())
                .map(Saved::event)
                .toList();
    }

    private List<Change> apply(Proposal proposal) {
        return ledger.apply(new Envelope.Opened(ledger.index() + 1, 1, 1, List.of(proposal), 0));
    }

    private static Event condition(long readAt) {
        return new Event.Condition(readAt, List.of(Name.of("case"), Name.of("PAYEE")), 1);
    }

    private static Event flag(String account) {
        return new Event.Flagged(Name.of(account), Flag.MULE, false);
    }

    private static Event acted(Target target, String subject, Verb verb) {
        return new Event.Acted(new Action(target, Name.of(subject), verb, "ana", 1, "why", 0, 0));
    }
}
