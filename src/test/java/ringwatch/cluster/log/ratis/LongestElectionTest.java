package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.OwnJvm;

class LongestElectionTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void membersOnUnlikeHostsWaitOutEachOthersElections(int nodesPerCore) throws Exception {
        OwnJvm.run(
                List.of("-Dringwatch.nodes.per.core=" + nodesPerCore),
                LongestElectionTest.class,
                slowest().toString(),
                Timers.LONGEST_ELECTION.toString());
    }

    /** Takes the other host's slowest election, and how long that host waits one out. */
    public static void main(String[] args) {
        assertThat(Timers.LONGEST_ELECTION).isGreaterThanOrEqualTo(Duration.parse(args[0]));
        assertThat(slowest()).isLessThanOrEqualTo(Duration.parse(args[1]));
    }

    private static Duration slowest() {
        var timers = new Timers();
        timers.onRoundTrips(Collections.nCopies(4, Duration.ofMinutes(1)).stream(), 2);
        return Duration.ofMillis(timers.maxRpcTimeoutMs());
    }
}
