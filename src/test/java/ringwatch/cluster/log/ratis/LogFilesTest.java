package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;
import static ringwatch.cluster.log.ratis.Members.SPARE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.wire.Formats;

/** Each of a member's files may be old, empty, missing or changed by a bit. */
class LogFilesTest extends OnMembers {
    private static final String VOTE = "current/raft-meta";
    private static final String SEATS = "current/raft-meta.conf";

    /** A seat has moved, and no segment tells of it any more. */
    @ParameterizedTest
    @ValueSource(strings = {VOTE, SEATS, "sm"})
    void aSmallFileThatIsSpoiltOnAllMembersAtOnceCostsNoLog(String name) throws IOException {
        var seats = List.of(a, b, c, d, SPARE);
        var firstSeats = Files.readAllBytes(members.file(a, SEATS));
        members.start(SPARE);
        members.seat(seats);
        members.awaitCounting(seats);
        members.stop(e);
        trimAllSoFar(seats);
        members.commit("saved", seats);
        members.stop(seats);

        Map<Integer, CheckedConsumer<Path, IOException>> faults = Map.of(
                a, file -> Files.write(file, firstSeats),
                b, file -> Files.write(file, new byte[0]),
                c, file -> Files.write(file, name.equals("sm") ? new byte[100] : new byte[0]),
                d, file -> flipBitAt(file, Files.size(file) - 2),
                SPARE, Files::delete);
        for (int node : seats) {
            var file = members.file(node, name);
            faults.get(node).accept(name.equals("sm") ? LogFolder.list(file).getFirst() : file);
        }
        members.start(seats);

        assertLogHolds(seats, "saved");
        assertThat(Stream.of(a, b, c, d).flatMap(this::setAside)).isEmpty();
    }

    @Test
    void aBitThatChangesAnAddressOrAnIdAmongTheSeatsCostsNoSeat() throws IOException {
        members.stop(FIVE);
        for (int node : List.of(a, b, c)) {
            flipBitAfter(members.file(node, SEATS), ":" + members.port(e));
        }
        var file = members.file(d, SEATS);
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("\n\u00014", "\n\u0001t"), ISO_8859_1);
        members.start(FIVE);
        members.awaitCounting(FIVE);
        members.stop(List.of(a, d));

