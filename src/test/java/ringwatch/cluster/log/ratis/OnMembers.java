package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.cluster.log.ReplicatedLog;

/** The start of each test on real members: a new log with one entry, led by {@code a}. */
abstract class OnMembers {
    Members members;
    int a;
    int b;
    int c;
    int d;
    int e;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        members = new Members(root, nodes());
        var order = members.found();
        a = order.get(0);
        b = order.get(1);
        c = order.get(2);
        d = order.get(3);
        e = order.get(4);
    }

    int nodes() {
        return Members.SPARE + 1;
    }

    @AfterEach
    void stop() {
        members.close();
    }

    /** Commits once more, and checks that each of these nodes reads exactly these texts before that one. */
    void assertLogHolds(List<Integer> nodes, String... texts) {
        members.commit("last", nodes);
        var expected = Stream.concat(Stream.of(texts), Stream.of("last")).toList();
        nodes.forEach(node -> assertThat(members.texts(node)).as("node " + node).isEqualTo(expected));
    }

    /** Where an idle member's log ends. */
    Place end(int node) {
        long index = ((ReplicatedLog.Entries) members.log(node).read(0, Integer.MAX_VALUE)).through();
        return new Place(members.log(node).state().term(), index);
    }
}
