package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.RecentChanges.Finding;

class RecentChangesTest {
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

        assertThat(against(sort.opposite, 0)).isEqualTo(Finding.CONTRADICTED);
        assertThat(against(sort.opposite, 1)).isEqualTo(Finding.CLEAR);
        assertThat(against(sort.change, 0)).isEqualTo(Finding.CLEAR);
        assertThat(against(sort.unrelated, 0)).isEqualTo(Finding.CLEAR);
    }

    @Test
    void anImportedRowCountsAgainstAChangeAndAgainstTheChunksOfOtherFiles() {
        save(true, List.of(account(A, "DE")));
        reload();

        assertThat(against(account(A, "IR"), 0)).isEqualTo(Finding.CONTRADICTED);
        assertThat(againstChunkOf("file")).isEqualTo(Finding.CLEAR);
        assertThat(againstChunkOf("another")).isEqualTo(Finding.CONTRADICTED);
    }

    @Test
    void anEarlierPartOfTheSameRequestDoesNotCount() {
        save(false, List.of(account(A, "DE")));

        assertThat(ledger.recent().against(new Events.Plain(List.of(account(A, "IR"))), null, 0, Set.of(1L)))
                .isEqualTo(Finding.CLEAR);
    }

    @Test
    void aFloodOfRowsHidesOnlyRows() {
        save(
                true,
                IntStream.rangeClosed(0, RecentChanges.KEPT_TRACES)
                        .mapToObj(i -> account(Name.of("F" + i), "DE"))
                        .toList());
        reload();

        assertThat(against(account(A, "IR"), 0)).isEqualTo(Finding.TOO_LONG_AGO);
        assertThat(againstChunkOf("another")).isEqualTo(Finding.TOO_LONG_AGO);
        assertThat(againstChunkOf("file")).isEqualTo(Finding.CLEAR);
        assertThat(against(new Event.Flagged(A, Flag.MULE, true), 0)).isEqualTo(Finding.CLEAR);
        assertThat(ledger.holds(new Premise.Untouched(A, 0))).isTrue();
    }

    private void reload() {
        var codec = Codec.of(LedgerState.class);
        ledger = new Ledger(codec.decode(codec.encode(ledger.state())));
    }

    private Finding against(Event event, long since) {
        return ledger.recent().against(new Events.Plain(List.of(event)), null, since, Set.of());
    }

    private Finding againstChunkOf(String file) {
        return ledger.recent().against(Events.packed(List.of(account(A, "IR"))), new Chunk(file, 1), 0, Set.of());
    }

    private void save(boolean isChunk, List<Event> events) {
        var batch = new Proposal.Batch(new BatchId(7, 1), isChunk ? new Chunk("file", 0) : null, events);
        ledger.apply(new Envelope.Opened(1, 1, 1, List.of(batch), 0));
    }

    private static Event account(Name account, String country) {
        return new Event.Account(account, null, null, country);
    }

    private static Event rule(Rules.Field field, long micros) {
        return new Event.RulesChanged(new Rules(0, micros, micros, 2, false), List.of(field));
    }

    private static Event onCase(Action.Verb verb) {
        return new Event.Acted(new Action(Action.Target.CASE, A, verb, "ana", 1, "why", 0, 0));
    }
}
