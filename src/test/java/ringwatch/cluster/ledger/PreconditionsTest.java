package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.base.wire.Codec;

class PreconditionsTest {
    private static final Name A = Name.of("A");
    private static final Name B = Name.of("B");

    private Ledger ledger = new Ledger(LedgerState.first(Clusters.of(5)));

    record Sort(Event change, Event opposite, Event unrelated) {}

    static Stream<Sort> sorts() {
        return Stream.of(
                new Sort(account(A, "DE"), account(A, "IR"), account(B, "IR")),
                new Sort(
                        new Event.Identifier(A, B, false),
                        new Event.Identifier(A, B, true),
                        new Event.Identifier(A, A, true)),
                new Sort(
                        new Event.Flagged(A, Flag.MULE, false),
                        new Event.Flagged(A, Flag.MULE, true),
                        new Event.Flagged(A, Flag.EXEMPT_ACCOUNT, true)),
                new Sort(
                        new Event.HighRisk("IR", false),
                        new Event.HighRisk("IR", true),
                        new Event.HighRisk("KP", true)),
                new Sort(
                        rule(Rules.Field.RING_WINDOW, 1),
                        rule(Rules.Field.RING_WINDOW, 2),
                        rule(Rules.Field.FLOW_WINDOW, 2)),
                new Sort(
                        new Event.RetentionChanged(Retention.KEEP_ALL),
                        new Event.RetentionChanged(new Retention(1, 1)),
                        account(A, "DE")),
                new Sort(onCase(Action.Verb.CONFIRM), onCase(Action.Verb.REOPEN), onCase(Action.Verb.NOTE)));
    }

    @ParameterizedTest
    @MethodSource("sorts")
    void onlyAnotherValueOfTheSameThingContradictsAlsoAfterACheckpoint(Sort sort) {
        save(false, List.of(sort.change));
        reload();

        assertThat(allows(sort.opposite, 0)).isFalse();
        assertThat(allows(sort.opposite, 1)).isTrue();
        assertThat(allows(sort.change, 0)).isTrue();
        assertThat(allows(sort.unrelated, 0)).isTrue();
    }

    @Test
    void aRemovalThatReadItsThingIsOutdatedByAnotherRemoval() {
        var removal = new Event.Identifier(A, B, true);
        var addition = new Event.Identifier(A, A, false);
        var precondition = Precondition.at(0, new Thing.Removed());
        save(false, List.of(removal, addition));

        assertThat(allows(removal, 0)).isTrue();
        assertThat(ledger.holds(precondition, new Events.Plain(List.of(removal)), null))
                .isFalse();
        assertThat(ledger.holds(precondition, new Events.Plain(List.of(addition)), null))
                .isTrue();
    }

    @Test
    void anImportedRowCountsAgainstAChangeAndAgainstTheChunksOfOtherFiles() {
        save(true, List.of(account(A, "DE")));
        reload();

        assertThat(allows(account(A, "IR"), 0)).isFalse();
        assertThat(allowsChunkOf("file")).isTrue();
        assertThat(allowsChunkOf("another")).isFalse();
    }

    record Reading(Thing thing, Event change, Event unrelated) {}

    static Stream<Reading> readings() {
        var forgot = new Event.Forgot(new Cutoff(2, 1, 1, 0, 0, 0, 0));
        var textChange =
                new Event.RulesChanged(Rules.DEFAULT.with(List.of(new TextRule("banks_resolve", "[]"))), List.of());
        return Stream.of(
                new Reading(
                        new Thing.Flags(A),
                        new Event.Flagged(A, Flag.EXEMPT_ACCOUNT, true),
                        new Event.Flagged(B, Flag.MULE, false)),
                new Reading(new Thing.CaseState(A), onCase(Action.Verb.TAKE), onCase(Action.Verb.NOTE)),
                new Reading(new Thing.CaseWork(A), onCase(Action.Verb.TAKE), onCase(Action.Verb.NOTE)),
                new Reading(new Thing.Actions(Action.Target.CASE, A), onCase(Action.Verb.NOTE), release()),
                new Reading(new Thing.AnyCase(), onCase(Action.Verb.TAKE), onCase(Action.Verb.NOTE)),
                new Reading(new Thing.AnyConfirmation(), onCase(Action.Verb.CONFIRM), onCase(Action.Verb.TAKE)),
                new Reading(new Thing.AllRules(), rule(Rules.Field.BUSY_LIMIT, 7), release()),
                new Reading(new Thing.AllRules(), textChange, release()),
                new Reading(new Thing.TransferRecord(1), forgot, release()));
    }

    @ParameterizedTest
    @MethodSource("readings")
    void aReadIsOutdatedByAnyChangeOfItsThingAlsoAfterACheckpoint(Reading reading) {
        save(false, List.of(reading.unrelated));
        assertThat(isUnchanged(reading.thing)).isTrue();

        save(false, List.of(reading.change));
        reload();
        assertThat(isUnchanged(reading.thing)).isFalse();
    }

    @Test
    void aReleaseIsWorkOnTheCasesThatItReadAndLeavesTheirState() {
        save(false, List.of(release()), new Thing.CaseState(A));

        assertThat(isUnchanged(new Thing.CaseWork(A))).isFalse();
        assertThat(isUnchanged(new Thing.CaseState(A))).isTrue();
        assertThat(isUnchanged(new Thing.CaseWork(B))).isTrue();
    }

