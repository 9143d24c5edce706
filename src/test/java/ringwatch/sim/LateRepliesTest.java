package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;

/** A bank that waits 150 ms for each reply should get its decision, a timeout or a refusal by then. */
class LateRepliesTest {
    private static final long DEADLINE_NANOS = Nanos.millis(150);

    @Test
    @KnownBug(value = "After a stall, replies to its transfers take seconds more", failsWith = "time of the last reply")
    void whatCameInAStallIsAnsweredWithinASecondOfItsEnd() {
        var cluster = Bottleneck.WRITERS.cluster(81);
        var banks = new Banks(cluster);
        banks.send(Bottleneck.WRITERS.percent(70), ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(1)));
        banks.send(Bottleneck.WRITERS.percent(70), ofSeconds(5));

        var ofTheStall = banks.tries.stream()
                .filter(each -> each.sentNanos() < Nanos.seconds(3))
                .mapToLong(each -> each.sentNanos() + each.tookNanos());

        assertThat(ofTheStall.max().orElseThrow()).as("time of the last reply").isLessThan(Nanos.seconds(4));
    }

    @Test
    @KnownBug(
            value = "A decision that a stall holds up after its checks comes late, and does not say timeout",
            failsWith = "in time, timed out or refused")
    void eachLateDecisionSaysTimeout() {
        var cluster = SimulatedCluster.withSeed(83);
        var banks = new Banks(cluster);
        for (int round = 0; round < 5; round++) {
            banks.send(1000, ofSeconds(1));
            cluster.hosts.forEach(host -> cluster.scheduler.after(Nanos.millis(200), cluster.faults.freeze(host)));
        }

        var all = banks.all();
        assertThat(all.inTime() + all.timeouts() + all.refused())
                .as("in time, timed out or refused")
                .isEqualTo(all.tries());
    }

    @Test
    void twoFullRequestsToAnIdleClusterAreAnsweredInTime() {
        assertThat(nanosToAnswer(2, 100)).isLessThan(DEADLINE_NANOS);
    }

    @Test
    void soAreTheSameLinesInOneRequest() {
        assertThat(nanosToAnswer(1, 200)).as("time to answer").isLessThan(DEADLINE_NANOS);
    }

    /** A decision takes about 50 ms there, as at full size. */
    private static long nanosToAnswer(int requests, int lines) {
        var cluster = SimulatedCluster.withSeed(82);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(4)));
        long sentNanos = cluster.scheduler.now();
        for (int i = 0; i < requests; i++) {
            var request = Stream.generate(cluster.world::harmless).limit(lines);
            cluster.clients.submit(cluster.followers().getFirst(), request.toList());
        }
        cluster.runUntil("all are answered", cluster.clients::areIdle);
        return cluster.scheduler.now() - sentNanos;
    }
}
