package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowVotesTest {
    /** As on starved cores. */
    @Test
    void membersThatAnswerSlowlyStillElectALeader(@TempDir Path root) throws IOException {
        try (var switchboard = new Switchboard();
                var members = new Members(root, FIVE.size())) {
            members.callThrough(switchboard);
            var order = members.found();

            switchboard.delayEachWay(Duration.ofMillis(200));
            members.stop(order.getFirst());
            Members.pause(Duration.ofSeconds(8));

            var survivors = order.subList(1, order.size());
            assertThat(members.leaders(survivors)).isNotEmpty();
            members.commit("saved", survivors);

            members.stop(survivors);
            members.start(FIVE);
            members.commit("after a start", FIVE);
            assertThat(members.texts(0)).containsExactly("first", "saved", "after a start");
        }
    }
}
