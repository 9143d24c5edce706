package ringwatch.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import ringwatch.cluster.Leadership;
import ringwatch.cluster.Outbox;
import ringwatch.cluster.Uplink;
import ringwatch.ledger.Ledger;
import ringwatch.ledger.Proposal;
import ringwatch.ledger.Verdict;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/**
 * Gets verdicts and timeouts into the log. It offers one again only when it is known to be lost: the leader has changed, or
 * a barrier that left after it has come back without it. So a stall adds nothing to the leader's work. Owned by the front loop.
 */
public final class Recorder {
    private static final long SUSPECT_NANOS = Nanos.millis(50);

    /** So many fit an entry of the log even if each cites the longest ids that there can be. */
    private static final int MAX_PER_PROPOSAL = 100;

    private record Offered(Proposal.Judged judged, long atNanos) {}

    private final Loop loop;
    private final Ledger ledger;
    private final Uplink uplink;
    private final Outbox outbox;
    private final ArrayDeque<Proposal.Judged> unsent = new ArrayDeque<>();
    private final ArrayDeque<Offered> offered = new ArrayDeque<>();
    private Leadership.Leader leader;
    private boolean awaitsBarrier;

    public Recorder(Loop loop, Ledger ledger, Uplink uplink, Outbox outbox) {
        this.loop = loop;
        this.ledger = ledger;
        this.uplink = uplink;
        this.outbox = outbox;
        this.leader = uplink.leader();
        uplink.addSource(this::offer);
    }

    void addVouched(Verdict verdict) {
        open().vouched().add(verdict);
    }

    void addUnvouched(Verdict verdict) {
        open().unvouched().add(verdict);
    }

    void addTimeout(long position) {
        open().timedOut().add(position);
    }

    public void tick() {
        long now = loop.nowNanos();
        while (!offered.isEmpty() && isRecorded(offered.element().judged)) {
            offered.remove();
        }
        if (!uplink.leader().equals(leader)) {
            leader = uplink.leader();
            offerAgain(now);
        } else if (!awaitsBarrier && !offered.isEmpty() && now - offered.element().atNanos >= SUSPECT_NANOS) {
            awaitsBarrier = true;
            outbox.barrier(() -> {
                awaitsBarrier = false;
                offerAgain(now);
            });
        }
    }

    private Proposal.Judged open() {
        var last = unsent.peekLast();
        if (last == null
                || last.vouched().size()
                                + last.unvouched().size()
                                + last.timedOut().size()
                        == MAX_PER_PROPOSAL) {
            last = new Proposal.Judged(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            unsent.add(last);
            uplink.wake();
        }
        return last;
    }

    private void offer() {
        for (var judged = unsent.poll(); judged != null; judged = unsent.poll()) {
            uplink.offer(Proposal.CODEC.encode(judged));
            offered.add(new Offered(judged, loop.nowNanos()));
        }
    }

    private void offerAgain(long offeredByNanos) {
        while (!offered.isEmpty() && offered.element().atNanos - offeredByNanos <= 0) {
            var judged = offered.remove().judged;
            if (!isRecorded(judged)) {
                unsent.add(judged);
                uplink.wake();
            }
        }
    }

    private boolean isRecorded(Proposal.Judged judged) {
        return areSettled(judged.vouched())
                && areSettled(judged.unvouched())
                && judged.timedOut().stream().noneMatch(ledger.owed()::isUndecided);
    }

    private boolean areSettled(List<Verdict> verdicts) {
        for (var verdict : verdicts) {
            if (ledger.owed().contains(verdict.position())) {
                return false;
            }
        }
        return true;
    }
}
