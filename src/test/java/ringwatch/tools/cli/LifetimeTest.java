package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Member;

class LifetimeTest {
    @Test
    void theSmallerRoomEndsAClusterAndNodesShareTheirHost() {
        var twoOnEach = IntStream.range(0, 11)
                .mapToObj(id -> new Member(id, "host" + id / 2, 7400, id < 6))
                .toList();

        assertThat(Lifetime.planned(twoOnEach, 205_000_000_000L, 1L << 40))
                .contains("about 800 million", "46 days at 200", "7.4 hours at 30,000");
    }
}
