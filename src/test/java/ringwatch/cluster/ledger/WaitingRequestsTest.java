package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;

class WaitingRequestsTest {
    private static final int NAMES = 20;

    private Ledger ledger;
    private int format;

    @Test
    void anOutcomeCostsNoMoreWhileManyRequestsWait() {
        begin(Formats.NEWEST);
        long alone = leastCpuOfSettling();
        for (int name = 0; name < NAMES; name++) {
            int first = 1 + name * Approvals.MAX_WAITING;
            save(
                    name,
                    IntStream.range(first, first + Approvals.MAX_WAITING)
                            .mapToObj(WaitingRequestsTest::release)
                            .toList());
        }
        assertThat(waiting()).hasSize(NAMES * Approvals.MAX_WAITING);

        // A pass over them for each outcome takes some hundred times as long.
        assertThat(leastCpuOfSettling()).isLessThan(20 * alone);
    }

    @Test
    void anOutcomeEndsOnlyTheReleasesOfItsTransferAndAQueryKeepsWhatItSaw() {
        begin(Formats.NEWEST);
        save(0, List.of(release(1), release(2)));
        save(1, List.of(release(1)));
        var subject = new Precondition.Thing.Actions(Action.Target.TRANSFER, Name.of("T1"));
        var before = ledger.approvals().bySubject();

        save(2, List.of(settlement(1)));

        assertThat(waiting())
                .hasSize(1)
                .isEqualTo(ledger.approvals().waitingOn(2).toList());
        assertThat(before.apply(subject))
                .map(Approvals.Entry::status)
                .containsExactly(Approvals.Status.WAITING, Approvals.Status.WAITING);
        assertThat(ledger.approvals().bySubject().apply(subject))
                .map(Approvals.Entry::status)
                .containsExactly(Approvals.Status.OVERTAKEN, Approvals.Status.OVERTAKEN);
    }

    @Test
    void largeChangesThatHaveEndedDoNotPileUpOrPushSmallOnesOut() {
        begin(Formats.NEWEST - 1);
        save(0, List.of(release(1)));
        var small = waiting().getFirst();
        decline(small);
        for (int day = 0; day < 100; day++) {
            save(0, List.of(largeChange(day)));
            decline(waiting().getFirst());
        }
        assertThat(ledger.approvals().state()).hasSize(101);

        format++;
        save(0, List.of());

        assertThat(Codec.of(LedgerState.class).encode(ledger.state())).hasSizeLessThan(5 << 20);
        assertThat(ledger.approvals().find(small.id())).isPresent();
    }

    @Test
    void whatWaitsIsBoundedInBytesAndAnAnswerMakesRoom() {
        begin(Formats.NEWEST);
        IntStream.range(0, 30).forEach(day -> save(0, List.of(largeChange(day))));

        assertThat(objectionTo(0, largeChange(99))).get().asString().contains("8 MiB of one name's");
        assertThat(objectionTo(1, largeChange(99))).isEmpty();

        IntStream.range(0, 100).forEach(day -> save(day % NAMES, List.of(largeChange(day))));

        assertThat(Codec.of(LedgerState.class).encode(ledger.state())).hasSizeLessThan(33 << 20);
        assertThat(objectionTo(NAMES - 1, largeChange(999))).get().asString().contains("32 MiB");
        decline(waiting().getFirst());
        assertThat(objectionTo(NAMES - 1, largeChange(999))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"7, 9, 20000", "7, 1001, 1", "6, 1001, 1"})
    void anApprovalThatEndsMoreRequestsThanAreKeptStillCounts(int first, int count, int whyChars) {
        begin(first);
        for (int number = 0; number < count; number++) {
            var why = number + "?".repeat(whyChars);
            var release = new Action(Action.Target.TRANSFER, Name.of("T1"), Action.Verb.RELEASE, "ana", 1, why, 0, 0);
            save(number % 2, List.of(new Event.Acted(release.forTransferAt(1))));
        }
        assertThat(waiting()).hasSize(count);
        var oldest = waiting().getFirst();

        save(NAMES, oldest.answeredBy(of(NAMES), true, 1, format));

        assertThat(waiting()).isEmpty();
        assertThat(ledger.approvals().find(oldest.id()).map(Approvals.Entry::status))
                .contains(Approvals.Status.APPROVED);
    }

