package ringwatch.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.log.ReplicatedLog;
import ringwatch.loop.Coalescer;
import ringwatch.loop.Loop;

/** Lets other nodes follow this member's log. A request waits here until there is something to give. Owned by one loop. */
public final class FeedServer {
    static final int SPAN_BYTES = 1 << 20;

    /** Asks for the committed entries above an index. It replaces the asker's last request. */
    record Fetch(long after) {}

    /** The answer to a fetch, and who leads. */
    record Fetched(long after, ReplicatedLog.Span span, long term, int leader) {}

    private final Mesh mesh;
    private final ReplicatedLog log;
    private final Coalescer serving;
    private final Map<Integer, Fetch> waiting = new TreeMap<>();

    public FeedServer(Loop loop, Mesh mesh, ReplicatedLog log) {
        this.mesh = mesh;
        this.log = log;
        this.serving = new Coalescer(loop, 0, this::serve);
        mesh.listen(Fetch.class, loop, (from, fetch) -> {
            waiting.put(from, fetch);
            serving.request();
        });
    }

    /** From any thread. */
    public void onLogChanged() {
        serving.request();
    }

    private void serve() {
        var state = log.state();
        // A member that has not caught up could lead an empty node down a log that the others have trimmed.
        if (!state.counts()) {
            return;
        }
        var spans = new HashMap<Long, ReplicatedLog.Span>();
        waiting.entrySet().removeIf(request -> {
            long after = request.getValue().after;
            var span = spans.computeIfAbsent(after, _ -> log.read(after, SPAN_BYTES));
            // Indexes that hold no entry of ours are news only when they fill a whole span.
            if (span instanceof ReplicatedLog.Entries(var entries, long through)
                    && entries.isEmpty()
                    && through <= after + 1) {
                return false;
            }
            mesh.send(request.getKey(), new Fetched(after, span, state.term(), state.leader()));
            return true;
        });
    }
}
