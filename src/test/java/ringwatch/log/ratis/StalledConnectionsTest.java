package ringwatch.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledConnectionsTest {
    /** Heartbeats have connections of their own, so such a leader would keep the lead and commit nothing. */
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
