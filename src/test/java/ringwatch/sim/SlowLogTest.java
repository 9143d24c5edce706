package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;

/** Distance and a starved leader make the log slow. That is no overload, since less load would not cure it. */
class SlowLogTest {
    /** Three nodes take all of it, so that each has about as much as at full size. */
    private static final int RATE = 3000;

    private record Story(SimulatedCluster cluster, Banks banks) {
        static Story withSeed(long seed) {
            var cluster = SimulatedCluster.withSeed(seed);
            var banks = new Banks(cluster);
            banks.nodes = cluster.hosts.subList(0, 3);
            return new Story(cluster, banks);
        }

        /** A decision takes about nine hops. */
        void send(int hopMillis, int seconds) {
            cluster.hosts.forEach(host -> cluster.network.setExtraNanos(host.id, Nanos.millis(hopMillis)));
            banks.send(RATE, ofSeconds(seconds));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {8061, 12_061, 15_061, 16_061})
    void aLoadThatBeginsAtOnceIsNotRefused(long seed) {
        var story = Story.withSeed(seed);

        story.send(8, 5);

        assertThat(story.banks.all().refused()).isZero();
    }

    @Test
    void tripsThatMoreThanDoubleRefuseNobodyAndTimeOutFew() {
        var story = Story.withSeed(61);
        story.send(3, 5);

        story.send(8, 4);

        assertThat(story.banks.all().refused()).isZero();
        assertThat(story.banks.all().timeouts()).isLessThan(RATE / 100);
    }

    @Test
    void secondsInWhichNoneIsInTimeRefuseNobodyAndLeaveNoBacklog() {
        var story = Story.withSeed(61);
        story.send(3, 5);

        story.send(20, 4);
        story.send(3, 2);

        assertThat(story.banks.all().refused()).isZero();
        assertThat(story.banks.between(9.5, 11).timeouts()).isZero();
    }

    /** As when a site is lost with the leader. */
    @Test
    void aStallAfterWhichOneNodeGetsThreeTimesItsPartTimesOutOnlyItsOwnTransfers() {
        assertThatAStallTimesOutOnlyItsOwn(61);
    }

    static void assertThatAStallTimesOutOnlyItsOwn(long seed) {
        var story = Story.withSeed(seed);
        story.send(8, 5);

        for (var thaw :
                story.cluster.hosts.stream().map(story.cluster.faults::freeze).toList()) {
            story.cluster.scheduler.after(Nanos.millis(350), thaw);
        }
        story.banks.nodes = story.cluster.hosts.subList(0, 1);
        story.send(8, 4);

        assertThat(story.banks.all().refused()).isZero();
        assertThat(story.banks.between(5.5, 9).timeouts())
                .as("timeouts after the stall")
                .isLessThan(RATE / 100);
    }
}
