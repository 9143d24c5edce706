package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/**
 * Lets a move of seats outlive its leader. Whichever member then has the longest log can stand, and every other can {@link Voter vote}.
 * The winner commits under both sets of seats, and only then ends the move or takes it back.
 */
final class Moves {
    private Moves() {}

    /**
     * After each change of a member's log. Ratis would close one that stands without a seat. And it would keep one that starts during
     * its own move from standing until a leader calls.
     */
    static void standOnlyIfSeated(RaftServer.Division division, boolean isSeated) throws IOException {
        synchronized (division) {
            var info = division.getInfo();
            Fields.call(Fields.get(division, "role"), "setLeaderElectionPause", !isSeated);
            if (info.getLifeCycleState() == LifeCycle.State.STARTING) {
                Fields.call(division, "startAsPeer", RaftPeerRole.FOLLOWER);
            } else if (isSeated && info.isCandidate()) {
                // Its timer ran out while it could not stand.
                Fields.call(division, "changeToFollowerAndPersistMetadata", info.getCurrentTerm(), false, "a seat");
            }
        }
    }

    /**
     * Lets a member whose seat is ending stand, by swapping the two sets of seats in its memory. An election needs the same votes
     * either way. If it wins it goes back to the old seats, so a leader still always has one.
     */
    static boolean turnBack(RaftServer.Division division) {
        synchronized (division) {
            var seats = division.getRaftConf();
            if (!Seating.of(seats).isEndingFor(Seat.node(division.getId()))) {
                return false;
            }
            var next = Fields.get(seats, "conf");
            Fields.set(seats, "conf", Fields.get(seats, "oldConf"));
            Fields.set(seats, "oldConf", next);
            return true;
        }
    }

    /**
     * Before a new leader's first entry, which repeats the seats. Ratis leaves the old set out of it, though the move may not be committed.
     * Three of the new five could then commit, while three of the old five that know of no move elect another leader.
     */
    static void keepBothSets(RaftServer.Division division, LeaderState leader) {
        var log = division.getRaftLog();
        var old = Fields.find(division.getRaftConf(), "oldConf");
        InvocationHandler untilTheFirstEntry = (_, method, arguments) -> {
            if (method.getName().equals("append") && arguments[1] instanceof RaftConfiguration first) {
                Fields.set(first, "oldConf", old.orElseThrow());
                Fields.set(leader, "raftLog", log);
            }
            method.setAccessible(true);
            return method.invoke(log, arguments);
        };
        if (old.isPresent()) {
            Fields.set(
                    leader,
                    "raftLog",
                    Proxy.newProxyInstance(
                            RaftLog.class.getClassLoader(), new Class<?>[] {RaftLog.class}, untilTheFirstEntry));
        }
    }

    /** Ends a move whose newcomer is still copying the log, during which Ratis refuses every other. */
    static void callOff(RaftServer.Division division) throws IOException {
        synchronized (division) {
            var staging = leaderState(division).flatMap(leader -> Fields.find(leader, "stagingState"));
            if (staging.isPresent()) {
                Fields.call(staging.get(), "fail", new Object[] {null});
            }
        }
    }

    static Optional<Object> leaderState(RaftServer.Division division) {
        return Optional.ofNullable(
                ((AtomicReference<?>) Fields.get(Fields.get(division, "role"), "leaderState")).get());
    }
}
