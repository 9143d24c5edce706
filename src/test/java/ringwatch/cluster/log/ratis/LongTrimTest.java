package ringwatch.cluster.log.ratis;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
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

            members.await(
                    "a step before the last to show",
                    () -> created.pollEvents().stream()
                            .map(event -> event.context().toString())
                            .anyMatch(name -> name.matches("trimmed-\\d+-\\d+") && !name.endsWith("-" + point)));
        }
        assertThat(members.log(b).read(point, 1)).isInstanceOf(ReplicatedLog.Entries.class);
    }

    /** A seat that was lent while a site was away goes back before the log is trimmed. */
    @Test
    void aFormerMemberGivesBackTheRoomOfItsLogAndCanBeSeatedAgain() throws IOException {
        members.fill(FIVE);
        members.fill(FIVE);
        var oldest = members.segments(e).getFirst();
        var seats = List.of(a, b, c, d, Members.SPARE);
        members.start(Members.SPARE);
        members.moveSeats(seats);
        members.await("e has no seat", () -> !members.log(e).state().seated());
        members.commit("trimmed", seats);
        long point = members.tip(a);

        members.log(Members.SPARE).trim(point);
        FIVE.forEach(node -> members.log(node).trim(point));

        members.await("e has trimmed", () -> Files.notExists(oldest));
        members.stop(e);
        members.start(e);
        members.moveSeats(FIVE);
        members.stop(List.of(a, b));
        assertLogHolds(List.of(c, d, e));
    }
}
