package ringwatch.cluster.leader;

import java.util.List;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;

/**
 * Compares this member's <i>steal</i> with the leader's: how long a machine's cores wait for its host, in percent of how long they
 * work. Ten percent at the leader add about a millisecond to each trip through the log, and the long stalls come with them. Pings
 * show only a part of that, and unlike a node's strain it hardly rises by leading. See journal/what-slows-the-log.md. Owned by the front loop.
 */
final class Steal {
    /** The leader's must be twice a member's, and so much more. */
    private static final int MARGIN_PERCENT = 30;

    private static final long TELL_NANOS = Nanos.millis(250);
    private static final long FORGET_NANOS = 3 * TELL_NANOS;

    @WireId(103)
    record Report(int percent) {}

    private final Mesh mesh;
    private int ownPercent;
    private int teller = ReplicatedLog.NOBODY;
    private int heardPercent;
    private long heardNanos;
    private long toldNanos;

    Steal(Loop loop, Mesh mesh) {
        this.mesh = mesh;
        toldNanos = loop.nowNanos();
        mesh.listen(Report.class, loop, (from, report) -> {
            teller = from;
            heardPercent = report.percent;
            heardNanos = loop.nowNanos();
        });
    }

    void setOwn(int percent) {
        ownPercent = percent;
    }

    /** Called on each of a leader's ticks. It says nothing of a steal that could move no lead. */
    void tell(List<Integer> members, long nowNanos) {
        if (ownPercent > MARGIN_PERCENT && nowNanos - toldNanos >= TELL_NANOS) {
            toldNanos = nowNanos;
            members.forEach(member -> mesh.send(member, new Report(ownPercent)));
        }
    }

    boolean isMuchWorseAt(int leader, long nowNanos) {
        return teller == leader
                && nowNanos - heardNanos < FORGET_NANOS
                && heardPercent > 2 * ownPercent + MARGIN_PERCENT;
    }
}
