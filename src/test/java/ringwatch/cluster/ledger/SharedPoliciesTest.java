package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.TextRule;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

class SharedPoliciesTest {
    private static final Codec<LedgerState> STATE = Codec.of(LedgerState.class);

    private Ledger ledger;
    private int format;

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void aStallsDebtsStoreEachVersionOfLargeRulesOnceAndGetTheirOwnBack(int first) {
        begin(first);
        owe(400);
        save(new Event.HighRisk("IR", false));
        owe(400);
        setPatterns("@");
        owe(400);

        var bytes = stored();

        assertThat(bytes).hasSizeLessThan(1 << 20);
        var read = STATE.decode(bytes);
        assertThat(subjectsOf(new Ledger(read))).isEqualTo(subjectsOf(ledger));
        var restored = read.restoredInto(Clusters.of(5), new Grant("", "admin", Grant.Role.ADMIN));
        assertThat(subjectsOf(new Ledger(restored.withEvents(event -> event)))).isEqualTo(subjectsOf(ledger));
    }

    @Test
    void untilTheUpgradeIsFinishedTheLastReleaseCanReadAnOrdinaryCheckpoint() {
        begin(6);
        owe(100);

        assertThat(FormatHistory.toStore(ledger.state())).isEqualTo(6);
        assertThat(subjectsOf(new Ledger(STATE.decode(stored())))).isEqualTo(subjectsOf(ledger));
    }

    @Test
    void theCopiesInAnEarlierCheckpointAreReadAsOne() {
        begin(6);
        owe(10);
        save(new Event.HighRisk("IR", false));
        owe(10);

        var debts = STATE.decode(stored()).decisions().owed();

        var objects = Collections.newSetFromMap(new IdentityHashMap<Rules, Boolean>());
        debts.forEach(debt -> objects.add(debt.subject().policy().rules()));
        assertThat(debts).hasSize(20);
        assertThat(objects.size()).as("one for each policy at most").isLessThanOrEqualTo(2);
    }

    private void begin(int first) {
        format = first;
        ledger = new Ledger(LedgerState.first(Clusters.of(5, format)));
        setPatterns("#");
    }

    private void setPatterns(String letter) {
        var patterns = new TextRule("account_patterns", letter.repeat(100_000));
        save(new Event.RulesChanged(Rules.DEFAULT.with(List.of(patterns)), List.of()));
    }

    private void save(Event event) {
        apply(new Proposal.Batch(new BatchId(7, ledger.index() + 1), null, List.of(event)));
    }

    private void owe(int count) {
        var transfers = IntStream.range(0, count)
                .mapToObj(i -> new Transfer(
                        Name.of("T" + (ledger.lastPosition() + i)), Name.of("A"), Name.of("B"), 100, 1, false, null));
        apply(new Proposal.Transfers(new BatchId(7, ledger.index() + 1), transfers.toList()));
    }

    private void apply(Proposal proposal) {
        ledger.apply(new Envelope.Opened(format, ledger.index() + 1, 1, 1, List.of(proposal), 0));
    }

    private byte[] stored() {
        var state = ledger.state();
        return STATE.upTo(FormatHistory.toStore(state)).encode(state);
    }

    /** The rules are too long to print. */
    private static List<Integer> subjectsOf(Ledger ledger) {
        return ledger.owed().through(Long.MAX_VALUE).map(Subject::hashCode).toList();
    }
}
