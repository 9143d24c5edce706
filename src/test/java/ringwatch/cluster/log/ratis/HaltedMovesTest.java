package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.cluster.log.ratis.HaltedMove.Entry;

/** Each kind of move is halted after each member's write of each of its entries, and then meets each fault. */
class HaltedMovesTest {
    /** The members mostly wait, but those that get no core for 300 ms elect nobody. */
    private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

    @TempDir
    Path root;

    /** The leader's site comes early among the holders, since what it holds is lost with it. */
    enum Kind {
        JOINING("abcde", "abcdef", "abc", "f", "bcde"),
        LEAVING("abcdef", "abcde", "abcf", "f", "bcde"),
        ONE_OF_FIVE_MOVES("abcde", "abcdf", "abe", "ef", "bcd"),
        ONE_OF_SIX_MOVES("abcdef", "abcdeg", "abcf", "fg", "bcde"),
        /** The site of e and f gets no entry until the fault. */
        GIVING_UP_A_SITES_SEAT("abcdef", "abcde", "abcd", "", "bcd");

        final String from;
        final String to;
        final String holders;
        final String movers;
        final String others;

        Kind(String from, String to, String holders, String movers, String others) {
            this.from = from;
            this.to = to;
            this.holders = holders;
            this.movers = movers;
            this.others = others;
        }
    }

    enum Fault {
        THE_LEADERS_SITE_IS_LOST,
        THE_LEADER_DIES_WITH_THE_LAST_TO_WRITE,
        /** The leader's disk lacks all of the move. */
        THE_POWER_FAILS
    }

    /** Who has the move's beginning, and who its end, each in the order of their writes. */
    private record Halt(String begun, String ended) {}

    @ParameterizedTest
    @EnumSource
    void aLeaderIsElectedAndNothingIsLost(Kind kind) {
        var trials = new ArrayList<CompletableFuture<Optional<String>>>();
        try (var pool = Executors.newFixedThreadPool(AT_ONCE)) {
            for (var halt : haltsOf(kind)) {
                for (var fault : Fault.values()) {
                    trials.add(CompletableFuture.supplyAsync(() -> failureOf(kind, halt, fault), pool));
                }
            }
        }

        assertThat(trials.stream().flatMap(trial -> trial.join().stream())).isEmpty();
    }

    @Test
    void aMoveThatItsLeaverTookBackIsMadeAgain() throws IOException {
        try (var move = halted(Kind.ONE_OF_FIVE_MOVES, new Halt("e", ""))) {
            move.members.stop(move.nodes("ab"));
            move.members.heal();

            var rest = move.nodes("cdf");
            move.members.await(
                    "the move has ended",
                    () -> rest.stream()
                            .allMatch(node -> move.members.replica(node).committedSeats().stream()
                                    .sorted()
                                    .toList()
                                    .equals(move.nodes("abcdf").stream()
                                            .sorted()
                                            .toList())));
            move.members.commit("last", rest);
            assertThat(move.members.texts(rest.getLast())).contains("saved");
        }
    }

    /** The three others are a majority of the old seats, and know of no move. */
    @Test
    void threeOfTheNewSeatsCommitNothingBeforeTheOldOnesHaveTheMove() throws IOException {
        try (var move = halted(Kind.ONE_OF_FIVE_MOVES, new Halt("bf", ""))) {
            var members = move.members;
            var unaware = move.nodes("cde");
            var aware = move.nodes("abf");
            var first = members.replica(aware.getFirst());
            long term = first.info().getCurrentTerm();
            aware.forEach(node -> members.letArrive(node, _ -> true));
            members.stop(aware.getFirst());
            members.undrop(aware, move.everyone());
            members.start(aware.getFirst());
            members.await(
                    "one that has the move is elected",
                    () -> aware.stream()
                            .map(members::replica)
                            .anyMatch(replica -> replica != null
                                    && replica.info().isLeader()
                                    && replica.info().getCurrentTerm() > term));

            members.assertNoLeader(aware);

            members.heal();
            members.commit(List.of("last"), move.nodes("abcd"), move.everyone());
            assertThat(members.texts(unaware.getFirst())).contains("saved");
        }
    }

    private static List<Halt> haltsOf(Kind kind) {
        var halts = new LinkedHashSet<Halt>();
        var backwards = new StringBuilder(kind.movers).reverse();
        for (var order : List.of(kind.movers + kind.others, kind.others + backwards)) {
            for (int count = 0; count <= order.length(); count++) {
                halts.add(new Halt(order.substring(0, count), ""));
            }
        }
        var seated = (kind.movers + kind.others).replaceAll("[^" + kind.to + "]", "");
        for (int count = 1; count <= seated.length(); count++) {
            halts.add(new Halt(kind.movers + kind.others, seated.substring(0, count)));
        }
        return List.copyOf(halts);
    }

    /** Those that move also get the late entry, which makes their logs the longest. */
    private HaltedMove halted(Kind kind, Halt halt) throws IOException {
        var move = new HaltedMove(Files.createTempDirectory(root, "move"), kind.from, kind.to, kind.holders);
        for (char member : halt.begun.toCharArray()) {
            boolean isLate = kind.movers.indexOf(member) >= 0 || !halt.ended.isEmpty();
            move.deliver(member, isLate ? Entry.LATE : Entry.BEGINNING);
        }
        for (char member : halt.ended.toCharArray()) {
            move.deliver(member, Entry.END);
        }
        return move;
    }

    private Optional<String> failureOf(Kind kind, Halt halt, Fault fault) {
        try (var move = halted(kind, halt)) {
            var members = move.members;
            var writers = (halt.begun.isEmpty() ? "c" : halt.begun) + halt.ended;
            var dead = move.nodes(
                    switch (fault) {
                        case THE_LEADERS_SITE_IS_LOST -> "ab";
                        case THE_LEADER_DIES_WITH_THE_LAST_TO_WRITE -> "a" + writers.charAt(writers.length() - 1);
                        case THE_POWER_FAILS -> "";
                    });
            members.stop(dead.isEmpty() ? move.everyone() : dead);
            members.heal();
            if (dead.isEmpty()) {
                members.rollBack(move.nodes("a").getFirst());
                members.start(move.everyone());
            }

            var alive = move.everyone().stream()
                    .filter(node -> !dead.contains(node))
                    .toList();
            var readers = move.staying().stream().filter(alive::contains).toList();
            members.commit(List.of("last"), readers, alive);
            for (int reader : readers) {
                assertThat(members.texts(reader))
                        .containsSubsequence("first", "saved", "last")
                        .isEqualTo(members.texts(readers.getFirst()));
            }
            return Optional.empty();
        } catch (IOException | AssertionError failure) {
            return Optional.of(halt + ", " + fault + ": " + failure + "\n");
        }
    }
}
