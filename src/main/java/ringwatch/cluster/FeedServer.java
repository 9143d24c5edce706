package ringwatch.cluster;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import ringwatch.log.ReplicatedLog;
import ringwatch.loop.Coalescer;
import ringwatch.loop.Loop;
import ringwatch.wire.WireId;

/**
 * Lets other nodes follow this member's log. It pushes entries as they commit, a few spans ahead of what the reader has
 * confirmed, so that no entry waits for a request. Owned by one loop.
 */
public final class FeedServer {
    static final int SPAN_BYTES = 1 << 20;

    /** A reader that has stopped confirming gets no more than this, in spans and in bytes. */
    private static final int WINDOW_SPANS = 8;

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

    private record Sent(long through, int bytes) {}

    private static final class Stream {
        final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();
        long through;

        Stream(long through) {
            this.through = through;
        }

        boolean hasRoom() {
            return unconfirmed.size() < WINDOW_SPANS
                    && unconfirmed.stream().mapToInt(Sent::bytes).sum() < WINDOW_BYTES;
        }
    }

    private final Mesh mesh;
    private final ReplicatedLog log;
    private final Coalescer serving;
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
        serving.request();
    }

    private void onRequest(int from, Request request) {
        switch (request) {
            case Fetch(long after) -> streams.put(from, new Stream(after));
            case Stop _ -> streams.remove(from);
            case Watch watch -> watches.put(from, watch);
            case Confirm(long through) -> {
                var stream = streams.computeIfAbsent(from, _ -> new Stream(through));
                stream.unconfirmed.removeIf(sent -> sent.through <= through);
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
        var read = new HashMap<Long, Optional<ReplicatedLog.Span>>();
        Function<Long, Optional<ReplicatedLog.Span>> news = after -> read.computeIfAbsent(after, this::newsAfter);
        streams.entrySet().removeIf(stream -> !push(stream.getKey(), stream.getValue(), news, state));
        watches.entrySet().removeIf(watch -> {
            long after = watch.getValue().after;
            var span = news.apply(after);
            span.ifPresent(found -> mesh.send(
                    watch.getKey(),
                    new Ahead(
                            found instanceof ReplicatedLog.Entries entries ? entries.through() : after + 1,
                            bytesOf(found))));
            return span.isPresent();
        });
    }

    /** Returns whether the stream can go on. */
    private boolean push(
            int reader, Stream stream, Function<Long, Optional<ReplicatedLog.Span>> news, ReplicatedLog.State state) {
        while (stream.hasRoom()) {
            var span = news.apply(stream.through).orElse(null);
            if (span == null) {
                break;
            }
            mesh.send(reader, new Fetched(stream.through, span, state.term(), state.leader()));
            if (!(span instanceof ReplicatedLog.Entries entries)) {
                return false;
            }
            stream.through = entries.through();
            stream.unconfirmed.add(new Sent(stream.through, bytesOf(span)));
        }
        return true;
    }

    /** Indexes that hold no entry of ours are news only when there are several. */
    private Optional<ReplicatedLog.Span> newsAfter(long after) {
        return Optional.of(log.read(after, SPAN_BYTES))
                .filter(span -> !(span instanceof ReplicatedLog.Entries(var entries, long through)
                        && entries.isEmpty()
                        && through <= after + 1));
    }

    private static int bytesOf(ReplicatedLog.Span span) {
        return span instanceof ReplicatedLog.Entries(var entries, long _)
                ? entries.stream().mapToInt(entry -> entry.bytes().length).sum()
                : 0;
    }
}
