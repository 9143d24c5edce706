package ringwatch.cluster.feed;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Transport;
import ringwatch.store.Damaged;

/**
 * Brings this node every committed entry, once and in order: from its own seat in the log if it has one, and from
 * other members whenever that is silent. Owned by the front loop.
 */
public final class Follower {
    /** About a fifth of a second at 100,000 transfers a second. A mirror that is further behind turns to a member. */
    private static final long KEPT_FOR_MIRRORS_BYTES = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    /** The wait doubles, since each request makes another node copy its whole ledger. */
    private static final long COPY_RETRY_NANOS = Nanos.millis(500);

    private static final long LONGEST_COPY_RETRY_NANOS = Nanos.seconds(4);

    /** Members trim at their own pace, so each is asked several times before this node gives up its data. */
    private static final long TRIMMED_PATIENCE_NANOS = Nanos.millis(300);

    /** What a row of history takes of the backlog, on a node with all shards. It is about what the row would take in the log. */
    private static final int BYTES_PER_PARCELLED_ROW = 16;

    /** Takes what the log brings. */
    public interface Listener {
        /** The log no longer reaches back to this empty node, which starts from another's ledger instead. Comes first, or never. */
        void onLedgerCopy(LedgerState state);

        /** Each entry must be given back to {@link #release} in the end. */
        void onEntry(Envelope.Opened entry);
    }

    /** Asks a node for its ledger. */
    @WireId(207)
    record LedgerWanted() {}

    @WireId(208)
    record LedgerCopy(LedgerState state) {}

    /** In the format in which a checkpoint would have it, whichever the mesh writes. */
    private static final class AsStored implements Codec<LedgerCopy> {
        @Override
        public void write(Output out, LedgerCopy copy) {
            Codec.of(LedgerCopy.class).upTo(FormatHistory.toStore(copy.state)).write(out, copy);
        }