    @Test
    void aBackupKnowsWhereEachSettingLastHadAnotherValue() {
        Stream.of(1, 2, 2).forEach(micros -> save(false, List.of(rule(Rules.Field.RING_WINDOW, micros))));
        ledger = new Ledger(ledger.state().withoutRecentWrites());
        reload();

        assertThat(ledger.settings().conflictOf(rule(Rules.Field.RING_WINDOW, 1), 2))
                .contains(new Conflict("ring_window", 3));
        assertThat(ledger.settings().conflictOf(rule(Rules.Field.RING_WINDOW, 2), 0))
                .contains(new Conflict("ring_window", 1));
        assertThat(ledger.settings().conflictOf(rule(Rules.Field.RING_WINDOW, 2), 1))
                .isEmpty();
        assertThat(ledger.settings().conflictOf(rule(Rules.Field.FLOW_WINDOW, 1), 0))
                .isEmpty();
    }

    @Test
    void settingsWithNoRecordedHistoryCountAsSetAsLateAsTheyCanHaveBeen() {
        var history = SettingHistory.assumed(new Rules(40, 1, Rules.NO_WINDOW, 2, false), Retention.KEEP_ALL, 90);
        var shorter = new Event.RetentionChanged(new Retention(1, 1));

        assertThat(history.conflictOf(rule(Rules.Field.FLOW_WINDOW, 1), 39)).isPresent();
        assertThat(history.conflictOf(rule(Rules.Field.FLOW_WINDOW, 1), 40)).isEmpty();
        assertThat(history.conflictOf(rule(Rules.Field.RING_WINDOW, 1), 0)).isEmpty();
        assertThat(history.conflictOf(rule(Rules.Field.POLICY, 1), 0)).isEmpty();
        assertThat(history.conflictOf(shorter, 89)).isPresent();
        assertThat(history.conflictOf(shorter, 90)).isEmpty();
    }

    @Test
    void aFloodOfRowsHidesOnlyRows() {
        save(
                true,
                IntStream.rangeClosed(0, RecentWrites.KEPT_WRITES)
                        .mapToObj(i -> account(Name.of("F" + i), "DE"))
                        .toList());
        reload();

        assertThat(allows(account(A, "IR"), 0)).isFalse();
        assertThat(allowsChunkOf("another")).isFalse();
        assertThat(allowsChunkOf("file")).isTrue();
        assertThat(allows(new Event.Flagged(A, Flag.MULE, true), 0)).isTrue();
        assertThat(isUnchanged(new Thing.Flags(A))).isTrue();
    }

    @Test
    void aFloodOfImportedAccountsHoldsUpNoChunkOfIdentifiers() {
        var link = Events.packed(List.of(new Event.Identifier(A, Name.of("phone:1"), false)));
        save(
                true,
                IntStream.rangeClosed(0, RecentWrites.KEPT_WRITES)
                        .mapToObj(i -> account(Name.of("F" + i), "DE"))
                        .toList());
        reload();

        assertThat(ledger.holds(Precondition.at(0), link, new Chunk("links", 0)))
                .isTrue();
        save(false, List.of(new Event.Identifier(A, Name.of("phone:1"), true)));
        assertThat(ledger.holds(Precondition.at(0), link, new Chunk("links", 0)))
                .isFalse();
    }

    @Test
    void aFlagThatProtectsIsARemarkOnItsAccount() {
        save(true, List.of(new Event.Flagged(A, Flag.EXEMPT_ACCOUNT, false)));
        assertThat(isUnchanged(Thing.Remarks.on(A))).isTrue();

        save(false, List.of(new Event.Flagged(A, Flag.MULE, false)));

        assertThat(isUnchanged(Thing.Remarks.on(A))).isFalse();
        assertThat(isUnchanged(Thing.Remarks.on(B))).isTrue();
    }

    private void reload() {
        var codec = Codec.of(LedgerState.class);
        ledger = new Ledger(codec.decode(codec.encode(ledger.state())));
    }

    private boolean allows(Event event, long readAt) {
        return ledger.holds(Precondition.at(readAt), new Events.Plain(List.of(event)), null);
    }

    private boolean allowsChunkOf(String file) {
        return ledger.holds(Precondition.at(0), Events.packed(List.of(account(A, "IR"))), new Chunk(file, 1));
    }

    private boolean isUnchanged(Thing thing) {
        return ledger.holds(Precondition.at(0, thing), new Events.Plain(List.of()), null);
    }

    private void save(boolean isChunk, List<Event> events, Thing... reads) {
        long index = ledger.index() + 1;
        var batch = new Proposal.Batch(new BatchId(7, index), isChunk ? new Chunk("file", 0) : null, events);
        var amended = new Proposal.Amended(
                batch, new Permit(1, Long.MAX_VALUE, null), Precondition.at(ledger.lastPosition(), reads));
        ledger.apply(new Envelope.Opened(index, 1, 1, List.of(amended), 0));
    }

    private static Event release() {
        return new Event.Acted(new Action(Action.Target.TRANSFER, A, Action.Verb.RELEASE, "ana", 1, "why", 0, 0));
    }

    private static Event account(Name account, String country) {
        return new Event.Account(account, null, null, country);
    }

    private static Event rule(Rules.Field field, long value) {
        return new Event.RulesChanged(Rules.DEFAULT.with(field, value), List.of(field));
    }

    private static Event onCase(Action.Verb verb) {
        return new Event.Acted(new Action(Action.Target.CASE, A, verb, "ana", 1, "why", 0, 0));
    }
}
