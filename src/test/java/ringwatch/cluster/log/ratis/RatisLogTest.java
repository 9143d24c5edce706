package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.log.ReplicatedLog;

class RatisLogTest extends OnMembers {
    @Test
    void aMemberClosesWhileItsCacheIsAboutToBeEvicted() throws InterruptedException {
        var log = (RaftLogBase) members.replica(e).log();
        var isDue = new CountDownLatch(1);
        ((AwaitToRun) Fields.get(log, "cacheEviction")).close();
        var eviction = new AwaitToRun("eviction", () -> {
            isDue.countDown();
            // Only the closing interrupts this thread.
            Members.pause(Duration.ofMinutes(1));
            log.writeLock().close();
        });
        Fields.set(log, "cacheEviction", eviction.start());
        members.await("the eviction has begun", () -> {
            eviction.signal();
            return isDue.getCount() == 0;
        });

        var closing = Thread.ofPlatform().daemon().start(() -> members.stop(e));

        assertThat(closing.join(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void proposalsKeepTheirOrderAndThreeMembersGoOnCommitting() {
        var texts = IntStream.range(0, 500).mapToObj(Integer::toString).toList();
        members.commit(texts, List.of(a, b, c), FIVE);
        members.stop(List.of(a, b));

        assertLogHolds(
                List.of(c, d, e),
                Stream.concat(Stream.of("first"), texts.stream()).toArray(String[]::new));
        var one = (ReplicatedLog.Entries) members.log(c).read(0, 1);
        assertThat(one.entries())
                .singleElement()
                .extracting(ReplicatedLog.Entry::index)
                .isEqualTo(one.through());
        assertThat(members.log(c).read(9_999, 1)).isEqualTo(new ReplicatedLog.Entries(List.of(), 9_999));
    }

    @Test
    void whatOnlyTwoMembersHoldIsNeverRead() {
        members.cutOff(List.of(a, b));
        members.log(a).append("unsaved".getBytes(UTF_8));
        members.commit("saved", List.of(c, d, e));

        assertThat(members.texts(a)).containsExactly("first");
        assertThat(members.texts(b)).containsExactly("first");
        members.heal();
        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void aCommitIsBelievedOnlyOfTheVeryEntryThatItNames() {
        var agreed = end(c);
        members.stop(List.of(a, b, d, e));
        long lost = agreed.term() + 10;
        try (var deposed = members.script(a, c);
                var successor = members.script(b, c)) {
            assertThat(deposed.append(lost, agreed).join()).isTrue();

            successor.commit(new Place(lost + 1, agreed.index() + 1));
            assertThat(end(c).index()).isEqualTo(agreed.index());

            assertThat(successor.append(lost + 1, agreed).join()).isTrue();
            successor.commit(new Place(lost + 1, agreed.index() + 1));
            assertThat(end(c).index()).isEqualTo(agreed.index() + 1);
        }
    }

    @Test
    void aMemberThatIsCutOffAsItStandsOutOfTurnBeginsOnlyOneTerm() throws IOException {
        var others = List.of(a, b, d, e);
        members.drop(FIVE, FIVE);
        var end = end(c);
        members.stop(others);
        var silent = new ArrayList<ServerSocket>();
        try (var leader = members.script(Members.SPARE, c)) {
            for (int node : others) {
                silent.add(new ServerSocket(members.port(node), 1000, InetAddress.getLoopbackAddress()));
            }
            long term = end.term() + 10;
            assertThat(leader.append(term, end).join()).isTrue();
            members.await(
                    "c stands", () -> leader.heartbeat(term) && leader.handOver(new Place(term, end.index() + 1)));

            members.watch(() -> assertThat(members.log(c).state().term()).isEqualTo(term + 1));
        } finally {
            for (var socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void aMemberPassesOverADeposedLeadersEntriesManyAtATime() {
        var agreed = end(c);
        members.drop(FIVE, FIVE);
        long lost = agreed.term() + 1;
        long next = lost + 1;
        try (var deposed = members.script(Members.SPARE, c);
                var successor = members.script(Members.SPARE, c)) {
            var last = agreed;
            for (int i = 0; i < 100; i++) {
                assertThat(deposed.append(lost, last).join()).isTrue();
                last = new Place(lost, last.index() + 1);
            }

            long from = successor.asksFrom(next, new Place(next, last.index()));
            assertThat(from).isEqualTo(last.index() - Inbox.LONGEST_STEP_BACK);
            assertThat(successor.asksFrom(next, new Place(next, from - 1))).isEqualTo(agreed.index() + 1);
        }
    }

    @Test
    void aMemberWithADeposedLeadersEntriesCatchesUpThoughTheLogIsTrimmedToWhereTheyBegin() {
        members.commit("trimmed", FIVE);
        long point = members.tip(a);
        members.commit("kept", FIVE);
        members.cutOff(List.of(a, b));
        IntStream.range(0, 20).forEach(i -> members.log(a).append(("unsaved " + i).getBytes(UTF_8)));
        var rest = List.of(c, d, e);
        members.commit("saved", rest);
        members.stop(List.of(a, b));
        for (int node : rest) {
            members.log(node).trim(point);
            members.await("it is trimmed", () -> members.log(node).read(0, 1) instanceof ReplicatedLog.Trimmed);
        }
        members.heal();
        members.start(List.of(a, b));
        members.commit("later", FIVE);
        members.stop(List.of(d, e));

        members.commit("last", List.of(a, b, c));
        assertThat(members.texts(a)).endsWith("kept", "saved", "later", "last");
        assertThat(members.texts(b)).endsWith("kept", "saved", "later", "last");
    }

    /** The node halts at any exception that reaches the default handler, and the drill closes five servers at each start. */
    @Test
    void aThreadOfRatisThatDiesIsFatalOnlyWhileItsServerRuns() throws InterruptedException {
        var escaped = new CopyOnWriteArrayList<Throwable>();
        var usual = Thread.getDefaultUncaughtExceptionHandler();
        var ofClosed = ratisThreadsOf(c);
        var ofRunning = ratisThreadsOf(d);
        members.stop(c);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> escaped.add(failure));
        try {
            for (var group : List.of(ofClosed, ofRunning)) {
                Thread.ofPlatform()
                        .group(group)
                        .start(() -> {
                            throw new IllegalStateException(group.equals(ofClosed) ? "closed" : "running");
                        })
                        .join();
            }
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(usual);
        }

        assertThat(escaped).isEmpty();
        assertThat(members.failures()).extracting(Throwable::getMessage).containsExactly("running");
        members.failures().clear();
    }

    private static ThreadGroup ratisThreadsOf(int node) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(node + "@.*StateMachineUpdater"))
                .findFirst()
                .orElseThrow()
                .getThreadGroup();
    }

    @Test
    void theListenerHearsOfCommitsAndOfAHandOver() {
        var heard = new CopyOnWriteArrayList<ReplicatedLog.State>();
        var told = new AtomicBoolean();
        var log = members.log(c);
        long tip = members.tip(c);
        log.onChange(() -> {
            heard.add(log.state());
            if (log.read(tip, 1) instanceof ReplicatedLog.Entries span
                    && !span.entries().isEmpty()) {
                told.set(true);
            }
        });

        members.log(a).handOver();
        members.await(
                "c hears of another leader",
                () -> heard.stream().anyMatch(state -> state.leader() != a && state.leader() != ReplicatedLog.NOBODY));
        members.commit("saved", FIVE);
        members.await("c hears of the entry", told::get);
    }

    @Test
    void aMemberThatCannotWinKeepsNoOtherFromStanding() {
        var others = List.of(b, c, d, e);
        var last = end(b);
        members.drop(FIVE, others);
        members.await("nobody leads", () -> members.leaders(FIVE).isEmpty());

        try (var hopeless = members.script(b, a)) {
            // This outlasts the second in which a member may stand out of turn.
            members.watch(() -> hopeless.askForPreVote(last));
            members.reconnect(a);
            members.await("the only member that all reach leads", () -> {
                hopeless.askForPreVote(last);
                return members.leaders(FIVE).contains(a);
            });
        }

        assertLogHolds(FIVE, "first");
    }

    @Test
    void aMemberThatWasTrimmedPastGetsEveryLaterEntry() throws IOException {
        members.stop(List.of(d, e));
        members.wipe(e);
        members.fill(List.of(a, b, c));
        members.commit("trimmed", List.of(a, b, c));
        long point = members.tip(a);
        members.commit("kept", List.of(a, b, c));
        for (int node : List.of(a, b, c)) {
            members.log(node).trim(point);
            members.await("the disk is freed", () -> isFreedBelow(point, node));
        }
        members.start(List.of(d, e));
        members.commit("later", FIVE);
        members.stop(FIVE);
        members.start(FIVE);

        assertLogHolds(FIVE, "kept", "later");
        for (int node : FIVE) {
            assertThat(members.log(node).read(point - 1, 1)).isEqualTo(new ReplicatedLog.Trimmed());
            assertThat(members.log(node).read(point, 1)).isInstanceOf(ReplicatedLog.Entries.class);
        }
    }

    @Test
    void aSegmentThatCannotBeDeletedStopsItsMember() throws IOException {
        members.fill(FIVE);
        members.commit("trimmed", FIVE);
        long point = members.tip(b);
        members.commit("kept", FIVE);
        var stuck = members.segments(b).getFirst();
        Files.delete(stuck);
        Files.createDirectories(stuck.resolve("in the way"));

        members.log(b).trim(point);

        members.await("the failure is reported", () -> !members.failures().isEmpty());
        assertThat(members.failures())
                .allSatisfy(failure -> assertThat(failure).hasMessageContaining(stuck.toString()));
        members.failures().clear();
    }

    /** Each election starts a segment, so their number says nothing. A closed one is named {@code log_FIRST-LAST}. */
    private boolean isFreedBelow(long point, int node) {
        var segments = members.segments(node);
        long bytes = segments.stream().mapToLong(file -> file.toFile().length()).sum();
        return bytes <= 2L * ReplicatedLog.MAX_ENTRY_BYTES + (1 << 20)
                && segments.stream()
                        .map(file -> file.getFileName().toString().split("-", -1))
                        .noneMatch(name -> name.length == 2 && Long.parseLong(name[1]) < point);
    }
}
