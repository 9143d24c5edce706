package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SenderView;
import ringwatch.serve.ChangeRequest;

/** What oversight lacks while the log must be applied as 0.2.0 applies it. */
class BeforeFormat5Test {
    private final SimulatedCluster cluster = SimulatedCluster.inFormat(4, 1);
    private final Staff staff = new Staff(cluster);

    @Test
    @KnownBug("In format 4, requests at the same moment give an identifier an eleventh holder with no second approval")
    void ofTwoHoldersThatComeAtOnceOnlyTheTenthIsSaved() {
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        staff.save(
                ada, IntStream.range(0, 9).mapToObj(BeforeFormat5Test::holder).toArray(Event[]::new));
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        var view = SenderView.at(staff.read(node -> node.results().endOfLog()));
        var fates = new ArrayList<ChangeRequest.Fate>();

        for (var host : cluster.followers().subList(0, 2)) {
            var row = List.of(holder(9 + host.id));
            host.observer.accept(new Seen.Sent(row, null));
            host.call(
                    node -> ChangeRequest.save(node, row, Staff.author(host, ada), view, Runnable::run),
                    result -> fates.addAll(result.orElseThrow().fates()));
        }
        cluster.runUntil("both are answered", () -> fates.size() == 2);

        assertThat(fates).filteredOn(ChangeRequest.Fate.Saved.class::isInstance).hasSize(1);
    }

    @Test
    @KnownBug("In format 4, a reset of the clock is not in the feed of changes")
    void aResetOfTheClockIsListed() {
        cluster.hosts.forEach(host -> cluster.faults.jumpClock(host, 3_600_000_000L));
        cluster.runFor(ofSeconds(1));
        var bare = cluster.world.harmless().stampedAt(0);
        cluster.decide(cluster.leader(), bare);
        long ahead = cluster.witness.first(bare.id()).orElseThrow().transfer().timeMicros();
        cluster.hosts.forEach(host -> cluster.faults.jumpClock(host, 0));
        cluster.runFor(ofSeconds(1));

        cluster.ask(
                node -> node.controls().resetStamps(ahead, node.folderSecrets().adminTokenHash()));

        assertThat(staff.changes()).anyMatch(change -> change.event() instanceof Event.Operated);
    }

    private static Event holder(int customer) {
        return new Event.Identifier(Name.of("c" + customer), Name.of("device:d9917"), false);
    }
}