        assertLogHolds(List.of(b, c, e), "first");
    }

    /** They then made an empty one in its place, and ended. */
    @Test
    void soundLogsThatAnEarlierReleaseMovedAsideOnAllMembersComeBack() throws IOException {
        trimAllSoFar(FIVE);
        members.commit("saved", FIVE);
        members.stop(FIVE);
        for (int node : FIVE) {
            Files.move(members.file(node, ""), members.folder(node).resolve("damaged"));
            Files.createDirectories(members.file(node, "current"));
            Files.writeString(members.file(node, VOTE), "term=0\nvotedFor=\n");

            MisjudgedLog.putBack(members.folder(node), members.config.id());
        }
        members.start(FIVE);

        assertLogHolds(FIVE, "saved");
    }

    @Test
    void aLogThatHasTakenEntriesIsNotReplacedByOneThatWasMovedAside() throws IOException {
        members.stop(a);
        var aside = Files.createDirectories(members.folder(a).resolve("damaged/current"));

        MisjudgedLog.putBack(members.folder(a), members.config.id());

        assertThat(aside).exists();
        assertThat(members.file(a, VOTE)).exists();
    }

    @Test
    void onlyACallerWithAFormatInCommonIsAnswered() {
        try (var earlier = new Script(members.config, a, b, null);
                var next = new Script(members.config, a, b, new Formats(Formats.NEWEST, 99));
                var later = new Script(members.config, a, b, new Formats(98, 99))) {
            assertThat(earlier.isAnswered()).isFalse();
            assertThat(next.isAnswered()).isTrue();
            assertThat(later.isAnswered()).isFalse();
        }
    }

    /** Those had no checksum for their seats, and no seats in their trim points. */
    @Test
    void theFilesOfEarlierReleasesOpenEvenWithAWrongAddressInAllOfThem() throws IOException {
        trimAllSoFar(FIVE);
        members.commit("saved", FIVE);
        members.stop(FIVE);
        for (int node : FIVE) {
            asOfEarlierReleases(node);
            flipBitAfter(members.file(node, SEATS), ":" + members.port(node == e ? d : e));
        }
        members.start(FIVE);
        members.awaitCounting(FIVE);
        members.stop(List.of(a, b));

        assertLogHolds(List.of(c, d, e), "saved");
        assertThat(FIVE.stream().flatMap(this::setAside)).isEmpty();
    }

    @Test
    void anEarlierReleasesLogWhoseSeatsNothingTellsIsSetAside() throws IOException {
        trimAllSoFar(FIVE);
        members.commit("saved", FIVE);
        members.stop(c);
        asOfEarlierReleases(c);
        Files.write(members.file(c, SEATS), new byte[0]);
        // Any election would have left the seats in them.
        for (var segment : members.segments(c)) {
            Files.delete(segment);
        }
        members.start(c);

        assertLogHolds(FIVE, "saved");
        assertThat(setAside(c)).hasSize(1);
    }

    @Test
    void segmentsThatAreEmptyMissingOrOldAreMadeUpFor() throws IOException {
        var old = Files.copy(members.segments(e).getFirst(), members.folder(e).resolve("copy"));
        var oldName = members.segments(e).getFirst();
        members.fill(FIVE);
        members.commit("saved", FIVE);
        members.stop(List.of(d, e));
        Files.write(members.segments(d).getLast(), new byte[0]);
        Files.move(old, oldName, StandardCopyOption.REPLACE_EXISTING);
        members.start(List.of(d, e));
        members.awaitCounting(FIVE);

        members.stop(List.of(b, c));
        Files.delete(members.segments(b).getFirst());
        Files.write(members.segments(c).getFirst(), new byte[0]);
        members.start(List.of(b, c));

        assertLogHolds(FIVE, "first", "saved");
    }

    /** This member would wait for the others to mend a segment that is merely empty or missing. */
    @Test
    void aLogThatWasSetAsideIsKeptUntilItsReplacementIsWhole() throws IOException {
        members.fill(FIVE);
        members.stop(c);
        members.letArrive(c, _ -> false);
        var spoilt = members.segments(c).getFirst();
        Files.copy(spoilt, spoilt.resolveSibling("log_inprogress_0"));
        members.start(c);
        members.await("c follows", () -> members.log(c).state().leader() >= 0);
        members.stop(c);
        Files.write(spoilt, new byte[0]);
        members.start(c);
        members.await("c follows", () -> members.log(c).state().leader() >= 0);

        assertThat(setAside(c)).hasSize(2);
        members.heal();
        assertLogHolds(FIVE, "first");
        members.await("only the last is left", () -> setAside(c).count() == 1);
    }

    @Test
    void aFolderThatCannotBeReadStopsTheMemberAndIsLeftAsItIs() throws IOException {
        members.stop(c);
        var segments = members.file(c, "current");
        var elsewhere = Files.move(segments, members.folder(c).resolveSibling("mount"));
        Files.createSymbolicLink(segments, elsewhere.resolveSibling("not mounted"));
        members.start(c);

        members.await(
                "c stops or goes on",
                () -> !members.failures().isEmpty() || members.log(c).state().counts());
        assertThat(members.failures()).singleElement().asString().contains(segments.toString());
        assertThat(segments).isSymbolicLink();
        members.failures().clear();
    }

    @Test
    void aMemberWithATrimPointAndNoSegmentsFolderCatchesUp() throws IOException {
        trimAllSoFar(FIVE);
        members.commit("saved", FIVE);
        members.stop(c);
        FileUtils.deleteFully(members.file(c, "current"));
        members.start(c);

        assertLogHolds(FIVE, "saved");
    }

    private void trimAllSoFar(List<Integer> nodes) {
        members.fill(nodes);
        members.commit("trimmed", nodes);
        long point = members.tip(a);
        nodes.forEach(node -> members.log(node).trim(point));
        members.await(
                "it is trimmed",
                () -> nodes.stream().allMatch(node -> members.texts(node).isEmpty()));
    }

    private void asOfEarlierReleases(int node) throws IOException {
        var file = LogFolder.list(members.file(node, "sm")).getFirst();
        var text = file.getFileName()
                .toString()
                .replaceAll("trimmed-(\\d+)-(\\d+)", "ringwatch trim point, format 1: term $1, index $2");
        var checksum = new CRC32C();
        checksum.update(text.getBytes(ISO_8859_1));
        Files.writeString(file, text + ", crc32c " + checksum.getValue() + "\n");
    }

    private Stream<String> setAside(int node) {
        return Stream.of(members.folder(node).toFile().list()).filter(name -> name.startsWith("damaged"));
    }

    private static void flipBitAfter(Path file, String text) throws IOException {
        flipBitAt(file, Files.readString(file, ISO_8859_1).indexOf(text) + text.length() - 1);
    }

    private static void flipBitAt(Path file, long offset) throws IOException {
        var bytes = Files.readAllBytes(file);
        bytes[(int) offset] ^= 1;
        Files.write(file, bytes);
    }
}
