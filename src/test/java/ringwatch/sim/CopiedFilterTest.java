package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.mule.filter.FilterFiles;

/** A node starts without the files of its mule filter. Every checker watches, the oracle among them. */
class CopiedFilterTest {
    private static final int MULES = 400;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final List<Transfer> fromMules =
            Stream.generate(cluster.world::harmless).limit(MULES).toList();
    private final Host starting = cluster.followers().getLast();

    CopiedFilterTest() {
        var first = cluster.hosts.getFirst();
        cluster.clients.save(
                first,
                null,
                fromMules.stream()
                        .<Event>map(paid -> new Event.Flagged(paid.payer(), Flag.MULE, false))
                        .toList());
        cluster.runUntil("the flags are saved", cluster.clients::areIdle);
        new ParcelsTest.Loader(cluster).load(first, fromMules);
        cluster.runUntil("the history is saved", cluster.clients::areIdle);
        cluster.runFor(ofSeconds(3));
        cluster.faults
                .changeFiles(starting, name -> name.startsWith(FilterFiles.HEAD), _ -> Optional.empty())
                .run();
    }

    @Test
    void itCopiesAFilterAndSparesTheShardsTheirQuestions() {
        cluster.runUntil("it is ready", starting::isReady);
        cluster.runFor(ofSeconds(1));

        // Building one takes four for each mule.
        assertThat(starting.count("ringwatch_questions", "", null)).isLessThan(MULES);
        assertThatItKnowsTheMules();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.5})
    void lostMessagesCostOnlyTime(double loss) {
        cluster.network.degrade(loss, Nanos.millis(20));
        cluster.keepBusyFor(ofMillis(1500));
        cluster.network.restore();
        cluster.runUntil("all are ready", () -> cluster.hosts.stream().allMatch(Host::isReady));
        cluster.runFor(ofSeconds(5));

        assertThatItKnowsTheMules();
    }

    private void assertThatItKnowsTheMules() {
        var other = cluster.world.harmless();
        var toNeighbour =
                new Transfer(other.id(), other.payer(), fromMules.getLast().payee(), 100, 2, false, null);
        cluster.decide(starting, toNeighbour);
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(toNeighbour))
                .anyMatch(alert -> alert.evidence().kind() == Reason.NEAR_MULE);
    }
}
