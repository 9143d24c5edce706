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
import ringwatch.base.wire.Zstandard;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Lets other nodes follow this member's log. It pushes entries as they commit, well ahead of what the reader has
 * confirmed, so that no entry waits for a request. A node without a seat relays the entries that it has in memory. Owned by
 * one loop.
 */
public final class FeedServer {
    /** With one full entry more, a span stays under 1 MiB. Netty does not pool the buffers of larger frames. */
    static final int SPAN_BYTES = 256 << 10;

    /** A reader that has stopped confirming gets no more than this, in spans and in bytes. */
    private static final int WINDOW_SPANS = 64;

    private static final int WINDOW_BYTES = 2 << 20;

    /** A busy reader confirms after 100 ms or so, and an import brings up to 80 MB a second. */
    private static final int BULK_WINDOW_BYTES = 8 << 20;

    /** What a node that follows the log says to a member. */
    sealed interface Request {}

    /**
     * Asks for the committed entries above an index. It replaces the asker's stream from this node.
     *
     * @param isBulk the stream gets a wide window, on the connection for large frames
     */
    @WireId(201)
    record Fetch(long after, boolean isBulk) implements Request {}

    /** The asker has all through an index, and wants the stream to go on. */
    @WireId(202)
    record Confirm(long through) implements Request {}

    /** The rest of the asker's stream may come {@link Compressed}. A node that does not know this kind ignores it, and never says it. */
    @WireId(235)
    record MayCompress() implements Request {}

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

    /** Ends a stream from a node without a seat, which does not have what comes next. */
    @WireId(209)
    record NotKept() {}

    /** Ends a stream, or answers a watch: the asker should {@link CatchUp} with a log that is committed this far. */
    @WireId(231)
    record FarBehind(long end) {}

    /** What follows an index, read and encoded once for all who are there. */
    private final class News {
        final long after;
        final ReplicatedLog.Span span;
        final int bytes;
        private byte @Nullable [] frame;
        private byte @Nullable [] compressed;

        News(long after, ReplicatedLog.Span span) {
            this.after = after;
            this.span = span;
            this.bytes = span instanceof ReplicatedLog.Entries entries ? bytesOf(entries) : 0;
        }

        /** Indexes that hold no entry of ours are news only when there are several. */
        boolean isEmpty() {
            return span instanceof ReplicatedLog.Entries(var entries, long through, long _)
                    && entries.isEmpty()
                    && through <= after + 1;
        }

        /** Entries of one index and term are the same. One that was encoded early may have been replaced since. */
        boolean is(long otherAfter, ReplicatedLog.Span other) {
            return after == otherAfter
                    && span instanceof ReplicatedLog.Entries own
                    && other instanceof ReplicatedLog.Entries(var entries, long through, long _)
                    && through == own.through()
                    && entries.size() == 1
                    && entries.getFirst().term() == own.entries().getFirst().term();
        }

        byte[] frame(ReplicatedLog.State state, boolean mayCompress) {
            if (frame == null) {
                frame = mesh.frame(new Fetched(after, span, state.term(), state.leader()));
            }
            if (!mayCompress || bytes < Compressed.LEAST_BYTES || streams.size() < Compressed.FEWEST_READERS) {
                return frame;
            } else if (compressed == null) {
                compressed = mesh.frame(Compressed.of(frame));
            }
            return compressed;
        }
    }

    private record Sent(long through, int bytes) {}

    private static final class Stream {
        final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();
        final boolean isBulk;
        boolean mayCompress;
        int unconfirmedBytes;
        long through;

        Stream(long through, boolean isBulk) {
            this.isBulk = isBulk;
            this.through = through;
        }

