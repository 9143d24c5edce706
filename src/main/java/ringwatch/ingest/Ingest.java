package ringwatch.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import ringwatch.cluster.Outbox;
import ringwatch.ledger.Change;
import ringwatch.ledger.Ledger;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.model.Chunk;
import ringwatch.model.Event;
import ringwatch.model.Row;
import ringwatch.model.Transfer;
import ringwatch.sink.TransferLookup;

/** Lets requests in or refuses them, and gathers what it lets in into batches. Owned by the front loop, but for {@link Intake}. */
public final class Ingest implements Intake {
    /** The 150 ms of the promise, less what it takes to record a decision and return it. */
    private static final long CHECK_BUDGET_NANOS = Nanos.millis(130);

    private static final long GIVE_UP_NANOS = Nanos.seconds(5);
    private static final int MAX_TRANSFERS_PER_BATCH = 1000;

    /** A batch has the deadline of its oldest transfer, so after a pause the old ones do not take the new ones with them. */
    private static final long MAX_SPREAD_NANOS = Nanos.millis(8);

    /** About what one loop checks within the budget. */
    private static final int FIRST_PER_CHECK_LOOP = 300;

    /** While the lead passes, a request waits this long at most, which leaves it time to be checked. */
    private static final long MAX_HELD_NANOS = Nanos.millis(45);

    private static final String LEAD_CHANGING = "The log is changing its leader";
    private static final String OVERLOADED = "More transfers are under way than can be decided in time";

    private final Loop loop;
    private final Ledger ledger;
    private final Outbox outbox;
    private final Headroom headroom;
    private final Admission admission;
    private final Pacer pacer;
    private final LeadChange leadChange;
    private final Replies replies;
    private final Importer importer;

    /** The HTTP server bounds it, by the bodies that it holds at once. */
    private final Queue<Submission> arrived = new ConcurrentLinkedQueue<>();

    /** Found no room in a calm node, and wait a moment for answers to make some. */
    private final ArrayDeque<Submission> atTheDoor = new ArrayDeque<>();

    private int checkers;
    private long liveTransfers;
    private List<Ticket> batch = new ArrayList<>();

    public Ingest(Loop loop, Ledger ledger, Outbox outbox, Headroom headroom, TransferLookup lookup, int checkLoops) {
        this.loop = loop;
        this.ledger = ledger;
        this.outbox = outbox;
        this.headroom = headroom;
        this.admission = new Admission(FIRST_PER_CHECK_LOOP * checkLoops, loop.nowNanos());
        this.pacer = new Pacer(loop.nowNanos());
        this.leadChange = new LeadChange(headroom, outbox);
        this.replies = new Replies(loop, ledger, lookup, this::onAnswered);
        this.importer = new Importer(loop, ledger, outbox, headroom, lookup);
        outbox.addSource(this::gather);
    }

