package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Member;

class ElectionDrillTest {
    @Test
    void electsALeaderAndLetsGoOfItsPorts(@TempDir Path folder) throws IOException {
        var members = Members.FIVE.stream()
                .map(node -> new Member(node, "127.0.0.1", Members.freePort() - 2, true))
                .toList();

        for (var run : new String[] {"first", "second"}) {
            var config = Members.config(UUID.randomUUID(), members);
            assertThat(ElectionDrill.run(config, Optional.empty(), folder.resolve(run)))
                    .isPositive();
        }
    }
}