    private long leastCpuOfSettling() {
        var outcomes = IntStream.range(0, 2000)
                .mapToObj(number -> settlement(1_000_000 + number))
                .toList();
        var threads = ManagementFactory.getThreadMXBean();
        long least = Long.MAX_VALUE;
        for (int round = 0; round < 5; round++) {
            long before = threads.getCurrentThreadCpuTime();
            save(0, outcomes);
            least = Math.min(least, threads.getCurrentThreadCpuTime() - before);
        }
        return least;
    }

    @Test
    void aNoToAFlagIsOnRecordOrStaysInTheLedger() {
        begin(6);
        var exemption = new Event.Flagged(Name.of("SHOP"), Flag.EXEMPT_ACCOUNT, false);
        save(0, List.of(exemption));
        var old = waiting().getFirst();
        decline(old);

        format++;
        for (int i = 0; i <= 1000; i++) {
            save(0, List.of(exemption));
            decline(waiting().getFirst());
        }

        assertThat(old.answeredBy("ben", false, 1, format).getFirst())
                .isInstanceOfSatisfying(
                        Event.Acted.class, no -> assertThat(no.action().verb()).isEqualTo(Action.Verb.DECLINE));
        assertThat(new Ledger(ledger.state()).approvals().state())
                .hasSize(1001)
                .isEqualTo(ledger.approvals().state())
                .anyMatch(entry -> entry.request().equals(old));
    }

    private void begin(int first) {
        format = first;
        ledger = new Ledger(LedgerState.first(Clusters.of(5, format)));
        var field = Rules.Field.SECOND_APPROVAL_FROM;
        apply(new Proposal.Batch(
                new BatchId(7, 1),
                null,
                IntStream.rangeClosed(0, NAMES)
                        .<Event>mapToObj(
                                name -> new Event.TokenGranted(new Grant(of(name), of(name), Grant.Role.ADMIN)))
                        .toList()));
        save(0, List.of(new Event.RulesChanged(Rules.DEFAULT.with(field, 1), List.of(field))));
    }

    private List<ApprovalRequest> waiting() {
        return ledger.approvals().waitingAbove(0).toList();
    }

    private void decline(ApprovalRequest request) {
        save(NAMES, request.answeredBy(of(NAMES), false, 1, format));
    }

    private Optional<String> objectionTo(int name, Event event) {
        return ledger.amendments().objectionTo(new Events.Plain(List.of(event)), null, of(name), now());
    }

    private void save(int name, List<Event> events) {
        var batch = new Proposal.Batch(new BatchId(7, ledger.index() + 1), null, events);
        apply(new Proposal.Amended(batch, new Permit(1, Long.MAX_VALUE, of(name), "folder"), now()));
    }

    private void apply(Proposal proposal) {
        var notice = new Proposal.Notice(0, ledger.lastPosition(), new long[0]);
        ledger.apply(new Envelope.Opened(format, ledger.index() + 1, 1, 1, List.of(notice, proposal), 0));
    }

    private Precondition now() {
        return Precondition.at(ledger.lastPosition());
    }

    private static String of(int name) {
        return "name" + name;
    }

    private static Event release(int position) {
        var id = Name.of("T" + position);
        return new Event.Acted(new Action(Action.Target.TRANSFER, id, Action.Verb.RELEASE, "ana", 1, "why", 0, 0)
                .forTransferAt(position));
    }

    private static Event settlement(int position) {
        return new Event.OutcomeTold(new PaymentOutcome(
                Name.of("T" + position), position, PaymentOutcome.Kind.SETTLED, "", 0, "", false, "north", 1, 0, 0, 0));
    }

    private static Event largeChange(int day) {
        var patterns = new TextRule("account_patterns", day + "#".repeat(400_000));
        return new Event.RulesChanged(Rules.DEFAULT.with(List.of(patterns)), List.of());
    }
}
