package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.model.Reason;
import ringwatch.base.wire.Formats;

/** An operator declares site c lost, while {@link AnySiteMayBeLost} watches. */
class LostSitesTest {
    private static final String SITES = "abcabcabc";

    /** How a member misses the return of the site. */
    enum Absence {
        DOWN,
        FROZEN,
        CUT_OFF,
        OLD_DISK
    }

    private SimulatedCluster hub;
    private Operator operator;
    private List<Host> siteC;
    private List<Host> rest;

    private void start(int format) {
        hub = SimulatedCluster.inFormat(format, 1, new Shape(9, 0, 12, ofMillis(500), ofMinutes(10)).inSites(SITES));
        operator = new Operator(hub);
        siteC = hub.hosts.stream().filter(host -> siteOf(host.id) == 'c').toList();
        rest = hub.hosts.stream().filter(host -> siteOf(host.id) != 'c').toList();
    }

    @Test
    void theLossIsEnteredAndGivesAThirdSeatUntilTheSiteIsBack() {
        start(Formats.NEWEST);
        var cures = siteC.stream().map(hub.faults::kill).toList();

        operator.declareLost(siteC, rest);
        hub.runUntil("a site has a third seat", () -> mostSeatsInASite() == 3);
        assertThat(hub.witness.placement().lost()).containsExactly(2, 5, 8);

        cures.forEach(Runnable::run);
        hub.runUntil("the third seat has gone back", () -> mostSeatsInASite() == 2);
        assertThat(hub.witness.placement().lost()).isEmpty();
        hub.healAndCheck();
    }

    @ParameterizedTest
    @EnumSource
    void aLeaderThatMissedTheSitesReturnGivesNoThirdSeat(Absence absence) {
        start(6);
        var cures = siteC.stream().map(hub.faults::kill).toList();
        operator.declareLost(siteC, rest);
        hub.runFor(ofSeconds(8));
        var member = followerInTheRest();
        var comeBack = leave(member, absence);
        bringBack(cures);

        assertThatItKeepsTheRuleAsTheLeader(member, comeBack);
    }

    /** No leader was told, so the log shows neither the loss nor its end. */
    @ParameterizedTest
    @EnumSource
    void norDoesOneThatWasToldAlone(Absence absence) {
        start(Formats.NEWEST);
        var cures = siteC.stream().map(hub.faults::kill).toList();
        hub.runFor(ofSeconds(1));
        var member = followerInTheRest();
        operator.declareLost(siteC, List.of(member));
        hub.runFor(ofMillis(50));
        var comeBack = leave(member, absence);
        bringBack(cures);
        hub.runFor(ofSeconds(absence == Absence.FROZEN || absence == Absence.CUT_OFF ? 60 : 0));

        assertThatItKeepsTheRuleAsTheLeader(member, comeBack);
    }

    @Test
    void aLossIsEnteredOnceTheLogThatWaitedForItIsBack() {
        start(Formats.NEWEST);
        hub.hosts.forEach(hub.faults::kill);
        rest.forEach(Host::start);

        operator.declareLost(siteC, rest);

        hub.runUntil("a site has a third seat", () -> mostSeatsInASite() == 3);
    }

    /** The upgrade cannot be finished before that, since every node must answer. */
    @Test
    void aLostSiteCanBeRemoved() {
        start(6);
        var ring = hub.openRing(4);
        siteC.forEach(hub.faults::kill);
        operator.declareLost(siteC, rest);

        siteC.forEach(host -> operator.remove(host.id));

        hub.runUntil("its nodes have left", operator::isSatisfied);
        assertThat(mostSeatsInASite()).isEqualTo(3);
        assertThat(hub.witness.placement().lost()).isEmpty();
        assertThat(hub.decide(hub.leader(), ring.closingLeg()).reasons()).containsExactly(Reason.RING);
    }

    /** Of a site with two seats, so that it keeps its own. */
    private Host followerInTheRest() {
        return rest.stream()
                .filter(host -> seatsIn(siteOf(host.id)) <= 2)
                .filter(host -> hub.log.seats().contains(host.id) && !host.equals(hub.leader()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns how it comes back. */
    private Runnable leave(Host member, Absence absence) {
        return switch (absence) {
            case DOWN -> hub.faults.kill(member);
            case FROZEN -> {
                var thaw = hub.faults.freeze(member);
                var mend = leave(member, Absence.CUT_OFF);
                yield () -> List.of(mend, thaw).forEach(Runnable::run);
            }
            case CUT_OFF -> {
                var mend = hub.faults.cutOff(List.of(member), hub.hosts, Faults.Way.BOTH);
                yield () -> List.of(hub.network::dropHeldFrames, mend).forEach(Runnable::run);
            }
            case OLD_DISK -> {
                // A node that the log has left behind would start afresh.
                hub.hosts.forEach(hub.faults::hoardLog);
                var copy = hub.faults.backUp(member);
                yield () -> hub.faults.rollBack(member, copy).run();
            }
        };
    }

    private void bringBack(List<Runnable> cures) {
        cures.forEach(Runnable::run);
        hub.runUntil("the site is ready", () -> siteC.stream().allMatch(Host::isReady) && mostSeatsInASite() == 2);
        hub.runFor(ofSeconds(5));
    }

    private void assertThatItKeepsTheRuleAsTheLeader(Host member, Runnable comeBack) {
        siteC.forEach(hub.faults::freeze);
        hub.runFor(ofSeconds(1));
        comeBack.run();
        hub.runUntil("it is ready", member::isReady);
        for (int second = 0; second < 12; second++) {
            if (!hub.leader().equals(member)) {
                member.logMember.handOver(member.id);
            }
            hub.runFor(ofSeconds(1));
        }

        assertThat(hub.leader()).isEqualTo(member);
        assertThat(mostSeatsInASite()).isEqualTo(2);
        assertThat(hub.witness.placement().lost()).isEmpty();
    }

    private int mostSeatsInASite() {
        return SITES.chars().map(site -> seatsIn((char) site)).max().orElseThrow();
    }

    private int seatsIn(char site) {
        return (int)
                hub.log.seats().stream().filter(node -> siteOf(node) == site).count();
    }

    private static char siteOf(int node) {
        return SITES.charAt(node);
    }
}
