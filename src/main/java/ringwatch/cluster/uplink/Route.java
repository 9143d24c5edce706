package ringwatch.cluster.uplink;

import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Leadership.Leader;

/** Where offers go, and which member passes them on, if any. What left by another route may be lost. */
public record Route(Leader leader, int via) {
    static final int DIRECT = ReplicatedLog.NOBODY;

    public boolean isDetour() {
        return via != DIRECT;
    }
}
