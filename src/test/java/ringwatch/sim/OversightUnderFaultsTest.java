package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Receipt;

/** Requests, answers and expiries race each other while nodes and disks fail. The log's record judges them. */
class OversightUnderFaultsTest {
    private static final Name MULE = Name.of("WATCHED");

    /** A longer search sets {@code -Dseeds}. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachHoldEndsOnceAndNoneIsPaidWithoutASecondNameAndTheFeedHasEveryChange(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        var staff = new Staff(cluster);
        var admins = Stream.of("ada", "bo", "cy")
                .map(name -> staff.hire(name, Grant.Role.ADMIN))
                .toList();
        staff.save(
                null,
                new Event.Flagged(MULE, Flag.MULE, false),
                ExpiryTest.expiry(ofSeconds(2), Action.Verb.REJECT),
                Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1));

        var held = IntStream.range(0, 20)
                .mapToObj(i -> new Transfer(Name.of("held" + i), Name.of("PAYER" + i), MULE, 100, 1, false, null))
                .toList();

        Seeds.play(seed, cluster, mischief -> {
            held.forEach(transfer -> cluster.scheduler.after(
                    cluster.scheduler.between(0, Nanos.seconds(3)), () -> work(cluster, staff, admins, transfer)));
            mischief.play();
            cluster.faults.healAll();
            cluster.hosts.forEach(host -> cluster.faults.jumpClock(host, 0));
            cluster.runUntil(
                    "every hold has ended",
                    () -> staff.isIdle()
                            && held.stream()
                                    .noneMatch(transfer ->
                                            staff.resolutionsOf(transfer).isEmpty()));
        });

        assertThat(held)
                .allSatisfy(transfer -> assertThat(staff.resolutionsOf(transfer))
                        .singleElement()
                        .matches(action -> action.verb() == Action.Verb.REJECT
                                ? action.by().equals("expiry")
                                : !List.of("", action.by()).contains(action.approvedBy())));
        var feed = staff.changes().stream()
                .map(change -> new Saved(change.position(), change.event()))
                .toList();
        assertThat(feed)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.comparingLong(Saved::position))
                .isSubsetOf(cluster.witness.saved)
                .containsAll(changesIn(cluster));
    }

    /** One asks for the release once it is decided, and both others answer at about the time at which it expires. */
    private static void work(SimulatedCluster cluster, Staff staff, List<Grant> admins, Transfer transfer) {
        var scheduler = cluster.scheduler;
        if (cluster.witness.rows.stream().noneMatch(row -> row.id().equals(transfer.id()))) {
            cluster.clients.submitOnce(
                    scheduler.pick(cluster.hosts),
                    List.of(transfer),
                    _ -> scheduler.after(Nanos.millis(100), () -> work(cluster, staff, admins, transfer)));
            return;
        }
        var release = staff.resolution(admins.getFirst(), Action.Verb.RELEASE, transfer);
        staff.saveSoon(
                admins.getFirst(),
                List.of(release),
                receipt -> admins.forEach(colleague -> scheduler.after(
                        scheduler.between(0, Nanos.seconds(3)),
                        () -> staff.answerSoon(
                                colleague,
                                ((Receipt.Requested) receipt).requests().getFirst(),
                                scheduler.chance(0.8),
                                _ -> {}))));
    }

    /** Reference data and rules may have come in a file, which is listed in their place. */
    private static List<Saved> changesIn(SimulatedCluster cluster) {
        return cluster.witness.saved.stream()
                .filter(saved -> switch (saved.event()) {
                    case Event.Payment _, Event.Forgot _, Event.Numbered _, Event.RulesChanged _ -> false;
                    case Event.Requested(var request) -> !request.isResend();
                    default -> !saved.event().isReferenceData();
                })
                .toList();
    }
}
