package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledConnectionsTest {
    /** A leader takes no proposal before that entry commits, so no later acknowledgement can make up for these. */
    @Test
    void aLeaderGetsReadyThoughTheAcknowledgementsOfItsFirstEntryAreLost(@TempDir Path root) throws IOException {
        var disks = new CompletableFuture<Void>();
        try (var switchboard = new Switchboard();
                var members = new Members(root)) {
            members.callThrough(switchboard);
            var order = members.found();
            var three = order.subList(0, 3);
            members.stop(order.subList(3, 5));
            var syncing = ConcurrentHashMap.<Integer>newKeySet();
            three.forEach(node -> members.beforeEachSync(node, () -> {
                syncing.add(node);
                disks.completeOnTimeout(null, 30, TimeUnit.SECONDS).join();
            }));
            members.await("all three have been sent a new term's first entry", () -> {
                members.leaders(three).forEach(leader -> members.log(leader).handOver());
                return syncing.size() == 3;
            });

            switchboard.hangUp();
            disks.complete(null);

            members.commit("saved", three);
        }
    }

    @Test
    void threeMembersGoOnCommittingThoughTheLeadersConnectionsHaveStalled(@TempDir Path root) throws IOException {
        try (var switchboard = new Switchboard();
                var members = new Members(root)) {
            members.callThrough(switchboard);
            var order = members.found();
            var three = order.subList(0, 3);
            members.stop(order.subList(3, 5));
            members.commit("on three", three);

            assertThat(switchboard.stallThoseThatCarried("on three")).isGreaterThanOrEqualTo(2);

            members.commit("again", three);
        }
    }

    @Test
    void aMemberThatLeadsAgainCommitsThoughTheConnectionsOfItsLastTermHaveStalled(@TempDir Path root)
            throws IOException {
        try (var switchboard = new Switchboard();
                var members = new Members(root)) {
            members.callThrough(switchboard);
            int leader = members.found().getFirst();
            for (var haveLed = new HashSet<Integer>(); haveLed.add(leader); ) {
                var text = "led by " + leader;
                members.commit(text, FIVE);
                leader = members.handOver();
                assertThat(switchboard.stallThoseThatCarried(text)).isGreaterThanOrEqualTo(4);
            }

            members.commit("again", FIVE);
        }
    }
}
