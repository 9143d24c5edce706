package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.files.Volume;
import ringwatch.base.model.Reason;
import ringwatch.cluster.placement.Resize;

/** Whole sites come and go, while {@link AnySiteMayBeLost} watches. */
class SitesTest {
    private static final Shape SIX = Shape.SIX_IMPATIENT_NODES.inSites("aabbcc");

    @Test
    void randomRunsOverSitesKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 16), SitesTest::run))
                .isEmpty();
    }

    @Test
    void aDeclarationOfLossOutlivesARestart() {
        var hub = SimulatedCluster.withSeed(1, SIX);
        var told = hub.hosts.getFirst();
        var answers = new ArrayList<Boolean>();
        hub.faults.kill(hub.hosts.get(5));
        hub.runFor(ofSeconds(3));
        told.call(node -> completedFuture(node.controls().declareLost(5)), answer -> answer.ifPresent(answers::add));
        hub.runFor(ofSeconds(1));

        hub.faults.kill(told).run();
        hub.runUntil("it is back", told::isReady);
        told.call(
                node -> completedFuture(node.controls().declaredLost().contains(5)),
                answer -> answer.ifPresent(answers::add));
        hub.runFor(ofSeconds(1));

        assertThat(answers).containsExactly(true, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6})
    void aSiteIsLostAfterTwoRebuilds(int firstOfSite) {
        var hub = SimulatedCluster.withSeed(1, new Shape(9, 0, 12, ofMillis(500), ofSeconds(1)).inSites("aaabbbccc"));
        var ring = hub.openRing(8);
        for (int node : List.of(8, 4)) {
            var start = hub.faults.kill(hub.hosts.get(node));
            hub.runUntil(
                    "it is rebuilt",
                    () -> hub.witness.placement().shardsOf(node).isEmpty());
            start.run();
            hub.runUntil(
                    "it has shards again",
                    () -> !hub.witness.placement().shardsOf(node).isEmpty() && !hub.witness.isMovingShards());
        }

        hub.hosts.subList(firstOfSite, firstOfSite + 3).forEach(hub.faults::kill);
        hub.runFor(ofSeconds(2));

        assertThat(hub.decide(hub.leader(), ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        long index = hub.log.lastIndex();
        hub.runUntil("the log is trimmed without it", () -> hub.witness.trimmedThrough > index);
        assertThat(notes(hub)).contains("answers", "for good");
        hub.healAndCheck();
    }

    @Test
    void aSiteThatDoesNotFitElsewhereStaysWhereItIsAndTheTimeLeftIsStated() {
        var hub = SimulatedCluster.withSeed(1, SIX);
        var ring = hub.openRing(8);
        var before = hub.witness.placement().copies();
        hub.hosts.subList(0, 3).forEach(host -> host.drive.freeBytes = Volume.RESERVE_BYTES + (70 << 20));

        hub.hosts.subList(4, 6).forEach(hub.faults::kill);
        hub.runFor(ofSeconds(8));

        assertThat(hub.witness.placement().copies()).isEqualTo(before);
        assertThat(notes(hub)).contains("no room for the copies of site c").containsPattern("about [0-9.,]+ h");
        assertThat(hub.decide(hub.leader(), ring.closingLeg()).reasons()).containsExactly(Reason.RING);
    }

    @Test
    void copiesAndSeatsMoveToFitOnceTheSitesAreNamed() {
        var hub = SimulatedCluster.withSeed(1, new Shape(7, 0, 8, ofMillis(500), ofSeconds(60)));
        var ring = hub.openRing(8);
        var operator = new Operator(hub);
        assertThat(notes(hub)).contains("no sites are named");
        hub.keepBusyFor(ofSeconds(4));

        hub.hosts.forEach(host -> operator.wish(new Resize.Locate(host.id, "aaabbcc".substring(host.id, host.id + 1))));
        for (int second = 0; second < 30 && !notes(hub).contains("Any one site"); second++) {
            hub.runFor(ofSeconds(1));
        }
        assertThat(notes(hub)).contains("Any one site may be lost");

        hub.hosts.subList(0, 3).forEach(hub.faults::kill);
        hub.runFor(ofSeconds(3));
        assertThat(hub.decide(hub.leader(), ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        hub.healAndCheck();
    }

    private static void run(long seed) {
        var hub = new SimulatedCluster(seed, scheduler -> {
            var sites = scheduler.pick(List.of("abcabc", "aaabbcc", "aabbccab", "abcabcabca"));
            int logOnly = sites.length() > 9 && scheduler.chance(0.5) ? 5 : 0;
            return new Shape(sites.length() - 1, logOnly, 8, ofMillis(scheduler.between(150, 900)), ofSeconds(1))
                    .withLatecomers(1)
                    .inSites(sites);
        });
        Seeds.play(seed, hub, Mischief::playResizing);
    }

    private static String notes(SimulatedCluster hub) {
        var notes = new ArrayList<String>();
        hub.leader().call(node -> completedFuture(node.notes()), answer -> notes.addAll(answer.orElseThrow()));
        hub.runUntil("it is answered", () -> !notes.isEmpty());
        return String.join(" ", notes);
    }
}
