package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.cluster.log.ReplicatedLog;

class BadDisksTest extends OnMembers {
    @Test
    void aFollowerCountsEntriesThatWaitForItsDiskWhenItVotesAndAcknowledgesNoneEarly() {
        var end = end(c);
        members.stop(List.of(a, b, d, e));
        long term = end.term() + 10;
        var first = new Place(term, end.index() + 1);
        var disk = new CompletableFuture<Void>().completeOnTimeout(null, 30, TimeUnit.SECONDS);
        members.beforeEachSync(c, disk::join);

        try (var leader = members.script(a, c);
                var reconnected = members.script(a, c);
                var candidate = members.script(b, c)) {
            var firstAcknowledged = leader.append(term, end);
            var secondAcknowledged = leader.append(term, first);
            leader.heartbeat(term);
            var resentAcknowledged = reconnected.append(term, end);
            reconnected.heartbeat(term);

            assertThat(candidate.winsVote(term + 1, first))
                    .as("a vote for a log without the second entry")
                    .isFalse();
            assertThat(List.of(firstAcknowledged, secondAcknowledged, resentAcknowledged))
                    .noneMatch(CompletableFuture::isDone);
            disk.complete(null);
            assertThat(secondAcknowledged.join()).isTrue();
        } finally {
            disk.complete(null);
        }
    }

    @Test
    void aFollowerAcknowledgesNoEntryThatReplacesADisputedOneBeforeItIsSynced() {
        var agreed = end(c);
        members.stop(List.of(a, b, d, e));
        long lost = agreed.term() + 10;
        long next = lost + 1;
        var syncs = new Semaphore(0);

        try (var deposed = members.script(a, c);
                var successor = members.script(b, c)) {
            var last = agreed;
            for (int i = 0; i < 5; i++) {
                assertThat(deposed.append(lost, last).join()).isTrue();
                last = new Place(lost, last.index() + 1);
            }
            members.beforeEachSync(c, syncs::acquireUninterruptibly);
            var _ = deposed.append(lost, last);
            members.await("the disk is busy", syncs::hasQueuedThreads);
            var first = successor.append(next, agreed);
            var second = successor.append(next, new Place(next, agreed.index() + 1));
            assertThat(successor.holdsThrough(next, new Place(next, agreed.index() + 2)))
                    .isLessThanOrEqualTo(agreed.index());
            syncs.release();

            members.watch(() -> assertThat(List.of(first, second)).noneMatch(reply -> reply.getNow(false)));
            syncs.release();
            assertThat(second.join()).isTrue();
        } finally {
            syncs.release(1000);
        }
    }

    @Test
    void aLeaderWithASlowDiskSaysSoAndHandsOverToTheMemberThatAsks() {
        int slow = members.leader(FIVE);
        int heir = (slow + 2) % FIVE.size();
        members.beforeEachSync(slow, () -> Members.pause(Duration.ofMillis(50)));

        members.await("it knows of its disk", () -> {
            members.leaders(FIVE).forEach(leader -> members.log(leader).append(new byte[100]));
            return members.log(slow).diskLagNanos() >= Duration.ofMillis(30).toNanos();
        });
        members.await("the member that asked leads", () -> {
            members.log(heir).handOver(heir);
            return members.leaders(FIVE).contains(heir);
        });
        assertLogHolds(FIVE, "first");
    }

