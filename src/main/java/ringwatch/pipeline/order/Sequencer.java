package ringwatch.pipeline.order;

import static ringwatch.cluster.uplink.Misfit.FULL_ENTRY_BYTES;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.EntryBuilder;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.ClusterClock;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Releases;
import ringwatch.cluster.uplink.Misfit;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.pipeline.announce.Announcer;

/**
 * On the leader, folds all that has arrived into the log's next entry. Only a few entries are under way at once, so
 * entries are small and prompt when the load is low, and grow with it. See {@link EntriesUnderWay}. Owned by the front loop.
 */
public final class Sequencer {
    /** While a large import has the log to itself, an entry waits this long to fill. */
    private static final long BULK_GAP_NANOS = Nanos.millis(15);

    /** Past this, proposals are dropped. Their senders offer them again. */
    private static final long MAX_WAITING_BYTES = 32 << 20;

    private record Arrived(int from, Uplink.Message message) {}

    private final Loop loop;
    private final ReplicatedLog log;
    private final Ledger ledger;
    private final int self;
    private final EntriesUnderWay underWay;
    private final Dating dating;
    private final EntryFormat format;
    private final Stopwatch stopwatch;
    private final Announcer announcer;
    private final Backstop backstop;
    private final EntryBuilder entry = new EntryBuilder();
    private final Coalescer appending;
    /** Messages wait here for the next entry, so that the front loop wakes once for them all. */
    private final Queue<Arrived> arrived = new ConcurrentLinkedQueue<>();

    private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private long appendedNanos;
    private boolean isBulk;
    private long term = -1;
    private long appliedTerm = -1;
    private long noticedThrough;

    public Sequencer(
            Loop loop,
            Mesh mesh,
            ReplicatedLog log,
            Ledger ledger,
            ClusterClock clock,
            Presence presence,
            int firstFormat,
            long gapNanos,
            int maxUnderWay,
            Deadline deadline) {
        this.backstop = new Backstop(deadline);
        this.underWay = new EntriesUnderWay(maxUnderWay, gapNanos);
        this.loop = loop;
        this.log = log;
        this.ledger = ledger;
        this.self = mesh.self();
        this.dating = new Dating(clock, deadline);
        this.format = new EntryFormat(ledger, presence, firstFormat);
        this.stopwatch = new Stopwatch(ledger, presence, loop.nowNanos());
        this.announcer = new Announcer(ledger.placement().copies().size());
        this.appending = new Coalescer(loop, gapNanos, this::append);
        mesh.listen(Releases.Raise.class, loop, (_, raise) -> format.onWish(raise));
        mesh.listen(Uplink.Message.class, Codec.of(Uplink.Message.class), (from, message) -> {
            arrived.add(new Arrived(from, message));
            appending.request();
        });
    }

    public boolean leads() {
        return log.state().leader() == self;
    }

    /** Fewer entries cost every node fewer packets, syncs and wake-ups. */
    public void setGap(long nanos) {
        appending.setGap(nanos);
    }

    public void propose(Proposal proposal) {
        enqueue(Proposal.CODEC.encode(proposal));
    }

    /** With {@code isBulkNow}, a large import has the log to itself. */
    public void onApplied(Envelope.Opened entry, boolean isBulkNow) {
        isBulk = isBulkNow;
        appliedTerm = entry.term();
        if (entry.term() == term && !underWay.isEmpty()) {
            underWay.onCommitted(loop.nowNanos());
            appending.request();
        }
    }

    /** From any thread: time has passed, or the lead may have changed. */
    public void wake() {
        if (leads()) {
            appending.request();
        }
    }

    private void takeArrived() {
        for (var next = arrived.poll(); next != null; next = arrived.poll()) {
            var held = next.message.held();
            if (held != null) {
                announcer.onReport(next.from, held);
            }
            next.message.proposals().forEach(this::enqueue);
        }
    }

    private void enqueue(byte[] proposal) {
        if (waitingBytes < MAX_WAITING_BYTES
                && Misfit.of(proposal, ledger.format()).isEmpty()) {
            waiting.add(proposal);
            waitingBytes += proposal.length;
        }
    }

    private void append() {
        takeArrived();
        var state = log.state();
        if (state.leader() != self) {
            waiting.clear();
            waitingBytes = 0;
            return;
        }
        long now = loop.nowNanos();
        if (state.term() != term) {
            term = state.term();
            underWay.clear();
            backstop.restart(now);
            dating.onNewTerm();
            format.onNewTerm();
        }
        underWay.forgetLost(now);
        if ((isBulk && waitingBytes < FULL_ENTRY_BYTES && now - appendedNanos < BULK_GAP_NANOS)
                || dating.awaitsReadings(now)) {
            return;
        }
        // A full entry gains nothing by waiting, and it takes longer to commit.
        if (underWay.hasRoom(waitingBytes >= FULL_ENTRY_BYTES)) {
            fillEntry(now);
            // A new leader appends until one entry gets through: in a new cluster, no node speaks before it has seen
            // one.
            boolean isFirst = appliedTerm != term && underWay.isEmpty();
            if (isFirst || entry.bytes() > 0) {
                // Read afresh, since this thread may have stood still while it filled the entry.
                long sealedNanos = loop.nowNanos();
                var time = dating.read(sealedNanos);
                entry.add(stopwatch.read(sealedNanos, time.agreement()));
                log.append(entry.seal(format.next(), time.micros()));
                underWay.add(now);
                appendedNanos = now;
            }
        }
    }

    /**
     * A notice and the backstop stand in every entry until the ledger shows them, since an entry may be lost. A repeat
     * alone is worth an entry only when none is under way.
     */
    private void fillEntry(long now) {
        long overdueThrough = backstop.overdueThrough(now, ledger.lastPosition());
        var notice = announcer.notice(ledger.announcedThrough(), ledger.lastPosition());
        boolean hasNews = !waiting.isEmpty()
                || notice.filter(next -> next.through() > noticedThrough).isPresent();
        if (!hasNews && !underWay.isEmpty()) {
            return;
        }
        notice.ifPresent(next -> {
            noticedThrough = next.through();
            entry.add(next);
        });
        while (entry.bytes() < FULL_ENTRY_BYTES && !waiting.isEmpty()) {
            var proposal = waiting.remove();
            waitingBytes -= proposal.length;
            entry.add(proposal);
        }
        if (ledger.owed().hasUndecidedThrough(overdueThrough)) {
            entry.add(new Proposal.Overdue(overdueThrough));
        }
    }
}
