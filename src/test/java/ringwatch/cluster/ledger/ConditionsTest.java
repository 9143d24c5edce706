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
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;

class ConditionsTest {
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
            assertThat(each.holds(new Premise.Untouched(Name.of("A"), 0))).isFalse();
            assertThat(each.holds(new Premise.Untouched(Name.of("A"), 1))).isTrue();
            assertThat(each.holds(new Premise.Untouched(Name.of("case"), 1))).isFalse();
            assertThat(each.holds(new Premise.Untouched(Name.of("B"), 0))).isTrue();
        }
    }

    @Test
    void aPremiseFailsOnceTheActionsThatItAsksAboutAreForgotten() {
        save(acted(Target.CASE, "case", Verb.CONFIRM));
        save(IntStream.range(0, RecentChanges.KEPT_TRACES / 2)
                .mapToObj(i -> acted(Target.CASE, "other" + i, Verb.TAKE))
                .toArray(Event[]::new));

        assertThat(ledger.holds(new Premise.Untouched(Name.of("case"), 0))).isFalse();
    }

    @Test
    void aPremiseFailsIfItsAccountIsFlaggedAsReferenceDataAlsoAfterACheckpoint() {
        save(flag("A"), flag("B"));
        apply(new Proposal.Notice(0, 2, new long[0]));

        for (var each : List.of(ledger, new Ledger(ledger.state()))) {
            assertThat(each.holds(new Premise.Untouched(Name.of("A"), 0))).isFalse();
            assertThat(each.holds(new Premise.Untouched(Name.of("A"), 1))).isTrue();
        }
    }

    @Test
    void aPremiseFailsIfItsAccountIsAmongManyThatAreFlagged() {
        save(IntStream.range(0, 1000).mapToObj(i -> flag("F" + i)).toArray(Event[]::new));

        assertThat(ledger.holds(new Premise.Untouched(Name.of("F0"), 0))).isFalse();
    }

    @Test
    void aClosingsPremiseFailsIfATransferOfItsCaseIsResolvedAfterItWasRead() {
        save(condition(0), RELEASE);

        assertThat(ledger.holds(new Premise.Untouched(Name.of("case"), 0))).isFalse();
    }

    @Test
    void aBulkActionIsNotSavedIfAnotherTransferOfItsCaseIsResolvedAfterItWasRead() {
        var rejection = new Action(Target.TRANSFER, Name.of("U"), Verb.REJECT, "ben", 1, "why", 0, 0);
        save(condition(0), new Event.Acted(rejection));
        var bulk = new Proposal.Batch(new BatchId(7, ++batches), null, List.of(condition(0), RELEASE));

        assertThat(apply(new Proposal.Provided(
                        bulk, ledger.proviso(1, null, new Premise.Untouched(Name.of("case"), 0)))))
                .containsExactly(new Change.Lapsed(bulk.id()));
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
