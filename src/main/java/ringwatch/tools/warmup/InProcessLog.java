package ringwatch.tools.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;

/** A log in memory that commits at once, for a cluster whose data is thrown away. Node 0 always leads. */
final class InProcessLog implements ReplicatedLog {
    private final List<Entry> entries = new ArrayList<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public State state() {
        return new State(1, 0, true, true, List.of());
    }

    @Override
    public void append(byte[] entry) {
        synchronized (entries) {
            entries.add(new Entry(entries.size() + 1, 1, entry));
        }
        listeners.forEach(Runnable::run);
    }

    @Override
    public Span read(long afterIndex, int maxBytes) {
        synchronized (entries) {
            return new Entries(List.copyOf(entries.subList((int) afterIndex, entries.size())), entries.size());
        }
    }

    @Override
    public long committed() {
        synchronized (entries) {
            return entries.size();
        }
    }

    @Override
    public void trim(long throughIndex) {}

    @Override
    public void seat(long term, List<Member> seats, Sites sites) {}

    @Override
    public void handOver(int successor) {}

    @Override
    public long diskLagNanos() {
        return 0;
    }

    @Override
    public List<Integer> seats() {
        return IntStream.range(0, ClusterConfig.LOG_SEATS).boxed().toList();
    }

    @Override
    public void declareLost(int node) {}
}