    @Override
    public CompletableFuture<List<Outcome>> submit(String sender, List<Transfer> transfers, long arrivedNanos) {
        if (transfers.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var submission = new Submission(sender, transfers, arrivedNanos);
        arrived.add(submission);
        outbox.wake();
        return submission.result;
    }

    @Override
    public CompletableFuture<Receipt> save(List<Event> events) {
        var result = new CompletableFuture<Receipt>();
        // A shorter retention is the way out of a full disk or memory, so it is never refused for want of room.
        boolean makesRoom = events.size() == 1 && events.getFirst() instanceof Event.RetentionChanged;
        loop.execute(() -> (makesRoom ? headroom.unreadiness() : headroom.refusal())
                .ifPresentOrElse(cause -> result.complete(new Receipt.Refused(cause)), () -> {
                    outbox.send(
                            null,
                            events,
                            Outbox.NO_DEADLINE,
                            saved -> result.complete(new Receipt.Stored(
                                    saved.isEmpty() ? 0 : saved.getFirst().position())));
                    loop.after(GIVE_UP_NANOS, () -> result.complete(new Receipt.Unknown()));
                }));
        return result;
    }

    @Override
    public CompletableFuture<Receipt> load(Chunk chunk, List<Event> events) {
        var result = new CompletableFuture<Receipt>();
        loop.execute(() -> {
            if (ledger.hasRoomFor(chunk)) {
                importer.add(chunk, events, result);
            } else {
                result.complete(new Receipt.NoRoom());
            }
        });
        return result;
    }

    public void onAnnounced(Change.Announced notice) {
        replies.onAnnounced(notice);
        importer.onAnnounced(notice);
    }

    public void onDecided(Row row) {
        replies.onDecided(row);
    }

    public void onStopping() {
        pacer.onStopping();
    }

    public void tick() {
        long now = loop.nowNanos();
        headroom.tick(now);
        checkers = ledger.placement().holders().size();
        admission.onLogTrip(outbox.usualTripNanos());
        admission.onStrain(headroom.meanStrainNanos());
        admission.onSavedInCluster((double) (ledger.owed().liveTransfers() - liveTransfers) / checkers);
        liveTransfers = ledger.owed().liveTransfers();
        admission.tick(now);
        pacer.onLogTrip(outbox.usualTripNanos());
        pacer.tick(now);
        if (pacer.canLetIn()) {
            outbox.wake();
        }
        replies.tick();
        importer.tick();
    }

    private void gather() {
        long now = loop.nowNanos();
        var refusal = headroom.refusal();
        if (leadChange.isOn() && refusal.isEmpty()) {
            hold(now);
            return;
        }
        admission.onLedger(checkers, ledger.owed().size());
        while (!atTheDoor.isEmpty() && !mayWait(atTheDoor.element(), now)) {
            atTheDoor.element().onWaited(now);
            settle(atTheDoor.remove(), refusal, now);
        }
        for (var submission = arrived.poll(); submission != null; submission = arrived.poll()) {
            if (mayWait(submission, now)) {
                submission.onWaiting(now);
                atTheDoor.add(submission);
            } else {
                settle(submission, refusal, now);
            }
        }
        if (!atTheDoor.isEmpty()) {
            outbox.wake();
        }
        refusal.ifPresentOrElse(
                cause -> pacer.onNoHeadroom(cause, now),
                () -> pacer.letIn(now, (submission, lines) -> letIn(submission, lines, now)));
        send();
    }

    private boolean mayWait(Submission submission, long now) {
        return !submission.isPaced()
                && admission.shouldWait(submission.sender, submission.waiting(), now - submission.arrivedNanos);
    }

    private void settle(Submission submission, Optional<String> refusal, long now) {
        if (refusal.isPresent()) {
            admission.onRefusedForWantOfHeadroom();
            if (headroom.areAllStarting()) {
                admission.onRefusedWhileAllStart();
            }
            submission.refuseRest(refusal.get());
        } else if (!take(submission, now)) {
            submission.refuseRest(OVERLOADED);
        }
    }

    private void hold(long now) {
        while (!atTheDoor.isEmpty()) {
            atTheDoor.remove().refuseRest(LEAD_CHANGING);
        }
        while (!arrived.isEmpty() && now - arrived.element().arrivedNanos > MAX_HELD_NANOS) {
            admission.onRefusedForWantOfHeadroom();
            arrived.remove().refuseRest(LEAD_CHANGING);
        }
        if (!arrived.isEmpty() || pacer.canLetIn()) {
            outbox.wake();
        }
    }

    private boolean take(Submission submission, long now) {
        if (submission.isPaced()) {
            return pacer.add(submission);
        }
        // One that has used up its time just to get here will time out. In a crowd its check would take another's
        // place.
        boolean isSpent = now - submission.arrivedNanos >= CHECK_BUDGET_NANOS;
        boolean admitted =
                !(isSpent && admission.isCrowded()) && admission.admits(submission.sender, submission.waiting());
        if (admitted) {
            admission.onLetIn(submission.sender, submission.waiting());
            letIn(submission, submission.waiting(), now);
        }
        return admitted;
    }

    private void letIn(Submission submission, int lines, long now) {
        for (int i = 0; i < lines; i++) {
            var ticket = submission.letInNext(now);
            if (!batch.isEmpty() && Math.abs(ticket.arrivedNanos - batch.getFirst().arrivedNanos) > MAX_SPREAD_NANOS) {
                send();
            }
            batch.add(ticket);
            replies.expect(ticket);
        }
        if (batch.size() >= MAX_TRANSFERS_PER_BATCH) {
            send();
        }
    }

    private void send() {
        if (batch.isEmpty()) {
            return;
        }
        var tickets = batch;
        batch = new ArrayList<>();
        var events = new ArrayList<Event>(tickets.size());
        long earliestNanos = tickets.getFirst().arrivedNanos;
        for (var ticket : tickets) {
            events.add(new Event.Live(ticket.transfer));
            earliestNanos = ticket.arrivedNanos - earliestNanos < 0 ? ticket.arrivedNanos : earliestNanos;
        }
        outbox.send(null, events, earliestNanos + CHECK_BUDGET_NANOS, saved -> {
            for (int i = 0; i < tickets.size(); i++) {
                replies.onSaved(tickets.get(i), saved.get(i).position());
                if (!tickets.get(i).submission.isPaced()) {
                    admission.onSaved();
                }
            }
        });
    }

    private void onAnswered(Ticket ticket, Outcome outcome) {
        long now = loop.nowNanos();
        long tookNanos = now - ticket.arrivedNanos;
        if (ticket.submission.isPaced()) {
            pacer.onAnswered(tookNanos);
            if (pacer.canLetIn()) {
                outbox.wake();
            }
        } else {
            admission.onAnswered(ticket.submission.sender, tookNanos - ticket.submission.waitedNanos());
        }
        ticket.submission.answer(ticket.line, outcome);
    }
}
