package ringwatch.cluster.log.ratis;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.log.ReplicatedLog;

class LongTrimTest extends OnMembers {
    /** No entry is written while a step's files are deleted. */
    @Test
    void aLongLogIsTrimmedInStepsAndAllTheWay() throws IOException {
        for (int i = 0; i < 4; i++) {
            members.fill(FIVE);
        }
        members.commit("trimmed", FIVE);
        long point = members.tip(b);
        members.commit("kept", FIVE);
        var points = Files.createDirectories(
                members.segments(b).getFirst().resolve("../../sm").normalize());

        try (var watch = points.getFileSystem().newWatchService()) {
            var created = points.register(watch, ENTRY_CREATE);
            members.log(b).trim(point);
            members.await("it is trimmed", () -> members.log(b).read(point - 1, 1) instanceof ReplicatedLog.Trimmed);

            assertThat(created.pollEvents())
                    .map(event -> event.context().toString())
                    .anyMatch(name -> name.matches("trimmed-\\d+-\\d+") && !name.endsWith("-" + point));
        }
        assertThat(members.log(b).read(point, 1)).isInstanceOf(ReplicatedLog.Entries.class);
    }
}
