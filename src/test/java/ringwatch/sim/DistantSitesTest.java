package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;

/** Three sites under load, with lines between them that take time and carry only so much. */
class DistantSitesTest {
    private static final Shape FOURTEEN = new Shape(14, 5, 12, ofMillis(500), ofMinutes(10)).inSites("abcabcabcabcab");
    private static final int RATE = 1000;
    private static final long ONE_WAY_NANOS = Nanos.micros(3500);
    private static final long LINE_BYTES_PER_SECOND = 2_000_000;

    /** Each of three commits takes a round trip. Outside the leader's site, the transfer and the verdict each take one more. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aDecisionTakesThreeRoundTripsInTheLeadersSiteAndFiveElsewhere(long seed) {
        var hub = SimulatedCluster.withSeed(seed, FOURTEEN);
        hub.flood(RATE, ofSeconds(9));
        hub.runFor(ofSeconds(1));
        long togetherNanos = medianNanos(hub, hub.hosts.getLast());

        hub.network.moveApart(FOURTEEN.sites(), ONE_WAY_NANOS, Nanos.seconds(1));
        hub.runFor(ofSeconds(3));

        for (var host : hub.hosts.subList(5, 8)) {
            double roundTrips = (double) (medianNanos(hub, host) - togetherNanos) / (2 * ONE_WAY_NANOS);
            assertThat(roundTrips).isLessThan(hub.network.isFar(host.id, hub.leader().id) ? 5.5 : 3.5);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theLeadersSiteIsLostAndReturnsAndNobodyIsRefused(long seed) {
        var hub = apart(seed, FOURTEEN);
        var site = siteOf(hub, hub.leader());
        var banks = banksOutside(hub, site);
        banks.begin(Banks.ALL, RATE, ofSeconds(16));
        hub.runFor(ofSeconds(2));

        var mend = hub.faults.cutOff(site, hub.hosts, Faults.Way.BOTH);
        hub.runFor(ofSeconds(10));
        long term = hub.log.term();
        // A real seat needs a moment to get its entries, and meanwhile only the other sites' members have them.
        var lags = site.stream()
                .map(host -> hub.faults.lagInLog(host, Nanos.millis(500)))
                .toList();
        mend.run();
        hub.runFor(ofMillis(500));
        lags.forEach(Runnable::run);
        hub.runFor(ofMillis(3500));

        assertThat(site).allMatch(Host::isReady);
        assertThat(hub.log.term()).isEqualTo(term);
        assertThat(banks.between(5, 16).timeouts()).isZero();
        assertThat(banks.all().refused()).isZero();
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSiteThatIsAwayGivesUpOneOfItsTwoSeatsSoThatAnotherMemberMayStall(long seed) {
        var hub = SimulatedCluster.withSeed(seed, FOURTEEN);
        hub.network.moveApart(FOURTEEN.sites(), ONE_WAY_NANOS, LINE_BYTES_PER_SECOND);
        var seats = hub.log.seats();
        var site = siteOf(hub, hub.hosts.get(hub.leader().id % 3 == 0 ? 1 : 0));
        var banks = banksOutside(hub, site);
        banks.begin(Banks.ALL, RATE, ofSeconds(17));
        hub.runFor(ofSeconds(1));

        var mend = hub.faults.cutOff(site, hub.hosts, Faults.Way.BOTH);
        hub.runFor(ofSeconds(8));
        var thaw = hub.faults.freeze(hub.scheduler.pick(hub.followers().stream()
                .filter(host -> host.id < 5 && !site.contains(host))
                .toList()));
        hub.runFor(ofSeconds(1));
        thaw.run();
        mend.run();
        hub.runFor(ofSeconds(7));

        assertThat(banks.between(2, 17).timeouts()).isZero();
        assertThat(banks.all().refused()).isZero();
        assertThat(hub.log.seats()).hasSameElementsAs(seats);
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeThatReturnsIsNotReadyWhileItsWriterIsBehind(long seed) {
        var hub = apart(seed, FOURTEEN);
        var node = hub.hosts.getLast();
        banksOutside(hub, List.of(node)).begin(Banks.ALL, RATE, ofSeconds(6));
        var mend = hub.faults.cutOff(List.of(node), hub.hosts, Faults.Way.BOTH);
        hub.runFor(ofSeconds(3));

        hub.faults.stall(node, "write", Nanos.seconds(2));
        mend.run();
        hub.runFor(ofMillis(1900));

        assertThat(node.problemForClients()).contains("working off");
        hub.runFor(ofSeconds(1));
        assertThat(node.isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSiteThatFlapsCostsTheOthersNothing(long seed) {
        var hub = apart(seed, FOURTEEN);
        var site = siteOf(hub, hub.hosts.get(hub.leader().id + 1));
        var banks = banksOutside(hub, site);
        banks.begin(Banks.ALL, RATE, ofSeconds(12));
        hub.runFor(ofSeconds(2));
        long term = hub.log.term();

        for (int flap = 0; flap < 5; flap++) {
            var mend = hub.faults.cutOff(site, hub.hosts, Faults.Way.BOTH);
            hub.runFor(ofMillis(hub.scheduler.between(100, 2500)));
            mend.run();
            hub.runFor(ofMillis(hub.scheduler.between(100, 1200)));
        }

        assertThat(hub.log.term()).isEqualTo(term);
        assertThat(banks.all().timeouts()).isZero();
        assertThat(banks.all().refused()).isZero();
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void allSitesServeThoughTheLeadersAndAnotherAreCutApart(long seed) {
        var hub = apart(seed, FOURTEEN);
        var banks = banksOutside(hub, List.of());
        banks.begin(Banks.ALL, RATE, ofSeconds(9));
        hub.runFor(ofSeconds(2));

        hub.faults.cutOff(siteOf(hub, hub.leader()), siteOf(hub, hub.hosts.get(hub.leader().id + 1)), Faults.Way.BOTH);
        hub.runFor(ofSeconds(7));

        assertThat(banks.all().timeouts()).isLessThan(RATE / 3);
        assertThat(banks.between(5, 9).timeouts()).isZero();
        assertThat(banks.all().refused()).isZero();
        hub.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSiteComesBackEmptyAndTheOthersStayInTime(long seed) {
        var hub = apart(seed, new Shape(6, 0, 8, ofMillis(500), ofMinutes(10)).inSites("abcabc"));
        hub.network.moveApart("abcabc", ONE_WAY_NANOS, 10 * LINE_BYTES_PER_SECOND);
        var site = siteOf(hub, hub.hosts.get(hub.leader().id + 1));
        var banks = banksOutside(hub, site);
        banks.begin(Banks.ALL, RATE, ofSeconds(10));
        hub.runFor(ofSeconds(4));

        var starts = site.stream().map(hub.faults::emptyDisk).toList();
        hub.runFor(ofSeconds(1));
        starts.forEach(Runnable::run);
        hub.runFor(ofSeconds(5));

        assertThat(site).allMatch(Host::isReady);
        assertThat(banks.all().timeouts()).isZero();
        assertThat(banks.all().refused()).isZero();
        hub.healAndCheck();
    }

    private static SimulatedCluster apart(long seed, Shape shape) {
        var hub = SimulatedCluster.withSeed(seed, shape);
        hub.network.moveApart(shape.sites(), ONE_WAY_NANOS, LINE_BYTES_PER_SECOND);
        return hub;
    }

    private static List<Host> siteOf(SimulatedCluster hub, Host node) {
        return hub.hosts.stream()
                .filter(host -> !hub.network.isFar(host.id, node.id))
                .toList();
    }

    private static Banks banksOutside(SimulatedCluster hub, List<Host> stricken) {
        var banks = new Banks(hub);
        banks.nodes = hub.hosts.stream()
                .filter(host -> host.id >= host.shape.logOnly() && !stricken.contains(host))
                .toList();
        return banks;
    }

    private static long medianNanos(SimulatedCluster hub, Host host) {
        return LongStream.generate(() -> {
                    hub.scheduler.runFor(hub.scheduler.between(0, Nanos.millis(10)));
                    long start = hub.scheduler.now();
                    hub.decide(host, hub.world.harmless());
                    return hub.scheduler.now() - start;
                })
                .limit(15)
                .sorted()
                .toArray()[7];
    }
}
