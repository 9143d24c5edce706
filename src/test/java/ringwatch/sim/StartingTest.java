package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Row;

class StartingTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Host slow = cluster.hosts.getLast();

    @Test
    void nodesThatStartTogetherAreReadyTogether() {
        startAllWithOneCold();
        assertThat(cluster.hosts).noneMatch(Host::isReady);

        slow.isCold = false;
        cluster.runFor(ofMillis(50));

        assertThat(cluster.hosts).allMatch(Host::isReady);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLoadThatMeetsTheStartIsNotTimedOutWhetherOrNotItsSendersWaited(boolean waited) {
        startAllWithOneCold();
        if (waited) {
            cluster.flood(4000, ofMillis(200));
        }
        cluster.runFor(ofMillis(250));
        slow.isCold = false;
        cluster.runFor(ofMillis(50));

        var sent = cluster.flood(4000, ofMillis(500));
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.rows()).hasSameSizeAs(sent).noneMatch(Row::timedOut);
    }

    @Test
    void oneThatStaysColdHoldsUpTheOthersOnlyForAWhile() {
        startAllWithOneCold();

        cluster.runFor(ofSeconds(20));

        assertThat(cluster.hosts).filteredOn(host -> !host.isReady()).containsExactly(slow);
    }

    @Test
    void aNodeThatJoinsAServingClusterWaitsForNobody() {
        var quick = cluster.hosts.get(slow.id - 1);
        slow.isCold = true;
        for (var host : new Host[] {slow, quick}) {
            host.kill();
            host.start();
        }

        cluster.runFor(ofSeconds(3));

        assertThat(cluster.hosts).filteredOn(host -> !host.isReady()).containsExactly(slow);
    }

    @Test
    void entriesMayOvertakeTheThreadThatStartsANode() {
        slow.starterStallNanos = Nanos.millis(500);
        slow.kill();
        cluster.flood(10_000, ofMillis(600));
        slow.start();

        cluster.runUntil("it is back", slow::isReady);

        cluster.healAndCheck();
    }

    @Test
    void aShardThatIsBeingFetchedKeepsWhatSuchEntriesBring() {
        cluster.shrinkPages();
        cluster.hosts.forEach(Host::kill);
        cluster.hosts.forEach(Host::start);
        cluster.runUntilCalm();
        cluster.flood(4000, ofMillis(500));
        cluster.runFor(ofSeconds(1));
        cluster.awaitTrim();
        cluster.faults.emptyDisk(slow);
        slow.start();
        cluster.runUntil(
                "it fetches",
                () -> slow.status().filter(status -> status.writtenIndex() > 0).isPresent());

        slow.starterStallNanos = Nanos.seconds(2);
        slow.restartGently();
        cluster.runUntil("it has stopped", () -> slow.status().isEmpty());
        var ring = cluster.openRing(8);
        cluster.runUntil("it is back", slow::isReady);
        cluster.decide(slow, ring.closingLeg());

        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    private void startAllWithOneCold() {
        cluster.hosts.forEach(Host::kill);
        cluster.hosts.forEach(host -> host.isCold = true);
        cluster.hosts.forEach(Host::start);
        cluster.runFor(ofSeconds(3));
        cluster.hosts.forEach(host -> host.isCold = host.equals(slow));
        cluster.runFor(ofSeconds(3));
    }
}
