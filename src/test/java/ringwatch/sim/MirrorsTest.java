package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.placement.Resize;

/** Five nodes keep the log, six hold the graph in three sites, and six mirror those. */
class MirrorsTest {
    private static final Shape PLAIN = new Shape(11, 5, 8, ofMillis(500), ofMinutes(10)).inSites("abcababcabc");
    private static final String SITES = PLAIN.sites() + "cbacba";
    private static final Shape MIRRORED =
            new Shape(17, 5, 8, ofMillis(500), ofMinutes(10)).inSites(SITES).withMirrorsAmongLast(6);

    @Test
    void mirrorsDecideInTimeAndCostTheMembersNoFeed() {
        long withoutMirrors = bytesOfMembersUnderLoad(PLAIN);

        assertThat(bytesOfMembersUnderLoad(MIRRORED)).isLessThan(withoutMirrors * 5 / 4);
    }

    @Test
    void noNoticeReliesOnAMirror() {
        var cluster = SimulatedCluster.withSeed(1, MIRRORED);
        for (int node : cluster.witness.placement().copies().getFirst()) {
            cluster.faults.stall(cluster.hosts.get(node), "write", Nanos.seconds(1));
        }
        cluster.runFor(ofMillis(50));
        long before = cluster.witness.announcedThrough();

        cluster.flood(200, ofMillis(500));
        cluster.runFor(ofMillis(800));

        assertThat(cluster.witness.announcedThrough()).isEqualTo(before);
        cluster.healAndCheck();
        assertThat(cluster.witness.announcedThrough()).isGreaterThan(before);
    }

    @Test
    void noTrimReliesOnAMirrorOrWaitsForOneThatIsDown() {
        var cluster = SimulatedCluster.withSeed(1, MIRRORED);
        cluster.flood(100, ofSeconds(12));

        assertThat(isTrimmedWithout(cluster, 16)).isTrue();
        assertThat(isTrimmedWithout(cluster, 5)).isFalse();
        cluster.healAndCheck();
    }

    @Test
    void mirrorsJoinAndLeaveUnderLoadAndNoCopyMoves() {
        var cluster = SimulatedCluster.withSeed(
                1, PLAIN.withLatecomers(6).inSites(SITES).withMirrorsAmongLast(6));
        var before = cluster.witness.placement();
        var operator = new Operator(cluster);
        var ring = cluster.openRing(5);
        cluster.flood(300, ofSeconds(6));

        operator.addLatecomers();
        cluster.runUntil(
                "all are ready",
                () -> operator.isSatisfied() && cluster.hosts.stream().allMatch(Host::isReady));
        cluster.runFor(ofSeconds(3));
        cluster.clients.submitOnce(cluster.hosts.getLast(), List.of(ring.closingLeg()), _ -> {});
        cluster.healAndCheck();
        var grown = cluster.witness.placement();
        operator.remove(11);
        cluster.runUntil("it has left", operator::isSatisfied);

        assertThat(grown.shardsOf(11)).isEqualTo(before.shardsOf(7));
        assertThat(cluster.witness.placement().copies()).isEqualTo(before.copies());
        assertThat(cluster.rows()).noneMatch(Row::timedOut);
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @Test
    void aMirrorNeedsAGraphNodeInItsSiteWhichThenCannotLeaveBeforeIt() {
        var placement = Placement.first(MIRRORED.config(0));

        assertThat(List.of(0, 5, 6, 13, 99))
                .filteredOn(original -> new Resize.Add(new Member(17, "new", 10, true, "a", original))
                        .objection(placement, Set.of())
                        .isEmpty())
                .containsExactly(5);
        assertThat(new Resize.Remove(5).objection(placement, Set.of()))
                .contains("Nodes [13] mirror node 5. Remove them first");
    }

    @Test
    void randomRunsKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 24), seed -> {
                    var cluster = new SimulatedCluster(seed, Shape::drawMirrored);
                    Seeds.play(
                            seed,
                            cluster,
                            seed % 2 == 0
                                    ? Mischief::play
                                    : mischief -> mischief.changeRetentionDuring(Mischief::play));
                }))
                .isEmpty();
    }

    private static boolean isTrimmedWithout(SimulatedCluster cluster, int node) {
        cluster.faults.kill(cluster.hosts.get(node));
        cluster.runFor(ofSeconds(3));
        long before = cluster.witness.trimmedThrough;
        cluster.runFor(ofSeconds(2));
        return cluster.witness.trimmedThrough > before;
    }

    /** The banks send to the last six nodes. */
    private static long bytesOfMembersUnderLoad(Shape shape) {
        var cluster = SimulatedCluster.withSeed(1, shape);
        var banks = new Banks(cluster);
        banks.nodes = cluster.hosts.subList(shape.nodes() - 6, shape.nodes());
        banks.send(100, ofSeconds(3));
        LongSupplier bytes = () ->
                IntStream.range(0, 5).mapToLong(cluster.network::bytesSentBy).sum();
        long before = bytes.getAsLong();

        banks.send(2000, ofSeconds(1));

        long sent = bytes.getAsLong() - before;
        cluster.healAndCheck();
        assertThat(banks.tries).allMatch(Banks.Try::isInTime);
        return sent;
    }
}
