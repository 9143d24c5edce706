package ringwatch.cluster.feed;

import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Lets other nodes follow this member's log. It pushes entries as they commit, well ahead of what the reader has
 * confirmed, so that no entry waits for a request. Owned by one loop.
 */
public final class FeedServer {
    static final int SPAN_BYTES = 1 << 20;

    /** A reader that has stopped confirming gets no more than this, in spans and in bytes. */
    private static final int WINDOW_SPANS = 64;

    private static final int WINDOW_BYTES = 2 << 20;

    /** What a node that follows the log says to a member. */
    sealed interface Request {}

    /** Asks for the committed entries above an index. It replaces the asker's stream from this member. */
    @WireId(201)
    record Fetch(long after) implements Request {}

    /** The asker has all through an index, and wants the stream to go on. */
    @WireId(202)
    record Confirm(long through) implements Request {}

    /** The asker has another source. If this is lost, the stream ends when its window is full. */
    @WireId(203)
    record Stop() implements Request {}

    /** Asks only to be told, once, when there are entries above an index. */
    @WireId(204)
    record Watch(long after) implements Request {}

    /** Part of a stream, and who leads. */
    @WireId(205)
    record Fetched(long after, ReplicatedLog.Span span, long term, int leader) {}

    /** The answer to a watch, with the end and the size of the first span that a fetch would bring. */
    @WireId(206)
    record Ahead(long through, int bytes) {}

    /** What follows an index, read and encoded once for all who are there. */
    private final class News {
        final long after;
        final ReplicatedLog.Span span;
        final int bytes;
        private byte @Nullable [] frame;

        News(long after) {
            this.after = after;
            this.span = log.read(after, SPAN_BYTES);
            this.bytes = span instanceof ReplicatedLog.Entries entries ? bytesOf(entries) : 0;
        }

        /** Indexes that hold no entry of ours are news only when there are several. */
        boolean isEmpty() {
            return span instanceof ReplicatedLog.Entries(var entries, long through)
                    && entries.isEmpty()
                    && through <= after + 1;
        }

        byte[] frame(ReplicatedLog.State state) {
            if (frame == null) {
                frame = mesh.frame(new Fetched(after, span, state.term(), state.leader()));
            }
            return frame;
        }
    }

    private record Sent(long through, int bytes) {}

    private static final class Stream {
        final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();
        int unconfirmedBytes;
        long through;

        Stream(long through) {
            this.through = through;
        }

        boolean hasRoom() {
            return unconfirmed.size() < WINDOW_SPANS && unconfirmedBytes < WINDOW_BYTES;
        }
    }

    private final Mesh mesh;
    private final ReplicatedLog log;
    private final Coalescer serving;
    private volatile boolean hasReaders;
    private final Map<Integer, Stream> streams = new TreeMap<>();
    private final Map<Integer, Watch> watches = new TreeMap<>();

    public FeedServer(Loop loop, Mesh mesh, ReplicatedLog log) {
        this.mesh = mesh;
        this.log = log;
        this.serving = new Coalescer(loop, 0, this::serve);
        mesh.listen(Fetch.class, loop, this::onRequest);
        mesh.listen(Confirm.class, loop, this::onRequest);
        mesh.listen(Stop.class, loop, this::onRequest);
        mesh.listen(Watch.class, loop, this::onRequest);
    }

    /** From any thread. */
    public void onLogChanged() {
        if (hasReaders) {
            serving.request();
        }
    }

    private void onRequest(int from, Request request) {
        hasReaders = true;
        switch (request) {
            case Fetch(long after) -> streams.put(from, new Stream(after));
            case Stop _ -> streams.remove(from);
            case Watch watch -> watches.put(from, watch);
            case Confirm(long through) -> {
                var stream = streams.computeIfAbsent(from, _ -> new Stream(through));
                while (!stream.unconfirmed.isEmpty() && stream.unconfirmed.element().through <= through) {
                    stream.unconfirmedBytes -= stream.unconfirmed.remove().bytes;
                }
                stream.through = Math.max(stream.through, through);
            }
        }
        serving.request();
    }

    private void serve() {
        var state = log.state();
        // A member that has not caught up could lead an empty node down a log that the others have trimmed.
        if (!state.counts()) {
            return;
        }
        var read = new Long2ObjectArrayMap<News>();
        LongFunction<News> newsAfter = after -> read.computeIfAbsent(after, _ -> new News(after));
        streams.entrySet().removeIf(stream -> !push(stream.getKey(), stream.getValue(), newsAfter, state));
        watches.entrySet().removeIf(watch -> tell(watch.getKey(), newsAfter.apply(watch.getValue().after)));
        hasReaders = !streams.isEmpty() || !watches.isEmpty();
    }

    /** Returns whether the stream can go on. */
    private boolean push(int reader, Stream stream, LongFunction<News> newsAfter, ReplicatedLog.State state) {
        while (stream.hasRoom()) {
            var news = newsAfter.apply(stream.through);
            if (news.isEmpty()) {
                break;
            }
            mesh.sendFrame(reader, news.frame(state), Transport.Way.AT_ONCE);
            if (!(news.span instanceof ReplicatedLog.Entries entries)) {
                return false;
            }
            stream.through = entries.through();
            stream.unconfirmed.add(new Sent(stream.through, news.bytes));
            stream.unconfirmedBytes += news.bytes;
        }
        return true;
    }

    /** Returns whether there was something to tell. The watcher times it against its stream, so it travels as that does. */
    private boolean tell(int watcher, News news) {
        if (!news.isEmpty()) {
            long through = news.span instanceof ReplicatedLog.Entries entries ? entries.through() : news.after + 1;
            mesh.send(watcher, new Ahead(through, news.bytes), Transport.Way.AT_ONCE);
        }
        return !news.isEmpty();
    }

    static int bytesOf(ReplicatedLog.Entries span) {
        int bytes = 0;
        for (var entry : span.entries()) {
            bytes += entry.bytes().length;
        }
        return bytes;
    }
}
