package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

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
    void aMemberWithACorruptSegmentSetsItsLogAsideAndCatchesUp() throws IOException {
        members.fill(FIVE);
        members.commit("saved", FIVE);
        members.stop(c);
        var largest = largestClosedSegment(c);
        overwrite(largest, Files.size(largest) / 2);
        members.start(c);

        assertLogHolds(FIVE, "first", "saved");
        assertThat(members.folder(c).resolve("damaged/current").resolve(largest.getFileName()))
                .exists();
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
            members.log(node).useFormat(() -> 5);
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
            var open = members.segments(node).stream()
                    .filter(BadDisksTest::isOpen)
                    .findFirst()
                    .orElseThrow();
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
