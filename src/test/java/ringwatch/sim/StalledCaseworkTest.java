package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.query.Read;

/** While all copies of a shard stall, a timeout's row is only in the ledger. */
class StalledCaseworkTest {
    @Test
    void aTransferWhoseBankWasToldOfATimeoutIsNotCalledUndecided() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(8, 0, 8, ofMillis(500), Duration.ofMinutes(10)));
        var keys = new Keys(
                cluster.leader().config.keySeed(), cluster.leader().config.shards());
        var copies = cluster.witness.placement().copies();
        var stalled = copies.getFirst();
        var transfer = Stream.generate(cluster.world::harmless)
                .limit(100)
                .filter(each -> !stalled.containsAll(copies.get(keys.shard(each.id()))))
                .findFirst()
                .orElseThrow();
        var host = cluster.hosts.stream()
                .filter(each -> !stalled.contains(each.id))
                .findFirst()
                .orElseThrow();
        stalled.forEach(id -> cluster.faults.stall(cluster.hosts.get(id), "write", Nanos.seconds(20)));
        assertThat(cluster.decide(host, transfer).timedOut()).isTrue();

        var answers = new ArrayList<Read<List<Standing>>>();
        host.call(
                node -> node.casework().standings(List.of(transfer.id())), answer -> answers.add(answer.orElseThrow()));
        cluster.runFor(ofSeconds(1));

        assertThat(answers).singleElement().isInstanceOf(Read.Unavailable.class);
    }
}
