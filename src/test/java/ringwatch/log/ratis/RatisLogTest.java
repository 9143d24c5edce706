package ringwatch.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisLogTest {
    @TempDir
    Path root;

    @Test
    void entriesOutliveTheLeaderAndARestart() throws IOException {
        try (var members = new Members(root)) {
            var order = members.found();
            members.stop(order.subList(0, 2));
            members.commit("second", order.subList(2, 5));
            members.stop(order.subList(2, 5));
            members.start(FIVE);
            members.commit("third", FIVE);
            assertThat(members.texts(0)).containsExactly("first", "second", "third");
            long index = members.entries(0).get(1).index();
            members.log(0).trim(index);
            members.await("trimmed", () -> members.texts(0).equals(List.of("third")));
        }
    }
}
