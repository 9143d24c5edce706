package ringwatch.cluster.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Gives old entries to the nodes that {@linkplain CatchUp catch up}. They may have to come from the disk and are many, so they
 * share neither a loop nor a line with the live feed. Owned by its loop.
 */
public final class CatchUpServer {
    /** A member that transfers wait for gives all who catch up about 33 MB a second together. */
    private static final long NANOS_PER_BYTE = 30;

    /** But each may have entries twice as fast as any leader makes them, or it might never arrive. */
    private static final long MOST_NANOS_PER_ENTRY = Nanos.micros(1500);

    private static final long GONE_NANOS = Nanos.seconds(1);

    /** Asks for one span. It replaces the asker's last request, if that still waits. */
    @WireId(232)
    record Pull(long after) {}

    /**
     * @param end how far the member's log is committed
     * @param isJoining its seat does not count yet, so its end may be about to leap
     */
    @WireId(233)
    record Pulled(FeedServer.Fetched fetched, long end, boolean isJoining) {}

    private static final class Reader {
        long after;
        boolean waits;
        long dueNanos;

        Reader(long nowNanos) {
            dueNanos = nowNanos;
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final ReplicatedLog log;
    private final BooleanSupplier feedsLiveReaders;
    private final Map<Integer, Reader> readers = new HashMap<>();

    private CatchUpServer(Loop loop, Mesh mesh, ReplicatedLog log, BooleanSupplier feedsLiveReaders) {
        this.loop = loop;
        this.mesh = mesh;
        this.log = log;
        this.feedsLiveReaders = feedsLiveReaders;
    }

    public static void serve(Loop loop, Mesh mesh, ReplicatedLog log, BooleanSupplier feedsLiveReaders) {
        mesh.listen(Pull.class, loop, new CatchUpServer(loop, mesh, log, feedsLiveReaders)::onPull);
    }

    private void onPull(int from, Pull pull) {
        long now = loop.nowNanos();
        readers.values().removeIf(other -> !other.waits && now - other.dueNanos > GONE_NANOS);
        var reader = readers.computeIfAbsent(from, _ -> new Reader(now));
        reader.after = pull.after;
        if (!reader.waits) {
            reader.waits = true;
            loop.after(Math.max(0, reader.dueNanos - now), () -> answer(from, reader));
        }
    }

    private void answer(int to, Reader reader) {
        var state = log.state();
        long end = log.committed();
        var span = read(reader.after, state);
        reader.waits = false;
        reader.dueNanos = loop.nowNanos() + restNanos(span, state);
        var fetched = new FeedServer.Fetched(reader.after, span, state.term(), state.leader());
        mesh.send(to, new Pulled(fetched, end, state.isJoining()), Transport.Way.BACKGROUND);
    }

    /**
     * What a joining member knows to be committed is so. But it does not know how far the others have trimmed, so it neither starts an
     * empty node off nor tells one to give up its data.
     */
    private ReplicatedLog.Span read(long after, ReplicatedLog.State state) {
        if (state.counts()) {
            return log.read(after, FeedServer.SPAN_BYTES);
        }
        return state.seated()
                        && after > 0
                        && log.read(after, FeedServer.SPAN_BYTES) instanceof ReplicatedLog.Entries span
                ? span
                : new ReplicatedLog.Entries(List.of(), after);
    }

    private long restNanos(ReplicatedLog.Span span, ReplicatedLog.State state) {
        boolean isAwaited = state.leader() == mesh.self() || feedsLiveReaders.getAsBoolean();
        return isAwaited && span instanceof ReplicatedLog.Entries sent
                ? Math.min(
                        NANOS_PER_BYTE * FeedServer.bytesOf(sent) * readers.size(),
                        MOST_NANOS_PER_ENTRY * sent.entries().size())
                : 0;
    }
}
