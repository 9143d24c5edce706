package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.serve.query.Read;

/** Reads meet faults. Besides what each story asserts, every checker watches it. */
class ReadsTest {
    /** Only in some of the runs does the cut lose the question, rather than hold it back. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aReadThatReachedNoCopyOfAShardEndsSoonAfterTheyAreBack(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        cluster.openRing(8);
        var copies = cluster.witness.placement().copies().stream()
                .filter(nodes -> !nodes.contains(cluster.leader().id))
                .findFirst()
                .orElseThrow();
        var reader = cluster.followers().stream()
                .filter(host -> !copies.contains(host.id))
                .findFirst()
                .orElseThrow();
        var answers = new ArrayList<Read<?>>();

        var heal = cluster.faults.cutOff(
                List.of(reader), copies.stream().map(cluster.hosts::get).toList(), Faults.Way.OUTGOING);
        reader.call(node -> node.results().decisions(0, 100), answer -> answer.ifPresent(answers::add));
        cluster.runFor(ofMillis(2700));
        assertThat(answers).isEmpty();
        heal.run();
        cluster.runFor(ofMillis(300));

        assertThat(answers).singleElement().isInstanceOf(Read.Found.class);
        cluster.healAndCheck();
    }

    @Test
    void aNodeThatWakesFromALongFreezeTrustsNoTokenUntilItHasCaughtUp() {
        var cluster = SimulatedCluster.withSeed(1);
        var sleeper = cluster.followers().getFirst();
        var grant = new Grant("hash", "north", Grant.Role.BANK);
        var answers = new ArrayList<Read<Grant>>();
        cluster.clients.save(sleeper, null, List.of(new Event.TokenGranted(grant)));
        cluster.runUntil("it is granted", cluster.clients::areIdle);

        var wake = cluster.faults.freeze(sleeper);
        cluster.clients.save(cluster.leader(), null, List.of(new Event.TokenRevoked("hash")));
        cluster.scheduler.runFor(Outbox.IN_TOUCH_NANOS);
        sleeper.call(node -> completedFuture(node.grant("hash")), answer -> answer.ifPresent(answers::add));
        cluster.runFor(ofMillis(1));
        wake.run();
        cluster.runFor(ofMillis(10));

        assertThat(answers).singleElement().isInstanceOf(Read.Unavailable.class);
    }
}
