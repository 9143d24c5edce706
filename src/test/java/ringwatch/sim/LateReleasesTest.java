package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Receipt;

/** What becomes of timeouts whose checks end late. {@link CleanTimeoutsAreReleased} watches all other stories too. */
class LateReleasesTest {
    private static final Event OFF = Staff.rule(Rules.Field.RELEASE_CLEAN_TIMEOUTS, 0);
    private static final Event ON = Staff.rule(Rules.Field.RELEASE_CLEAN_TIMEOUTS, 1);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);

    @Test
    void aCleanTimeoutIsReleasedWithinATenthOfASecondOfItsChecksEndAndNoSooner() {
        var clean = transfer("clean", "A", "B", 100);
        long position = timeOut(ofMillis(600), List.of(clean)).getFirst().position();

        cluster.runUntil(
                "its checks have ended", () -> !cluster.witness.ledger.owed().contains(position));
        assertThat(deedsOn(clean)).isEmpty();
        cluster.runFor(ofMillis(100));

        assertThat(deedsOn(clean)).containsExactly("release by late_check");
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void noneIsReleasedThatAnythingSpeaksAgainst(int others) {
        staff.hire("ada", Grant.Role.ADMIN);
        staff.save(null, mule("MULE", false), mule("SPENDER", false), note(Action.Target.ACCOUNT, "COERCED"), OFF);
        var clean = Stream.concat(Stream.of(transfer("clean", "A", "B", 999)), harmless("other", others).stream())
                .toList();
        var disputed = List.of(
                transfer("large", "C", "D", 1000),
                transfer("alerted", "E", "MULE", 10),
                transfer("spent", "SPENDER", "F", 10),
                transfer("coerced", "COERCED", "J", 10),
                transfer("noted", "K", "L", 10),
                transfer("flagged", "M", "SUSPECT", 10),
                transfer("cited", "G", "H", 100),
                transfer("second", "H", "I", 99),
                transfer("closing", "I", "G", 98));
        cluster.runFor(ofSeconds(1));

        timeOut(ofMillis(900), Stream.concat(disputed.stream(), clean.stream()).toList());
        staff.save(null, note(Action.Target.TRANSFER, "noted"), mule("SUSPECT", false));
        cluster.runFor(ofSeconds(2));
        staff.save(null, ON, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        cluster.runFor(ofSeconds(8));

        assertThat(clean).allMatch(each -> deedsOn(each).equals(List.of("release by late_check")));
        assertThat(disputed).filteredOn(each -> !deedsOn(each).isEmpty()).isEmpty();
        assertThat(staff.waiting()).isEmpty();
        cluster.healAndCheck();
    }

    @Test
    void noLegIsReleasedOfARingThatAnAnalystHasOpenedACaseFrom() {
        staff.save(null, Staff.rule(Rules.Field.STRONG_MIN_AMOUNT, 1000), OFF);
        var ring = List.of(transfer("ab", "A", "B", 100), transfer("bc", "B", "C", 99), transfer("ca", "C", "A", 98));
        var clean = transfer("clean", "D", "E", 100);
        timeOut(ofMillis(600), Stream.concat(ring.stream(), Stream.of(clean)).toList());
        cluster.runFor(ofSeconds(2));

        staff.save(null, new Event.Acted(Action.opening(cluster.witness.alerts.getLast(), "ana", 1, "why")), ON);
        cluster.runFor(ofSeconds(3));

        assertThat(deedsOn(clean)).containsExactly("release by late_check");
        assertThat(ring).allMatch(leg -> deedsOn(leg).isEmpty());
    }

    @Test
    void oneIsReleasedOnceItsObjectionHasEnded() {
        var objected = transfer("objected", "A", "SUSPECT", 10);
        staff.save(null, OFF);
        timeOut(ofMillis(600), List.of(objected));
        staff.save(null, mule("SUSPECT", false), ON);
        cluster.runFor(ofSeconds(5));
        assertThat(deedsOn(objected)).isEmpty();

        staff.save(null, mule("SUSPECT", true));
        cluster.runFor(ofSeconds(3));

        assertThat(deedsOn(objected)).containsExactly("release by late_check");
    }

    /** Its node first finds it as new, and then again among the old ones that it had not got through. */
    @Test
    void oneThatIsFoundTwiceIsReleasedOnceItsObjectionHasEnded() {
        staff.save(null, OFF);
        for (int i = 0; i < 12; i++) {
            timeOut(ofMillis(300), harmless("old" + i + "-", 100));
            cluster.runFor(ofMillis(500));
        }
        cluster.runFor(ofSeconds(31));
        var objected = IntStream.range(0, 40)
                .mapToObj(i -> transfer("objected" + i, "A" + i, "SUSPECT", 10))
                .toList();
        timeOut(ofMillis(300), objected);
        var away = cluster.hosts.get(3);
        var thaw = cluster.faults.freeze(away);
        cluster.runFor(ofSeconds(2));
        staff.<Optional<Receipt>>await(then -> sendThroughNodeZero(then, mule("SUSPECT", false), ON));
        thaw.run();
        cluster.runFor(ofSeconds(1));
        cluster.save(harmless("later", 1));
        cluster.runFor(ofSeconds(35));
        cluster.faults.freeze(away);
        cluster.runFor(ofSeconds(8));

        sendThroughNodeZero(_ -> {}, mule("SUSPECT", true));
        cluster.runFor(ofSeconds(10));

        assertThat(objected).allMatch(each -> deedsOn(each).equals(List.of("release by late_check")));
    }

    @Test
    void expiryWaitsForTheChecksAndRejectsOnlyWhatTheyStop() {
        staff.save(null, mule("MULE", false), ExpiryTest.expiry(ofMillis(100), Action.Verb.REJECT));
        var clean = transfer("clean", "A", "B", 100);
        var alerted = transfer("alerted", "C", "MULE", 100);

        timeOut(ofSeconds(3), List.of(clean, alerted));
        cluster.runFor(ofSeconds(8));

        assertThat(deedsOn(clean)).containsExactly("release by late_check");
        assertThat(deedsOn(alerted)).containsExactly("reject by expiry");
    }

    @Test
    void withTheRuleOffTheyWaitAndOnceItIsSetEvenOldOnesAreReleased() {
        staff.save(null, OFF);
        var old = harmless("old", 50);
        timeOut(ofMillis(300), old);
        cluster.runFor(ofSeconds(40));
        assertThat(old).allMatch(each -> deedsOn(each).isEmpty());

        staff.save(null, ON);
        cluster.runFor(ofSeconds(1));

        assertThat(old).allMatch(each -> deedsOn(each).size() == 1);
    }

    @Test
    void whatARestoreBroughtMayHaveBeenRejectedSinceAndIsLeftToPeople() {
        staff.save(null, OFF);
        var waiting = transfer("waiting", "A", "B", 100);
        timeOut(ofMillis(300), List.of(waiting));
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        var restored = SimulatedCluster.restoredFrom(backup, 2);
        var admin = new Staff(restored);
        admin.save(null, ON);
        restored.runFor(ofSeconds(5));

        assertThat(admin.resolutionsOf(waiting)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void eachIsReleasedOnceThoughNodesDieInTheMiddleOfIt(int killed) {
        var all = harmless("clean", 100);
        timeOut(ofMillis(400), all);
        cluster.runUntil(
                "the first is released", () -> cluster.witness.saved.getLast().event() instanceof Event.Acted);
        assertThat(all).anyMatch(each -> deedsOn(each).isEmpty());

        cluster.hosts.stream().limit(killed).forEach(cluster.faults::kill);
        cluster.runFor(ofSeconds(2));
        assertThat(killed > 2 || all.stream().noneMatch(each -> deedsOn(each).isEmpty()))
                .isTrue();
        cluster.healAndCheck();

        assertThat(all).allMatch(each -> deedsOn(each).equals(List.of("release by late_check")));
    }

    private List<Row> timeOut(Duration stall, List<Transfer> transfers) {
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", stall.toNanos()));
        cluster.save(transfers);
        var rows = cluster.witness.rows.subList(
                cluster.witness.rows.size() - transfers.size(), cluster.witness.rows.size());
        assertThat(rows).allMatch(Row::timedOut);
        return List.copyOf(rows);
    }

    /** The staff pick any node, and a frozen one would never answer. */
    private void sendThroughNodeZero(Consumer<Optional<Receipt>> then, Event... events) {
        var live = cluster.hosts.getFirst();
        live.observer.accept(new Seen.Sent(List.of(events), null));
        live.call(node -> node.intake().save(live.amendment(List.of(events))), then);
    }

    private List<String> deedsOn(Transfer transfer) {
        return staff.resolutionsOf(transfer).stream()
                .map(action -> action.verb().label() + " by " + action.by())
                .toList();
    }

    private static Event mule(String account, boolean remove) {
        return new Event.Flagged(Name.of(account), Flag.MULE, remove);
    }

    private static Event note(Action.Target target, String subject) {
        return new Event.Acted(new Action(target, Name.of(subject), Action.Verb.NOTE, "ana", 1, "Do not pay", 0, 0));
    }

    private static List<Transfer> harmless(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> transfer(prefix + i, "FROM" + i, "TO" + i, 10))
                .toList();
    }

    private static Transfer transfer(String id, String payer, String payee, long amountMinor) {
        return new Transfer(Name.of(id), Name.of(payer), Name.of(payee), amountMinor, 0, true, null);
    }
}
