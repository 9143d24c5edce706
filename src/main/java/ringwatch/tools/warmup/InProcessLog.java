package ringwatch.tools.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.log.ReplicatedLog.Entry;

/**
 * A log in memory for two nodes, whose data is thrown away. It commits at once, unless it is halted. Node 0 always has a seat. Node 1
 * has one only while it leads, and is fed by the other meanwhile. Any thread may call.
 */
final class InProcessLog {
    private static final int ENTRIES_OF_A_SPAN = 64;

    private final List<Entry> entries = new ArrayList<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private int term = 1;
    private int committed;
    private boolean isHalted;

    ReplicatedLog of(int node) {
        return new View(node);
    }

    /** Nothing is committed until the next election. */
    synchronized void halt() {
        isHalted = true;
    }

    /** The other node takes the lead, and all that was not committed is lost. */
    void elect() {
        synchronized (this) {
            entries.subList(committed, entries.size()).clear();
            isHalted = false;
            term++;
        }
        listeners.forEach(Runnable::run);
    }

    private int leader() {
        return (term - 1) % 2;
    }

    private final class View implements ReplicatedLog {
        private final int node;

        View(int node) {
            this.node = node;
        }

        @Override
        public void onChange(Runnable listener) {
            listeners.add(listener);
        }

        @Override
        public State state() {
            synchronized (InProcessLog.this) {
                return node == 0 || node == leader()
                        ? new State(term, leader(), true, true, List.of())
                        : new State(0, NOBODY, false, false, List.of());
            }
        }

        @Override
        public void append(byte[] entry) {
            synchronized (InProcessLog.this) {
                if (node == leader()) {
                    entries.add(new Entry(entries.size() + 1, term, entry));
                    committed = isHalted ? committed : entries.size();
                }
            }
            listeners.forEach(Runnable::run);
        }

        @Override
        public Span read(long afterIndex, int maxBytes) {
            synchronized (InProcessLog.this) {
                int through = Math.min(committed, (int) afterIndex + ENTRIES_OF_A_SPAN);
                return new Entries(List.copyOf(entries.subList((int) afterIndex, through)), through);
            }
        }

        @Override
        public long committed() {
            synchronized (InProcessLog.this) {
                return committed;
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
}