        boolean hasRoom() {
            return unconfirmed.size() < WINDOW_SPANS && unconfirmedBytes < (isBulk ? BULK_WINDOW_BYTES : WINDOW_BYTES);
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final ReplicatedLog log;
    private final RecentEntries recent;
    private final Coalescer serving;

    /** The next entry, encoded while it waits for its commit. */
    private @Nullable News early;

    private volatile boolean hasReaders;
    private volatile int[] readers = {};
    private final Map<Integer, Stream> streams = new TreeMap<>();
    private final Map<Integer, Watch> watches = new TreeMap<>();

    public FeedServer(Loop loop, Mesh mesh, ReplicatedLog log, RecentEntries recent) {
        this.loop = loop;
        this.mesh = mesh;
        this.log = log;
        this.recent = recent;
        this.serving = new Coalescer(loop, 0, this::serve);
        recent.onChange(this::wake);
        log.onPending(this::wake);
        mesh.listen(Fetch.class, loop, this::onRequest);
        mesh.listen(Confirm.class, loop, this::onRequest);
        mesh.listen(Stop.class, loop, this::onRequest);
        mesh.listen(Watch.class, loop, this::onRequest);
        mesh.listen(MayCompress.class, loop, this::onRequest);
        Zstandard.load();
    }

    /**
     * From any thread. A feeder's own reading comes after its readers' frames, which leave by the same thread and would wait while it
     * applies the entry.
     */
    public void onLogChanged(Runnable ownReading) {
        wake();
        if (readers.length == 0) {
            ownReading.run();
        } else {
            loop.execute(ownReading);
        }
    }

    private void wake() {
        if (hasReaders) {
            serving.request();
        }
    }

    /** From any thread: the nodes that keep up with a stream from this one. */
    public int[] readers() {
        return readers;
    }

    private void onRequest(int from, Request request) {
        hasReaders = true;
        switch (request) {
            case Fetch(long after, boolean isBulk) -> streams.put(from, new Stream(after, isBulk));
            case Stop _ -> streams.remove(from);
            case Watch watch -> watches.put(from, watch);
            case MayCompress _ -> {
                var stream = streams.get(from);
                if (stream != null) {
                    stream.mayCompress = true;
                }
            }
            case Confirm(long through) -> {
                var stream = streams.computeIfAbsent(from, _ -> new Stream(through, false));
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
        if (state.seated() && !state.counts()) {
            return;
        }
        var read = new Long2ObjectArrayMap<News>();
        LongFunction<News> newsAfter = after -> read.computeIfAbsent(after, _ -> newsAfter(after, state));
        streams.entrySet().removeIf(stream -> !push(stream.getKey(), stream.getValue(), newsAfter, state));
        if (state.counts()) {
            watches.entrySet()
                    .removeIf(watch -> turnsAway(watch.getKey(), watch.getValue().after)
                            || tell(watch.getKey(), newsAfter.apply(watch.getValue().after)));
        }
        readers = streams.entrySet().stream()
                .filter(stream -> stream.getValue().hasRoom())
                .mapToInt(Map.Entry::getKey)
                .toArray();
        hasReaders = !streams.isEmpty() || !watches.isEmpty();
        if (readers.length > 0 && (early == null || early.after < log.committed())) {
            // Behind the feeder's own reading, which must not wait for this.
            loop.execute(() -> encodeEarly(state));
        }
    }

    private void encodeEarly(ReplicatedLog.State state) {
        if (early == null || early.after < log.committed()) {
            early = log.pending()
                    .map(span -> new News(span.through() - 1, span))
                    .orElse(null);
            if (early != null) {
                var _ = early.frame(state, streams.values().stream().anyMatch(stream -> stream.mayCompress));
            }
        }
    }

    private News newsAfter(long after, ReplicatedLog.State state) {
        var span = state.counts() ? log.read(after, SPAN_BYTES) : recent.read(after, SPAN_BYTES);
        return early != null && early.is(after, span) ? early : new News(after, span);
    }

    /** Returns whether the stream can go on. */
    private boolean push(int reader, Stream stream, LongFunction<News> newsAfter, ReplicatedLog.State state) {
        if (state.counts() && !stream.isBulk && stream.hasRoom() && turnsAway(reader, stream.through)) {
            return false;
        }
        while (stream.hasRoom()) {
            var news = newsAfter.apply(stream.through);
            if (news.isEmpty()) {
                break;
            }
            if (news.span instanceof ReplicatedLog.Trimmed && !state.counts()) {
                // The reader must not take this for the log's word, or it would give up its data.
                mesh.send(reader, new NotKept(), Transport.Way.AT_ONCE);
                return false;
            }
            var frame = news.frame(state, stream.mayCompress);
            mesh.sendFrame(reader, frame, stream.isBulk ? Transport.Way.LARGE : Transport.Way.AT_ONCE);
            if (!(news.span instanceof ReplicatedLog.Entries entries)) {
                return false;
            }
            stream.through = entries.through();
            stream.unconfirmed.add(new Sent(stream.through, news.bytes));
            stream.unconfirmedBytes += news.bytes;
        }
        return true;
    }

    private boolean turnsAway(int asker, long after) {
        long end = log.committed();
        boolean isFarBehind = end - after > ReplicatedLog.FAR_ENTRIES;
        if (isFarBehind) {
            mesh.send(asker, new FarBehind(end), Transport.Way.AT_ONCE);
        }
        return isFarBehind;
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
