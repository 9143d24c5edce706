package ringwatch.base.net;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Formats;

/** The nodes that have lately called one port with no format in common with this one. Any thread may call. */
public final class UnmetPeers {
    /** A running node calls again many times in this time. */
    private static final long KEPT_NANOS = Nanos.seconds(3);

    private record Call(String cause, long atNanos) {
        boolean isRecent() {
            return System.nanoTime() - atNanos < KEPT_NANOS;
        }
    }

    private final Logger log;
    private final Map<Integer, Call> lastCalls = new ConcurrentSkipListMap<>();

    public UnmetPeers(Logger log) {
        this.log = log;
    }

    /** Whether to go on with a node that has greeted so. The greetings of formats 1 to 3 name none. */
    public boolean admit(int node, @Nullable Formats theirs, Formats own) {
        if (theirs != null && theirs.overlaps(own)) {
            lastCalls.remove(node);
            return true;
        }
        var cause = "Node %d needs %s and this node %s, so their releases cannot meet"
                .formatted(node, theirs == null ? "format 3 or older" : theirs, own);
        var last = lastCalls.put(node, new Call(cause, System.nanoTime()));
        if (last == null || !last.isRecent()) {
            log.warn(cause);
        }
        return false;
    }

    /** A sentence on each of these nodes that cannot be met. Empty if there is none. */
    public String describe(IntPredicate nodes) {
        return lastCalls.entrySet().stream()
                .filter(call -> nodes.test(call.getKey()) && call.getValue().isRecent())
                .map(call -> call.getValue().cause)
                .collect(Collectors.joining(". "));
    }
}
