package ringwatch.pipeline.check;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ToIntFunction;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Outcomes;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.cluster.uplink.Route;
import ringwatch.cluster.uplink.Uplink;

/**
 * Gets verdicts and timeouts into the log. It offers one again only when it is known to be lost: the route has changed, or
 * a barrier that left after it has come back without it. So a stall adds nothing to the leader's work. Owned by the front loop.
 */
public final class Recorder {
    private static final long SUSPECT_NANOS = Nanos.millis(50);

    /** A larger proposal is cut here, so that it fits an entry of the log. */
    private static final int PROPOSAL_BYTES = 64 << 10;

    private record Offered(Proposal.Judged judged, long atNanos) {}

    private final Loop loop;
    private final Ledger ledger;
    private final Uplink uplink;
    private final Outbox outbox;
    private final Outcomes.Writer outcomes;
    private final ArrayDeque<Proposal.Judged> unsent = new ArrayDeque<>();
    private final ArrayDeque<Offered> offered = new ArrayDeque<>();
    private Route route;
    private boolean awaitsBarrier;

    public Recorder(Loop loop, Ledger ledger, Uplink uplink, Outbox outbox, ToIntFunction<Evidence> caseShard) {
        this.outcomes = new Outcomes.Writer(caseShard);
        this.loop = loop;
        this.ledger = ledger;
        this.uplink = uplink;
        this.outbox = outbox;
        this.route = uplink.route();
        uplink.addSource(this::offer);
    }

    void addVouched(Verdict verdict) {
        add(Outcomes.Kind.VOUCHED, verdict);
    }

    void addUnvouched(Verdict verdict) {
        add(Outcomes.Kind.UNVOUCHED, verdict);
    }

    void addPartial(Verdict verdict) {
        add(Outcomes.Kind.PARTIAL, verdict);
    }

    void addOnlyWeak(long position, List<Reason> reasons) {
        onAdded(outcomes.addOnlyWeak(position, reasons));
    }

    void addTimeout(long position) {
        add(Outcomes.Kind.TIMED_OUT, new Verdict(position, List.of()));
    }

    public void tick() {
        long now = loop.nowNanos();
        while (!offered.isEmpty() && isRecorded(offered.element().judged)) {
            offered.remove();
        }
        if (!uplink.route().equals(route)) {
            route = uplink.route();
            offerAgain(now);
        } else if (!awaitsBarrier && !offered.isEmpty() && now - offered.element().atNanos >= SUSPECT_NANOS) {
            awaitsBarrier = true;
            outbox.barrier(() -> {
                awaitsBarrier = false;
                offerAgain(now);
            });
        }
    }

    private void add(Outcomes.Kind kind, Verdict verdict) {
        onAdded(outcomes.add(kind, verdict, ledger.format()));
    }

    private void onAdded(Outcomes.Writer gathered) {
        if (gathered.bytes() >= PROPOSAL_BYTES) {
            unsent.add(gathered.take());
        }
        uplink.wakeForOwnLoop();
    }

    private void offer() {
        if (outcomes.bytes() > 0) {
            unsent.add(outcomes.take());
        }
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
        for (var outcome = new Outcomes(judged); outcome.next(); ) {
            if (!ledger.owed().hasRecorded(outcome)) {
                return false;
            }
        }
        return true;
    }
}