        @Override
        public LedgerCopy read(Input in) {
            return Codec.of(LedgerCopy.class).read(in);
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final ReplicatedLog log;

    private final Ledger ledger;
    private final Presence presence;
    private final Leadership leadership;
    private final Listener listener;

    /** Of entries that the writer has not got through yet. At the bound this node stops reading, and so falls behind. */
    private final long maxBacklogBytes;

    private final Coalescer reading;
    private final FeedSource source;
    private final BulkTraffic bulk;
    private final RecentEntries recent;
    private boolean hasMirrors;
    private final AtomicLong backlogBytes = new AtomicLong();

    /**
     * A checkpoint queues behind all that the writer has been given, so that much comes onto the heap before it. One span of
     * handles may cite millions of rows. So entries wait here while the writer has a backlog of those.
     */
    private final ArrayDeque<Envelope.Opened> withheld = new ArrayDeque<>();

    private final AtomicLong backlogRows = new AtomicLong();
    private volatile boolean withholds;
    private long through;

    private long copyDueNanos;
    private long copyRetryNanos = COPY_RETRY_NANOS;
    private long trimmedPast;
    private long trimmedPastNanos;

    public Follower(
            Loop loop,
            Mesh mesh,
            ReplicatedLog log,
            Ledger ledger,
            Presence presence,
            Leadership leadership,
            long maxBacklogBytes,
            Listener listener) {
        this.maxBacklogBytes = maxBacklogBytes;
        this.loop = loop;
        this.mesh = mesh;
        this.log = log;

        this.ledger = ledger;
        this.bulk = new BulkTraffic(loop.nowNanos());
        this.recent = new RecentEntries(maxBacklogBytes);
        this.presence = presence;
        this.leadership = leadership;
        this.listener = listener;
        this.reading = new Coalescer(loop, 0, this::readOwnSeat);
        this.through = ledger.index();
        this.source = new FeedSource(loop, mesh, log, ledger, presence, leadership, () -> through, this::isBackedUp);
        this.copyDueNanos = loop.nowNanos();
        mesh.listen(FeedServer.Fetched.class, loop, this::onFetched);
        mesh.listen(Compressed.class, Codec.of(Compressed.class), (from, packed) -> mesh.receive(from, packed.frame()));
        mesh.listen(CatchUpServer.Pulled.class, loop, (from, pulled) -> {
            onFetched(from, pulled.fetched());
            source.onPulled(from, pulled);
        });
        mesh.listen(LedgerCopy.class, new AsStored(), (_, copy) -> loop.execute(() -> onLedgerCopy(copy.state)));
        mesh.listen(LedgerWanted.class, loop, (from, _) -> sendLedger(from));
    }

    /** A node of the last release asks again, until few enough checks are owed for its format. */
    private void sendLedger(int to) {
        var state = ledger.state();
        int format = FormatHistory.toStore(state);
        if (format <= Math.max(ledger.format(), Formats.WRITTEN.oldest())
                || presence.lastStatus(to)
                        .filter(status -> status.newestFormat() >= format)
                        .isPresent()) {
            mesh.send(to, new LedgerCopy(state), Transport.Way.LARGE);
        }
    }

    public void tick() {
        bulk.tick(loop.nowNanos(), ledger.owed().liveTransfers());
        hasMirrors = !ledger.placement().mirrors().of(mesh.self()).isEmpty();
        if (!mayRelay() && !hasMirrors) {
            recent.clear();
        }
        source.tick(mayRelay() && bulk.isLarge());
    }

    /** Whether a large import has the log to itself. */
    public boolean isBulk() {
        return bulk.isLarge();
    }

    /** Whether this node is known to be far behind the log. Its view of the cluster is then one of the past. */
    public boolean isCatchingUp() {
        return source.isCatchingUp();
    }

    /** What this node can relay to others. */
    public RecentEntries recent() {
        return recent;
    }

    /** It begins to keep entries before the import counts as large, which is when the others ask for them. */
    private boolean mayRelay() {
        return bulk.isAlone() && !ledger.placement().seats().contains(mesh.self());
    }

    /** From any thread. */
    public void onLogChanged() {
        reading.request();
    }

    /** From any thread: the writer is done with an entry. */
    public void release(Envelope.Opened entry) {
        long rows = entry.parcelledRows();
        backlogRows.addAndGet(-rows);
        if (backlogBytes.getAndAdd(-entry.bytes()) >= maxBacklogBytes || rows > 0) {
            reading.request();
        }
    }

    /** From any thread. */
    public boolean isBackedUp() {
        return withholds || backlogBytes.get() >= maxBacklogBytes;
    }

    /** From any thread: the member that streams the log to this node, if any does. */
    public int feeder() {
        return source.current();
    }

    private void readOwnSeat() {
        passOn();
        var state = log.state();
        leadership.hear(mesh.self(), state.term(), state.leader());
        if (!state.counts() || isBackedUp()) {
            return;
        }
        if (!(log.read(through, FeedServer.SPAN_BYTES) instanceof ReplicatedLog.Entries span)) {
            source.onTrimmed(mesh.self());
        } else if (take(mesh.self(), through, span)) {
            reading.request();
        }
    }

    private void onFetched(int from, FeedServer.Fetched fetched) {
        leadership.hear(from, fetched.term(), fetched.leader());
        if (fetched.after() > through) {
            return; // The span before it was lost, or it answers a request from before this node last started.
        }
        switch (fetched.span()) {
            case ReplicatedLog.Entries span -> {
                take(from, fetched.after(), span);
                source.onStreamed(from, FeedServer.bytesOf(span));
            }
            case ReplicatedLog.Trimmed _ -> {
                if (fetched.after() == through) {
                    source.onTrimmed(from);
                    onTrimmedAway(from);
                }
            }
        }
    }

    private void onTrimmedAway(int from) {
        if (through == 0) {
            askForLedger(from);
        } else if (trimmedPast != through) {
            trimmedPast = through;
            trimmedPastNanos = loop.nowNanos();
        } else if (loop.nowNanos() - trimmedPastNanos >= TRIMMED_PATIENCE_NANOS) {
            if (shardsSeenNowhereElse().isEmpty()) {
                throw outrun();
            }
            askForLedger(from);
        }
    }

    /** This node's copies of these may be the last, however old, and there is nothing to replace them with. */
    private BitSet shardsSeenNowhereElse() {
        var own = ledger.placement().shardsOf(mesh.self());
        presence.statuses()
                .filter(status -> status.id() != mesh.self() && status.writtenIndex() > through)
                .forEach(status -> Arrays.stream(status.wholeShards()).forEach(own::clear));
        return own;
    }

    /** Shards may have moved to nodes that were added since, which this one cannot hear until it has a newer ledger. */
    private void giveUpIfMovedAway(Placement newer) {
        var unseen = shardsSeenNowhereElse();
        newer.members().stream()
                .map(Member::id)
                .filter(node -> node >= ledger.placement().nextId())
                .forEach(node -> unseen.andNot(newer.shardsOf(node)));
        if (unseen.isEmpty()) {
            throw outrun();
        }
        LOG.warn(
                "The log is trimmed past this node's data. It keeps that data and waits, since no node in reach holds shards {}",
                unseen);
    }

    private Damaged outrun() {
        return new Damaged.Outrun(
                "This node's data ends at log index " + through + ", and the log is trimmed past that");
    }

    private void askForLedger(int from) {
        if (loop.nowNanos() - copyDueNanos >= 0) {
            copyDueNanos = loop.nowNanos() + copyRetryNanos;
            copyRetryNanos = Math.min(2 * copyRetryNanos, LONGEST_COPY_RETRY_NANOS);
            var newest = presence.statuses().max(Comparator.comparingLong(NodeStatus::writtenIndex));
            mesh.send(newest.map(NodeStatus::id).orElse(from), new LedgerWanted());
        }
    }

    private void onLedgerCopy(LedgerState state) {
        if (through == 0 && state.index() > 0) {
            through = state.index();
            source.onProgress(mesh.self());
            listener.onLedgerCopy(state);
            reading.request();
        } else if (trimmedPast == through && state.index() > through) {
            giveUpIfMovedAway(state.placement());
        }
    }

    /** Two logs that have one term at an index agree up to there. The log's own entries may lie between the last one taken and the span. */
    private void requireOneHistory(int from, long after, ReplicatedLog.Entries span) {
        long index = withheld.isEmpty() ? ledger.index() : withheld.getLast().index();
        long term = withheld.isEmpty() ? ledger.term() : withheld.getLast().term();
        boolean continues = after < index
                ? span.entries().stream().anyMatch(entry -> entry.index() == index && entry.term() == term)
                : span.previousTerm() == ReplicatedLog.Entries.UNKNOWN_TERM
                        || span.previousTerm() == term
                        || (after > index && span.previousTerm() > term);
        if (term != 0 && !continues) {
            throw new IllegalStateException(
                    ("Node %d has another history than this node, whose entry %d is of term %d. More than two disks were lost or old."
                                    + " Stop all nodes, and put their newest data back or restore a backup")
                            .formatted(from, index, term));
        }
    }

    private boolean take(int from, long after, ReplicatedLog.Entries span) {
        var entries = new ArrayList<Envelope.Opened>(span.entries().size());
        long bytes = 0;
        for (var entry : span.entries()) {
            if (entry.index() > through) {
                entries.add(Envelope.open(entry));
                bytes += entry.bytes().length;
            }
        }
        // An empty node stays at 0 until its first entry, so that it can still start from a copy.
        if (span.through() <= through || (through == 0 && entries.isEmpty())) {
            return false;
        }
        requireOneHistory(from, after, span);
        entries.forEach(bulk::onEntry);
        if (mayRelay()) {
            recent.add(through, span);
        } else if (hasMirrors) {
            recent.shrinkTo(KEPT_FOR_MIRRORS_BYTES);
            recent.add(through, span);
        }
        through = span.through();
        source.onProgress(from);
        if (!entries.isEmpty()) {
            backlogBytes.addAndGet(bytes);
            withheld.addAll(entries);
            passOn();
        }
        return true;
    }

    /** One at a time, since any may change this node's share of the shards. */
    private void passOn() {
        while (!withheld.isEmpty() && hasRoomForRows()) {
            var entry = withheld.remove();
            backlogRows.addAndGet(entry.parcelledRows());
            listener.onEntry(entry);
        }
        withholds = !withheld.isEmpty();
    }

    private boolean hasRoomForRows() {
        long rows = backlogRows.get();
        if (rows == 0) {
            return true;
        }
        var placement = ledger.placement();
        long ownRows = rows
                * placement.shardsOf(mesh.self()).cardinality()
                / placement.copies().size();
        return ownRows * BYTES_PER_PARCELLED_ROW < maxBacklogBytes;
    }
}
