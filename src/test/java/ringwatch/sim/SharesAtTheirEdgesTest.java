package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Beside one bank's flood, the only other bank has a right to half of the capacity. */
class SharesAtTheirEdgesTest {
    private static final Bottleneck BOTTLENECK = Bottleneck.WRITERS;

    @Test
    void aBankNearItsShareIsNotRefused() {
        assertThat(refusedBesideAFlood(47, 1)).as("refusals within the share").isZero();
    }

    @Test
    void aBankThatSendsAFewLargeRequestsIsNotRefused() {
        assertThat(refusedBesideAFlood(25, 100)).isZero();
    }

    private static long refusedBesideAFlood(int percentOfCapacity, int linesPerRequest) {
        var cluster = BOTTLENECK.cluster(71);
        var within = new Banks(cluster);
        var flood = new Banks(cluster);
        within.linesPerRequest = linesPerRequest;
        flood.linesPerRequest = 20;
        within.begin(Banks.ALL.subList(1, 2), BOTTLENECK.percent(percentOfCapacity), ofSeconds(8));
        cluster.runFor(ofSeconds(2));

        flood.begin(Banks.ALL.subList(0, 1), 2 * BOTTLENECK.capacity, ofSeconds(6));
        cluster.runFor(ofSeconds(7));
        return within.all().refused();
    }
}
