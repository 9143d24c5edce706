package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SignedChange;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.query.Read;

class ExpiryTest {
    private static final Name MULE = Name.of("MULE");

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);

    static Event expiry(Duration holdFor, Action.Verb verb) {
        var values = Graded.DEFAULTS
                .with(Rules.Field.HOLD_FOR, holdFor.toNanos() / 1000)
                .with(Rules.Field.ON_EXPIRY, verb == Action.Verb.RELEASE ? 1 : 2);
        return new Event.RulesChanged(values, List.of(Rules.Field.HOLD_FOR, Rules.Field.ON_EXPIRY));
    }

    @Test
    void aHoldIsRejectedOnceAndOnTimeWhateverTheLeadersClockSaysAndThoughItDies() {
        staff.save(null, new Event.Flagged(MULE, Flag.MULE, false), expiry(ofSeconds(5), Action.Verb.REJECT));
        var held = transfer("held", "A", "MULE", 100);
        var approved = transfer("approved", "B", "C", 100);
        cluster.save(List.of(held, approved));
        cluster.faults.jumpClock(cluster.leader(), TimeUnit.DAYS.toMicros(1));

        cluster.runFor(ofMillis(4800));
        assertThat(staff.resolutionsOf(held)).isEmpty();
        cluster.faults.kill(cluster.leader());
        cluster.runFor(ofSeconds(2));

        assertThat(staff.resolutionsOf(held))
                .extracting(Action::verb, Action::by)
                .containsExactly(tuple(Action.Verb.REJECT, "expiry"));
        assertThat(staff.resolutionsOf(approved)).isEmpty();
        cluster.healAndCheck();
    }

    @Test
    void holdsFromLongBeforeTheRuleExpireToo() {
        staff.save(null, new Event.Flagged(MULE, Flag.MULE, false));
        var old = IntStream.range(0, 90)
                .mapToObj(i -> transfer("old" + i, "A" + i, "MULE", 100))
                .toList();
        cluster.save(old);
        cluster.runFor(ofSeconds(40));

        staff.save(null, expiry(ofSeconds(1), Action.Verb.REJECT));
        cluster.runFor(ofSeconds(1));

        assertThat(old)
                .allSatisfy(
                        transfer -> assertThat(staff.resolutionsOf(transfer)).hasSize(1));
    }

    @Test
    void onlyACleanTimeoutThatNeedsNoSecondNameIsReleasedAndAnotherOnceItsObjectionEnds() {
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        var flag = new Event.Flagged(Name.of("SUSPECT"), Flag.MULE, false);
        staff.save(
                null,
                new Event.Flagged(MULE, Flag.MULE, false),
                expiry(ofSeconds(3), Action.Verb.RELEASE),
                Staff.rule(Rules.Field.RELEASE_CLEAN_TIMEOUTS, 0),
                Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        var clean = timeOut(transfer("clean", "A", "B", 999));
        var large = timeOut(transfer("large", "C", "D", 1000));
        var alerted = timeOut(transfer("alerted", "E", "MULE", 10));
        var objected = timeOut(transfer("objected", "F", "SUSPECT", 10));
        var cited = timeOut(transfer("cited", "G", "H", 100));
        var closing = transfer("closing", "I", "G", 98);
        cluster.save(List.of(transfer("second", "H", "I", 99), closing));
        staff.save(null, flag);

        cluster.runFor(ofSeconds(8));
        assertThat(List.of(clean, large, alerted, objected, cited, closing))
                .filteredOn(each -> !staff.resolutionsOf(each).isEmpty())
                .containsExactly(clean);

        var unflag = (Receipt.Requested) staff.save(null, new Event.Flagged(flag.subject(), Flag.MULE, true));
        staff.answer(ada, unflag.requests().getFirst(), true);
        cluster.runFor(ofSeconds(4));
        assertThat(staff.resolutionsOf(objected)).extracting(Action::verb).containsExactly(Action.Verb.RELEASE);
        assertThat(staff.waiting()).isEmpty();
    }

    @Test
    void nothingExpiresInARestoredClusterUntilTheRuleIsSetAgain() {
        var rule = expiry(ofSeconds(3), Action.Verb.REJECT);
        staff.save(null, new Event.Flagged(MULE, Flag.MULE, false), rule);
        var held = transfer("held", "A", "MULE", 100);
        cluster.save(List.of(held));
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        var restored = SimulatedCluster.restoredFrom(backup, 2);
        var admin = new Staff(restored);
        admin.save(null, Staff.rule(Rules.Field.RING_WINDOW, 1_000_000));
        restored.runFor(ofSeconds(10));
        assertThat(admin.resolutionsOf(held)).isEmpty();

        admin.save(null, rule);
        restored.runFor(ofSeconds(1));
        assertThat(admin.resolutionsOf(held)).hasSize(1);
    }

    @Test
    void aHoldThatIsDatedAheadKeepsNoLaterOneFromExpiringAndExpiresAtItsOwnTime() {
        staff.save(null, new Event.Flagged(MULE, Flag.MULE, false), expiry(ofSeconds(2), Action.Verb.REJECT));
        setAllClocksAheadBy(30_000_000);
        var ahead = holdOnEveryShard("ahead");
        setAllClocksAheadBy(0);
        var later = holdOnEveryShard("later");

        cluster.runFor(ofSeconds(6));
        assertThat(later).allMatch(transfer -> staff.resolutionsOf(transfer).size() == 1);
        assertThat(ahead).allMatch(transfer -> staff.resolutionsOf(transfer).isEmpty());

        cluster.runFor(ofSeconds(30));
        assertThat(ahead).allMatch(transfer -> staff.resolutionsOf(transfer).size() == 1);
    }

    @Test
    void halfAnExpiryAndALoneAdminsSecondApprovalAreNotSaved() {
        assertThat(List.of(
                        staff.save(null, Staff.rule(Rules.Field.HOLD_FOR, 1)),
                        staff.save(null, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1))))
                .hasOnlyElementsOfType(Receipt.Objected.class);
    }

    @Test
    void aTokenEndsOnEveryNodeAtItsTimeWhateverTheLeadersClockSays() {
        long now = staff.read(node -> completedFuture(new Read.Found<>(node.nowMicros())));
        var grant = new Grant("hash", "ana", Grant.Role.ANALYST).expiringAt(now + 3_000_000);
        staff.save(null, new Event.TokenGranted(grant));
        cluster.faults.jumpClock(cluster.leader(), TimeUnit.DAYS.toMicros(1));

        cluster.runFor(ofMillis(2500));
        assertThat(staff.<List<Grant>>read(node -> node.results().grants())).containsExactly(grant);
        cluster.runFor(ofSeconds(1));

        assertThat(staff.save(grant, new Event.HighRisk("KP", false))).isEqualTo(new Receipt.Revoked());
        assertThat(staff.changes().getLast())
                .extracting(change -> change.signature().who(), SignedChange::event)
                .containsExactly("expiry", new Event.TokenRevoked("hash"));
        cluster.healAndCheck();
    }

    private void setAllClocksAheadBy(long micros) {
        cluster.hosts.forEach(host -> cluster.faults.jumpClock(host, micros));
        cluster.runFor(ofSeconds(1));
    }

    private List<Transfer> holdOnEveryShard(String prefix) {
        var held = IntStream.range(0, 90)
                .mapToObj(i -> new Transfer(Name.of(prefix + i), Name.of(prefix + i), MULE, 100, 1, false, null))
                .toList();
        cluster.save(held);
        cluster.runFor(ofMillis(300));
        return held;
    }

    private Transfer timeOut(Transfer transfer) {
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.millis(200)));
        assertThat(cluster.decide(cluster.leader(), transfer).timedOut()).isTrue();
        cluster.runFor(ofMillis(150));
        return transfer;
    }

    private static Transfer transfer(String id, String payer, String payee, long amountMinor) {
        return new Transfer(Name.of(id), Name.of(payer), Name.of(payee), amountMinor, 0, true, null);
    }
}
