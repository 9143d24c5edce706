package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Member;
import ringwatch.cluster.mesh.NodeStatus;

class StatusLogTest {
    private static final NodeStatus WELL = status(0, "", 1, "");

    private final List<String> lines = new ArrayList<>();
    private final StatusLog statusLog =
            new StatusLog(Duration.ofMinutes(10), (level, text) -> lines.add(level + " " + text));
    private List<Member> staying = IntStream.range(0, 4)
            .mapToObj(id -> new Member(id, "host", 7400, true))
            .toList();

    @Test
    void eachChangeOfThisNodeIsToldOnce() {
        assertThat(news(status(0, "It warms up", -1, ""))).containsExactly("INFO Node 0 is not ready: It warms up");
        assertThat(news(WELL)).containsExactly("INFO Node 0 is ready", "INFO Node 1 leads the log, in term 7");
        assertThat(news(WELL)).isEmpty();

        var full = status(0, "", 1, "Disks are nearly full");
        assertThat(news(full))
                .singleElement()
                .asString()
                .startsWith("WARN Disks are nearly full, so")
                .contains("retention");
        assertThat(news(full)).isEmpty();
        assertThat(news(WELL)).containsExactly("INFO This node has room again");
    }

    @Test
    void peersAreMissedOnceAndOnlyIfTheyHadAnswered() {
        news(WELL, 1, 2);

        assertThat(news(WELL)).singleElement().asString().startsWith("WARN Nodes [1, 2] do not answer");
        assertThat(news(WELL)).isEmpty();
        assertThat(news(WELL, 2, 3)).containsExactly("INFO Nodes [2] answer again");
        assertThat(news(WELL, 2, 3)).isEmpty();
    }

    @Test
    void aNodeThatWasToldToLeaveIsNotMissed() {
        news(WELL, 1, 2, 3);
        staying = staying.subList(0, 3);

        assertThat(news(WELL, 1, 2)).isEmpty();
    }

    private List<String> news(NodeStatus own, int... heard) {
        lines.clear();
        statusLog.note(
                own, IntStream.of(heard).mapToObj(id -> status(id, "", 1, "")).toList(), staying);
        return lines;
    }

    private static NodeStatus status(int id, String problem, int leader, String shortage) {
        return new NodeStatus(
                id,
                problem,
                7,
                leader,
                true,
                0,
                0,
                0,
                0,
                List.of(),
                0,
                new int[0],
                new int[0],
                0,
                shortage,
                1,
                false,
                true,
                List.of());
    }
}
