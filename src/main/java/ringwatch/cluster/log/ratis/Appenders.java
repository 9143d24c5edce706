package ringwatch.cluster.log.ratis;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;

/** A leader's streams to its followers. One wake-up of the loop serves them all. Any thread may call. */
final class Appenders {
    private final Context context;
    private final List<Appender> running = new CopyOnWriteArrayList<>();
    private final AtomicBoolean woken = new AtomicBoolean();

    Appenders(Context context) {
        this.context = context;
    }

    void add(Appender appender) {
        running.add(appender);
        wake();
    }

    void remove(Appender appender) {
        running.remove(appender);
    }

    /** Once the server has started. Ratis tells only itself of a sync. */
    void wakeAtEachSync(RaftLog log) {
        var worker = Fields.get(log, "fileLogWorker");
        var ratis = (Runnable) Fields.get(worker, "submitUpdateCommitEvent");
        Fields.set(worker, "submitUpdateCommitEvent", (Runnable) () -> {
            if (!running.isEmpty()) {
                wake();
            }
            ratis.run();
        });
    }

    /** The log has grown, or more of it is synced or committed. */
    void wake() {
        if (woken.compareAndSet(false, true)) {
            context.loop().execute(() -> {
                woken.set(false);
                running.forEach(Appender::send);
                context.changed().run();
            });
        }
    }

    /** On the loop. */
    void tick() {
        running.forEach(Appender::tick);
    }

    List<Appender> all() {
        return running;
    }

    List<FollowerInfo> followers() {
        return running.stream().map(Appender::getFollower).toList();
    }

    /** On the loop: whether those that keep up make a majority with the leader. */
    boolean enoughKeepUp(RaftConfiguration seats) {
        return running.stream().filter(Appender::keepsUp).count() + 1 >= Seating.majorityOf(seats.getCurrentPeers());
    }

    /** Whether enough followers hold an entry to make a majority with the leader. */
    boolean enoughHold(long index, RaftConfiguration seats) {
        int holders = 1;
        for (var appender : running) {
            holders += appender.getFollower().getMatchIndex() >= index ? 1 : 0;
        }
        return holders >= Seating.majorityOf(seats.getCurrentPeers());
    }
}
