package ringwatch.cluster.log.ratis;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.leader.FollowerInfo;
import ringwatch.base.config.ClusterConfig;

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

    /** The log has grown, or more of it is committed. */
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

    /** On the loop. Ratis hands over when it hears that the successor has caught up. */
    void expectHandOverTo(FollowerInfo successor) {
        running.stream()
                .filter(appender -> appender.getFollower().equals(successor))
                .forEach(Appender::reportAll);
    }

    List<FollowerInfo> followers() {
        return running.stream().map(Appender::getFollower).toList();
    }

    /** On the loop: whether those that keep up make a majority with the leader. */
    boolean enoughKeepUp() {
        return running.stream().filter(Appender::keepsUp).count() >= ClusterConfig.LOG_SEATS / 2;
    }

    /** Whether enough followers hold an entry to make a majority with the leader. */
    boolean enoughHold(long index) {
        int holders = 0;
        for (var appender : running) {
            holders += appender.getFollower().getMatchIndex() >= index ? 1 : 0;
        }
        return holders >= ClusterConfig.LOG_SEATS / 2;
    }
}
