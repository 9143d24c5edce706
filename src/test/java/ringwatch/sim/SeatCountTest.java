package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.wire.Formats;
import ringwatch.node.Node;

/** The log has six seats where it can, five while a site is away, and four once one of five is declared lost. */
class SeatCountTest {
    @ParameterizedTest
    @CsvSource({"abcabc, 6", "aaaaaa, 6", "abcde, 5", "ababab, 5", "aaabbbc, 5"})
    void aSixthSeatMustBeNoSitesThird(String sites, int seats) {
        var hub = SimulatedCluster.withSeed(1, shape(sites, 0));

        assertThat(hub.log.seats()).hasSize(seats);

        hub.runFor(ofSeconds(5));

        assertThat(hub.log.seats()).hasSize(seats);
    }

    @Test
    void aNodeThatIsAddedToFiveBecomesTheSixth() {
        var hub = SimulatedCluster.withSeed(1, Shape.FIVE_NODES.withLatecomers(1));

        new Operator(hub).addLatecomers();

        hub.runUntil("it has a seat", () -> hub.log.seats().size() == 6);
        hub.healAndCheck();
    }

    @Test
    void aNodeThatWasReadyWithFiveSeatsIsReadyAgainAfterAnOutageOfTheLog() {
        var hub = SimulatedCluster.withSeed(1, Shape.FIVE_NODES.withLatecomers(1));
        var added = hub.hosts.getLast();
        hub.runUntil("it is ready", added::isReady);
        hub.log.holdsSeats = true;
        new Operator(hub).addLatecomers();
        hub.runUntil("it is named", () -> hub.witness.placement().seats().contains(added.id));

        var starts = hub.hosts.subList(0, 3).stream().map(hub.faults::kill).toList();
        hub.runUntil("it is out of touch", () -> !added.isReady());
        starts.forEach(Runnable::run);
        hub.runFor(ofSeconds(5));

        assertThat(hub.log.seats()).hasSize(5);
        assertThat(added.isReady()).isTrue();
        hub.log.holdsSeats = false;
        hub.runUntil("it has a seat", () -> hub.log.seats().size() == 6);
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theLeadersSiteIsLostWhileAnotherMemberRestarts(long seed) {
        var hub = SimulatedCluster.withSeed(seed, shape("abcabcabc", 0));
        var restarting = hub.hosts.get((hub.leader().id + 1) % 3);
        var site = siteOf(hub, hub.leader());
        var start = hub.faults.kill(restarting);
        site.forEach(hub.faults::kill);

        start.run();

        hub.runUntil("it is ready", restarting::isReady);
        assertThat(hub.decide(restarting, hub.openRing(4).closingLeg()).timedOut())
                .isFalse();
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSiteThatIsAwayKeepsOneSeatSoThatItCanStandInForTheNextThatIsLost(long seed) {
        var hub = SimulatedCluster.withSeed(seed, shape("abcabcabc", 6));
        var first = siteOf(hub, hub.leader());
        var mend = hub.faults.cutOff(first, hub.hosts, Faults.Way.BOTH);
        hub.runFor(ofSeconds(2));
        assertThat(hub.log.seats()).hasSize(5);
        hub.runFor(ofSeconds(8));
        assertThat(first).filteredOn(host -> hub.log.seats().contains(host.id)).hasSize(1);

        var second = siteOf(hub, hub.leader());
        var starts = second.stream().map(hub.faults::kill).toList();
        mend.run();

        hub.runUntil("the first site is ready", () -> first.stream().allMatch(Host::isReady));
        starts.forEach(Runnable::run);
        hub.runUntil("all have their seats", () -> hub.log.seats().equals(List.of(0, 1, 2, 3, 4, 5)));
        hub.healAndCheck();
    }

    /** Until then every commit waits for the slowest of the four members that are left. */
    @ParameterizedTest
    @CsvSource({"100, 6", "700, 5"})
    void aSiteKeepsBothSeatsThroughABlipButForNoLonger(int cutMillis, int seats) {
        var hub = SimulatedCluster.withSeed(1, shape("abcabcabc", 6));
        var _ = hub.faults.cutOff(siteOf(hub, hub.hosts.get(hub.leader().id + 1)), hub.hosts, Faults.Way.BOTH);

        hub.runFor(ofMillis(cutMillis));

        assertThat(hub.witness.placement().seats()).hasSize(seats);
    }

    @Test
    void theSixthSeatWaitsForALogOnlyNodeThatIsSlowerToReturnThanTheGraphNodes() {
        var hub = SimulatedCluster.withSeed(1, shape("abcabcabc", 6));
        var site = siteOf(hub, hub.hosts.get(hub.leader().id + 1));
        var mend = hub.faults.cutOff(site, hub.hosts, Faults.Way.BOTH);
        hub.runFor(ofSeconds(5));
        var late = site.stream()
                .filter(host -> !hub.log.seats().contains(host.id))
                .findFirst()
                .orElseThrow();

        var wake = hub.faults.hangWriter(late);
        mend.run();
        hub.runFor(ofSeconds(5));
        assertThat(late.isReady()).isFalse();
        assertThat(hub.log.seats()).hasSize(5);

        wake.run();
        hub.runUntil("it has its seat", () -> hub.log.seats().contains(late.id));
    }

    @ParameterizedTest
    @CsvSource({"abcabc, 0", "abcabcabc, 0", "abcabcabc, 6"})
    void aSiteThatReturnsIsNotReadyUntilTheLogHasSixSeats(String sites, int logOnly) {
        var hub = SimulatedCluster.withSeed(1, shape(sites, logOnly));
        var site = siteOf(hub, hub.hosts.get((hub.leader().id + 1) % 3));
        var mend = hub.faults.cutOff(site, hub.hosts, Faults.Way.BOTH);
        hub.runFor(ofSeconds(5));
        assertThat(hub.log.seats()).hasSize(5);

        mend.run();
        hub.runUntil("the site is ready", () -> site.stream().allMatch(Host::isReady));

        assertThat(hub.log.seats()).hasSize(6);
        hub.healAndCheck();
    }

    /** It may be the first of all, and after the stop of five members one of them could not stay dead. */
    @Test
    void aSiteThatIsStoppedInOrderKeepsBothSeats() {
        var hub = SimulatedCluster.withSeed(1, shape("abcabc", 0));

        for (var host : siteOf(hub, hub.hosts.get((hub.leader().id + 1) % 3))) {
            host.call(node -> ((Node) node).stop().thenApply(_ -> true), _ -> {});
            hub.runFor(ofSeconds(1));
            hub.faults.kill(host);
        }
        hub.runFor(ofSeconds(20));

        assertThat(hub.log.seats()).hasSize(6);
    }

    /** Its disk may still be needed, if two others are lost for good. */
    @Test
    void oneOfFiveThatIsOnlyAwayKeepsItsSeat() {
        var hub = SimulatedCluster.withSeed(1, new Shape(5, 0, 8, ofMillis(500), ofSeconds(1)));

        hub.faults.kill(hub.followers().getFirst());
        hub.runFor(ofSeconds(8));

        assertThat(hub.log.seats()).hasSize(5);
    }

    @Test
    void oneOfFiveThatIsDeclaredLostIsNotReadyAgainUntilItHasItsSeat() {
        var hub = SimulatedCluster.inFormat(Formats.NEWEST, 1, Shape.FIVE_NODES);
        var lost = hub.followers().getFirst();
        var start = hub.faults.emptyDisk(lost);
        new Operator(hub)
                .declareLost(
                        List.of(lost),
                        hub.hosts.stream().filter(host -> !host.equals(lost)).toList());
        hub.runUntil("its seat is empty", () -> hub.log.seats().size() == 4);

        start.run();
        hub.runUntil("it is ready", lost::isReady);

        assertThat(hub.log.seats()).hasSize(5);
        hub.healAndCheck();
    }

    /** With all five ready, an operator may stop two. Four seats would not outlast that. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void norIsOneThatWasOnlyCutOff(long seed) {
        var hub = SimulatedCluster.withSeed(seed, Shape.FIVE_NODES);
        var lost = List.of(hub.followers().getFirst());
        var mend = hub.faults.cutOff(lost, hub.hosts, Faults.Way.BOTH);
        new Operator(hub)
                .declareLost(
                        lost,
                        hub.hosts.stream().filter(host -> !lost.contains(host)).toList());
        hub.runUntil("its seat is empty", () -> hub.log.seats().size() == 4);

        hub.log.holdsSeats = true;
        mend.run();
        hub.runFor(ofSeconds(5));
        assertThat(lost).as("ready without a seat").noneMatch(Host::isReady);

        hub.log.holdsSeats = false;
        hub.runUntil("it is ready", lost.getFirst()::isReady);
        assertThat(hub.log.seats()).hasSize(5);
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aGraphNodeThatIsElectedPassesTheLeadToOneThatOnlyKeepsTheLog(long seed) {
        var hub = SimulatedCluster.withSeed(seed, LeadTest.FIVE_FOR_THE_LOG_AND_THREE);
        hub.runFor(ofSeconds(1));
        var borrowed = hub.hosts.get(5);
        hub.log.handOver(hub.leader().logMember, borrowed.id);
        hub.runUntil("it leads", () -> hub.log.leader() == borrowed.id);

        hub.runFor(ofSeconds(1));

        assertThat(hub.leader().id).isLessThan(5);
    }

    private static Shape shape(String sites, int logOnly) {
        return new Shape(sites.length(), logOnly, 6, ofMillis(500), ofMinutes(10)).inSites(sites);
    }

    private static List<Host> siteOf(SimulatedCluster hub, Host node) {
        return hub.hosts.stream().filter(host -> host.id % 3 == node.id % 3).toList();
    }
}
