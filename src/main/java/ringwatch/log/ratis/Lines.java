package ringwatch.log.ratis;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.util.PeerProxyMap;

/**
 * Replaces the connections on which a leader sends entries and heartbeats. After a cut has healed, TCP may wait as long
 * again before it tries an old connection, and Ratis would keep each for good. Any thread may call.
 */
final class Lines {
    private static final Duration SILENCE = Duration.ofMillis(600);

    private final PeerProxyMap<?> connections;
    private final Map<RaftPeerId, Line> lines = new HashMap<>();

    private static final class Line {
        final Stopwatch sinceDialled = new Stopwatch();
        boolean hasServed;
    }

    Lines(PeerProxyMap<?> connections) {
        this.connections = connections;
    }

    /**
     * A cut may be what ended this member's last term as leader, and the votes that it has just won came another way. But
     * a term that never got going may have been too short for the handshakes, so its connections are kept.
     */
    synchronized void beforeStreamTo(RaftPeerId follower) {
        if (line(follower).hasServed) {
            redial(follower);
        }
    }

    /** Called again and again while this member leads. */
    synchronized void watch(FollowerInfo follower, boolean leaderIsReady) {
        var line = line(follower.getId());
        line.hasServed |= leaderIsReady;
        if (isSilent(follower, SILENCE) && line.sinceDialled.passed(Settings.CALL_TIMEOUT)) {
            redial(follower.getId());
        }
    }

    static boolean isSilent(FollowerInfo follower, Duration duration) {
        return follower.getLastRpcResponseTime().elapsedTimeMs() > duration.toMillis();
    }

    private Line line(RaftPeerId follower) {
        return lines.computeIfAbsent(follower, _ -> new Line());
    }

    /** Ratis gives the streams on each old connection 3 s to end, and sends on them meanwhile, unless it is interrupted. */
    private void redial(RaftPeerId follower) {
        lines.put(follower, new Line());
        boolean wasInterrupted = Thread.currentThread().isInterrupted();
        Thread.currentThread().interrupt();
        try {
            connections.resetProxy(follower);
        } finally {
            if (!wasInterrupted) {
                Thread.interrupted();
            }
        }
    }
}