    @Test
    void theFollowersReplaceALeaderWhoseDiskIsStuck() {
        int stuck = members.leader(FIVE);
        var others = FIVE.stream().filter(node -> node != stuck).toList();
        var disk = new CompletableFuture<Void>().completeOnTimeout(null, 60, TimeUnit.SECONDS);
        members.beforeEachSync(stuck, disk::join);

        try {
            members.log(stuck).append(new byte[100]);
            members.commit("saved", others);
        } finally {
            disk.complete(null);
        }
        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void aFailedSyncIsFatal() {
        members.beforeEachSync(c, () -> {
            throw new IOException("No space left on device");
        });
        members.commit("saved", List.of(a, b, d, e));

        members.await("c stops", () -> !members.failures().isEmpty());
        assertThat(members.failures().removeFirst()).hasMessageContaining("No space left");
        assertThat(members.log(c).state().counts()).isFalse();
        assertThat(members.texts(c)).containsExactly("first");
    }

    @Test
    void aMemberWithACorruptSegmentMendsIt() throws IOException {
        members.fill(FIVE);
        members.commit("saved", FIVE);
        members.stop(c);
        var largest = largestClosedSegment(c);
        var sound = Files.readAllBytes(largest);
        overwrite(largest, Files.size(largest) / 2);
        members.start(c);

        assertLogHolds(FIVE, "first", "saved");
        assertThat(Arrays.mismatch(Files.readAllBytes(largest), sound)).isEqualTo(-1);
        assertThat(members.folder(c).resolve("damaged")).doesNotExist();
    }

    @Test
    void damageInAnOldSegmentIsMendedThoughNothingReadsItAndOnlyThreeMembersRun() throws IOException {
        members.fill(FIVE);
        members.commit("saved", FIVE);
        members.stop(List.of(d, e));

        assertRotIsMended(List.of(c));

        members.commit("mended", List.of(a, b, c));
        members.stop(c);
        members.start(List.of(c, d, e));
        assertLogHolds(FIVE, "first", "saved", "mended");
        assertThat(members.folder(c).resolve("damaged")).doesNotExist();
    }

    /** Each has lost another segment than its neighbour. */
    @Test
    void membersThatAllStartWithARottenSegmentMendEachOther() throws IOException {
        var segments = List.of(closeSegments("saved"), closeSegments("more"));
        members.stop(FIVE);
        for (int node : FIVE) {
            var segment = segments.get(node % 2).get(node);
            overwrite(segment, Files.size(segment) - 10);
        }
        members.start(FIVE);

        assertLogHolds(FIVE, "first", "saved", "after saved", "more", "after more");
    }

    /** No copy is sound up to the last entry, and the damage in c's comes after that in all others. */
    @Test
    void membersWithRotInDifferentEntriesOfTheSameSegmentMendEachOther() throws IOException {
        var texts = List.of("one rotten entry", "another rotten entry", "saved");
        members.commit(texts, FIVE);
        closeSegments("saved");
        members.stop(FIVE);
        for (int node : FIVE) {
            for (var segment : members.segments(node)) {
                int at = Files.readString(segment, ISO_8859_1).indexOf(texts.get(node == c ? 1 : 0));
                if (at >= 0) {
                    overwrite(segment, at);
                }
            }
        }
        members.start(FIVE);

        assertLogHolds(FIVE, "first", "one rotten entry", "another rotten entry", "saved", "after saved");
        assertThat(FIVE).noneMatch(this::hasSetItsLogAside);
    }

    /** Each is the last of its term, so nothing in the member's own files tells that term. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threeMembersKeepTheirLogsThoughTheSegmentsOfTwoTermsAreGone(boolean areEmptied) throws IOException {
        closeSegments("kept");
        var segments = List.of(closeSegments("saved"), closeSegments("more"));
        members.stop(FIVE);
        for (int node : List.of(a, b, c)) {
            for (var ofTerm : segments) {
                Files.delete(ofTerm.get(node));
                if (areEmptied) {
                    Files.createFile(ofTerm.get(node));
                }
            }
        }
        members.start(FIVE);

        assertLogHolds(FIVE, "first", "kept", "after kept", "saved", "after saved", "more", "after more");
        assertThat(FIVE).noneMatch(this::hasSetItsLogAside);
    }

    @Test
    void neighbouringGapsWithinATermAreFilled() throws IOException {
        long term;
        do {
            term = members.log(members.leader(FIVE)).state().term();
            for (var text : List.of("before", "saved", "more", "after")) {
                members.commit(text + " in " + term, FIVE);
            }
        } while (term != members.log(members.leader(FIVE)).state().term());
        var texts = members.texts(a);
        closeSegments("last");
        members.stop(FIVE);
        for (int node : FIVE) {
            loseAsASegment(node, (node % 2 == 0 ? "saved in " : "more in ") + term);
        }
        members.start(FIVE);

        members.await(
                "a log is set aside, or all count",
                () -> FIVE.stream()
                                .anyMatch(node ->
                                        Files.exists(members.folder(node).resolve("damaged")))
                        || FIVE.stream()
                                .allMatch(node -> members.log(node).state().counts()));
        assertThat(FIVE).noneMatch(this::hasSetItsLogAside);
        members.commit("mended", FIVE);
        assertThat(FIVE).allSatisfy(node -> assertThat(members.texts(node)).containsSequence(texts));
    }

    /** As if that entry had filled a segment, which then went missing. */
    private void loseAsASegment(int node, String text) throws IOException {
        for (var file : members.segments(node)) {
            var entries = new ArrayList<LogEntryProto>();
            for (var bytes : SegmentContent.of(Files.readAllBytes(file)).entries()) {
                entries.add(LogEntryProto.parseFrom(bytes));
            }
            for (int at = 0; at < entries.size(); at++) {
                if (entries.get(at).toByteString().toString(ISO_8859_1).contains(text)) {
                    Files.delete(file);
                    for (var part : List.of(entries.subList(0, at), entries.subList(at + 1, entries.size()))) {
                        var name = "log_" + part.getFirst().getIndex() + "-"
                                + part.getLast().getIndex();
                        Files.write(file.resolveSibling(name), SegmentContent.encode(part));
                    }
                    return;
                }
            }
        }
        throw new IllegalStateException("No segment has " + text);
    }

    @Test
    void neighbouringGapsAreFilled() throws IOException {
        closeSegments("kept");
        var segments = List.of(closeSegments("saved"), closeSegments("more"));
        members.stop(FIVE);
        for (int node : FIVE) {
            var first = segments.getFirst().get(node);
            var all = members.segments(node).stream()
                    .sorted(Comparator.comparingLong(BadDisksTest::firstIndex))
                    .toList();
            // A further election leaves a segment between the two, which would keep the gaps apart.
            var next = all.subList(
                    all.indexOf(first) + 1, all.indexOf(segments.getLast().get(node)) + 1);
            for (var segment : node % 2 == 0 ? List.of(first) : next) {
                Files.delete(segment);
            }
        }
        members.start(FIVE);

        assertLogHolds(FIVE, "first", "kept", "after kept", "saved", "after saved", "more", "after more");
        assertThat(FIVE).noneMatch(this::hasSetItsLogAside);
    }

    @Test
    void threeMembersWithTheSameGapWaitForTheTwoThatAreLate() throws IOException {
        var three = List.of(a, b, c);
        startWithAGap(three);

        members.await("they say for whom they wait", () -> three.stream().allMatch(node -> waitsForJust(node, d, e)));
        assertThat(three).noneMatch(this::hasSetItsLogAside);
        members.start(List.of(d, e));

        assertLogHolds(FIVE, "first", "kept", "after kept", "saved", "after saved");
        assertThat(FIVE).noneMatch(this::hasSetItsLogAside);
    }

    @Test
    void aMemberGivesItsLogUpOnceTheLastThatCouldMendItIsDeclaredLost() throws IOException {
        var segments = closeSegments("saved");
        members.stop(List.of(c, e));
        overwrite(segments.get(c), 5);
        for (int node : List.of(a, b, d)) {
            members.log(node).trim(members.tip(node) - 1);
            members.await("it is trimmed", () -> Files.notExists(segments.get(node)));
        }
        members.stop(List.of(a, b, d));
        var rest = List.of(a, b, c, d);
        members.start(rest);
        members.await("c says for whom it waits", () -> waitsForJust(c, e));
        assertThat(hasSetItsLogAside(c)).isFalse();

        rest.forEach(node -> members.log(node).declareLost(e));

        members.awaitCounting(rest);
        assertThat(hasSetItsLogAside(c)).isTrue();
    }

    /** The entries that d offers are those of a leader that fell, at the indexes of the lost ones. */
    @Test
    void aGapIsNotFilledWithEntriesThatWereNeverCommitted() throws IOException {
        var stale = startWithAGap(List.of(a, b, c)).get(d);
        var entries = new ArrayList<LogEntryProto>();
        for (var bytes : SegmentContent.of(Files.readAllBytes(stale)).entries()) {
            var entry = LogEntryProto.parseFrom(bytes);
            entries.add(entry.toBuilder().setTerm(entry.getTerm() - 1).build());
        }
        Files.write(stale, SegmentContent.encode(entries));
        var later = members.segments(d).stream()
                .filter(file -> firstIndex(file) > firstIndex(stale))
                .toList();
        for (var file : later) {
            Files.delete(file);
        }
        members.start(d);

        members.await("they wait for the only sound copy", () -> waitsForJust(a, e));
        assertThat(members.segments(a)).noneMatch(file -> firstIndex(file) == firstIndex(stale));
        members.start(e);
        assertLogHolds(FIVE, "first", "kept", "after kept", "saved", "after saved");
    }

    /** Gives each member's segment, which only those that stay down still have. */
    private List<Path> startWithAGap(List<Integer> nodes) throws IOException {
        closeSegments("kept");
        var segments = closeSegments("saved");
        members.stop(FIVE);
        for (int node : nodes) {
            Files.delete(segments.get(node));
        }
        members.start(nodes);
        return segments;
    }

    private boolean waitsForJust(int node, Integer... others) {
        return Set.copyOf(members.log(node).state().waitingFor()).equals(Set.of(others));
    }

    private boolean hasSetItsLogAside(int node) {
        return Files.exists(members.folder(node).resolve("damaged"));
    }

    @Test
    void aGapAfterAnEntryThatNobodyElseHasIsNotFilled() throws IOException {
        var before = closeSegments("kept").get(c);
        var missing = closeSegments("saved").get(c);
        members.stop(c);
        var entries = new ArrayList<LogEntryProto>();
        for (var bytes : SegmentContent.of(Files.readAllBytes(before)).entries()) {
            var entry = LogEntryProto.parseFrom(bytes);
            entries.add(entry.toBuilder().setTerm(entry.getTerm() + 1).build());
        }
        Files.write(before, SegmentContent.encode(entries));
        for (var segment : members.segments(c)) {
            if (firstIndex(segment) > firstIndex(before) && firstIndex(segment) <= firstIndex(missing)) {
                Files.delete(segment);
            }
        }
        members.start(c);

        assertLogHolds(FIVE, "first", "kept", "after kept", "saved", "after saved");
        assertThat(members.folder(c).resolve("damaged")).exists();
    }

    @Test
    void theLastSegmentOfATermIsMendedThoughItsFirstEntryIsLost() throws IOException {
        var segment = closeSegments("saved").get(c);
        members.stop(c);
        overwrite(segment, 5);
        members.start(c);

        assertLogHolds(FIVE, "first", "saved", "after saved");
        assertThat(members.folder(c).resolve("damaged")).doesNotExist();
    }

    @Test
    void aMemberWhoseRottenSegmentTheOthersHaveTrimmedSetsItsLogAside() throws IOException {
        var segments = closeSegments("saved");
        members.stop(c);
        overwrite(segments.get(c), 5);
        for (int node : List.of(a, b, d, e)) {
            members.log(node).trim(members.tip(node) - 1);
            members.await("it is trimmed", () -> Files.notExists(segments.get(node)));
        }
        members.start(c);

        members.await("c counts", () -> members.log(c).state().counts());
        assertThat(members.folder(c).resolve("damaged")).exists();
    }

    @Test
    void fourOfSixDoNotWaitWithOneWhoseRottenSegmentOnlyTheDeadSixthMayHave() throws IOException {
        var segments = closeSegments("saved");
        var six = List.of(a, b, c, d, e, Members.SPARE);
        members.start(Members.SPARE);
        members.moveSeats(six);
        members.stop(c);
        overwrite(segments.get(c), 5);
        for (int node : List.of(a, b, d, e)) {
            members.log(node).trim(members.tip(node));
            members.await("it is trimmed", () -> Files.notExists(segments.get(node)));
        }
        members.stop(List.of(a, b, d, e, Members.SPARE));

        members.start(FIVE);

        members.commit("last", FIVE);
        assertThat(hasSetItsLogAside(c)).isTrue();
    }

    /** As when shared storage fails every read for a while. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageThatStrikesAllAndThenPassesCostsNoLog(boolean isFetched) throws IOException {
        var segments = closeSegments("saved");
        members.stop(FIVE);
        var sound = new LinkedHashMap<Path, byte[]>();
        for (int node : FIVE) {
            var file = isFetched ? segments.get(node) : openSegment(node);
            sound.put(file, Files.readAllBytes(file));
            if (isFetched) {
                overwrite(file, 5);
            } else {
                Files.copy(segments.get(node), file, StandardCopyOption.REPLACE_EXISTING);
            }
        }
        members.start(FIVE);
        members.await("none can be mended", () -> FIVE.stream().allMatch(members::isStuck));

        for (var file : sound.entrySet()) {
            LogFolder.replace(file.getKey(), file.getValue());
        }

        assertLogHolds(FIVE, "first", "saved", "after saved");
    }

    /** Ratis keeps at most eight segments in memory. */
    @Test
    void aSegmentThatAReaderFailsOnIsMendedWhileOnlyThreeMembersRun() throws IOException {
        for (int i = 0; i < 4; i++) {
            members.fill(FIVE);
        }
        members.stop(List.of(d, e));
        var segment = largeClosedSegments(c).getFirst();
        var sound = Files.readAllBytes(segment);
        overwrite(segment, sound.length / 2);
        Files.setLastModifiedTime(segment, FileTime.from(Instant.now().minusSeconds(60)));
        long rotten = segment.toFile().lastModified();

        members.await("it is written anew", () -> {
            var _ = members.texts(c);
            return segment.toFile().lastModified() != rotten
                    || !members.failures().isEmpty();
        });

        assertThat(members.failures()).isEmpty();
        assertThat(Arrays.mismatch(Files.readAllBytes(segment), sound)).isEqualTo(-1);
        members.commit("saved", List.of(a, b, c));
        assertLogHolds(List.of(a, b, c), "first", "saved");
    }

    @ParameterizedTest
    @CsvSource({"moved over, 0", "written over, 0", "deleted, 0", "moved over, 2", "written over, 2"})
    void aMemberStopsWhenOneOfItsSegmentsIsReplaced(String how, int laterSegments) throws IOException {
        var closed = closeSegments("saved").get(c);
        var texts = new ArrayList<>(List.of("first", "saved", "after saved"));
        var copy = members.folder(c).resolve("copy");
        Path open;
        // An election closes the segment.
        do {
            open = openSegment(c);
            Files.copy(open, copy, StandardCopyOption.REPLACE_EXISTING);
            texts.add("newest " + texts.size());
            members.commit(texts.getLast(), FIVE);
        } while (!openSegment(c).equals(open));

        switch (how) {
            case "moved over" -> Files.move(copy, open, StandardCopyOption.REPLACE_EXISTING);
            case "written over" -> Files.write(open, Files.readAllBytes(copy));
            default -> Files.delete(closed);
        }
        for (int i = 0; i < laterSegments; i++) {
            members.log(members.leader(FIVE)).append(new byte[ReplicatedLog.MAX_ENTRY_BYTES]);
        }

        members.await("c stops", () -> !members.failures().isEmpty());
        assertThat(members.failures().removeFirst()).hasMessageContaining("while this node ran");
        members.stop(c);
        members.start(c);
        assertLogHolds(FIVE, texts.toArray(String[]::new));
    }

    /** Commits a text, and another in a new term. Gives each member's segment with the first. */
    private List<Path> closeSegments(String text) throws IOException {
        members.commit(text, FIVE);
        long index = members.tip(a);
        members.stop(FIVE);
        members.start(FIVE);
        members.commit("after " + text, FIVE);
        var closed = new ArrayList<Path>();
        for (int node : FIVE) {
            closed.add(members.segments(node).stream()
                    .filter(file -> firstIndex(file) <= index)
                    .max(Comparator.comparingLong(BadDisksTest::firstIndex))
                    .orElseThrow());
        }
        return closed;
    }

    private List<Path> largeClosedSegments(int node) throws IOException {
        return members.segments(node).stream()
                .filter(file -> !isOpen(file) && file.toFile().length() > 1 << 20)
                .sorted(Comparator.comparingLong(BadDisksTest::firstIndex))
                .toList();
    }

    private static long firstIndex(Path segment) {
        return Long.parseLong(segment.getFileName().toString().replaceAll("\\D*(\\d+).*", "$1"));
    }

    private Path openSegment(int node) throws IOException {
        return members.segments(node).stream()
                .filter(BadDisksTest::isOpen)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void oneSoundCopyOfASegmentMendsTheOtherFour() throws IOException {
        members.fill(FIVE);
        members.commit("saved", FIVE);

        assertRotIsMended(FIVE.subList(0, 4));

        assertLogHolds(FIVE, "first", "saved");
    }

    private void assertRotIsMended(List<Integer> nodes) throws IOException {
        var sound = new LinkedHashMap<Path, byte[]>();
        for (int node : nodes) {
            var largest = largestClosedSegment(node);
            sound.put(largest, Files.readAllBytes(largest));
            overwrite(largest, Files.size(largest) / 2);
            for (var segment : members.segments(node)) {
                if (!isOpen(segment)) {
                    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
                }
            }
        }
        for (var file : sound.keySet()) {
            members.await(
                    file + " is written anew",
                    () -> file.toFile().lastModified() > 0
                            || !members.failures().isEmpty());
            assertThat(members.failures()).isEmpty();
            assertThat(Arrays.mismatch(Files.readAllBytes(file), sound.get(file)))
                    .isEqualTo(-1);
        }
    }

    @Test
    void aPowerCutThatTearsEveryLastSegmentLosesNothingCommitted() throws IOException {
        members.stop(FIVE);
        for (int node : FIVE) {
            var open = openSegment(node);
            overwrite(open, Files.size(open));
        }
        members.start(FIVE);

        assertLogHolds(FIVE, "first");
    }

    private Path largestClosedSegment(int node) throws IOException {
        return members.segments(node).stream()
                .max(Comparator.comparingLong(
                        file -> isOpen(file) ? 0 : file.toFile().length()))
                .orElseThrow();
    }

    private static boolean isOpen(Path segment) {
        return segment.getFileName().toString().contains("inprogress");
    }

    private static void overwrite(Path file, long offset) throws IOException {
        try (var out = new RandomAccessFile(file.toFile(), "rw")) {
            out.seek(offset);
            out.write(new byte[] {3, 1, 4, 1, 5, 9, 2, 6, 5, 3});
        }
    }
}
