package ringwatch.pipeline.ingest;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.pipeline.check.Timeline;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.TransferLookup;

/** Lets requests in or refuses them, and gathers what it lets in into batches. Owned by the front loop, but for {@link Intake}. */
public final class Ingest implements Intake {
    private static final int MAX_TRANSFERS_PER_BATCH = 1000;

    /** A batch has the deadline of its oldest transfer, so after a pause the old ones do not take the new ones with them. */
    private static final long MAX_SPREAD_NANOS = Nanos.millis(8);

    private static final String TOO_MANY_LINES = "The lines that wait ahead of these would take over 2 s";

    private static final String GIVEN_UP = "The lines ahead of these could not reach the log";

    private final Loop loop;
    private final Ledger ledger;
    private final Outbox outbox;
    private final Amendments amendments;
    private final Headroom headroom;
    private final Admission admission;
    private final WaitingRoom waitingRoom;
    private final Pacer pacer;
    private final Revocations revocations;
    private final Replies replies;
    private final Identification identification;
    private final ImportQueue importer;
    private final TransferLookup lookup;

    /** Admission bounds the small ones, and the HTTP server the large, by the bodies that it holds at once. */
    private final Queue<Submission> arrived = new ConcurrentLinkedQueue<>();

    /** The oldest look-up of each batch that is out. A batch cites them all, so that it is given up if one before it is. */
    private final Queue<Long> lookUps = new PriorityQueue<>();

    private List<Ticket> batch = new ArrayList<>();

    public Ingest(
            Loop loop,
            Ledger ledger,
            Outbox outbox,
            Amendments amendments,
            Headroom headroom,
            Admission admission,
            TransferLookup lookup) {
        this.loop = loop;
        this.ledger = ledger;
        this.outbox = outbox;
        this.amendments = amendments;
        this.headroom = headroom;
        this.admission = admission;
        this.lookup = lookup;
        this.waitingRoom = new WaitingRoom(admission, (submission, lines) -> letIn(submission, lines, loop.nowNanos()));
        this.pacer = new Pacer(admission, loop.nowNanos());
        this.revocations = new Revocations(ledger);
        this.replies = new Replies(loop, ledger, lookup, outbox.deadline(), this::onAnswered);
        this.identification = new Identification(ledger, outbox, lookup, this::onIdentified, replies::answer);
        this.importer = new ImportQueue(loop, ledger, outbox, amendments, headroom, lookup);
        outbox.addSource(this::gather);
    }

    @Override
    public @Nullable String refusal(String name, int fingerprint) {
        var sender = admission.sender(name);
        var cause = headroom.refusalOf(name);
        if (headroom.isClosed()) {
            admission.onClosed(sender, sender.lastRequestSize);
        }
        return cause == null && admission.shedsUnread(sender, fingerprint) ? WaitingRoom.OVERLOADED : cause;
    }

    @Override
    public CompletableFuture<List<Outcome>> submit(String name, List<Transfer> transfers, long arrivedNanos) {
        if (transfers.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var submission = new Submission(admission.sender(name), transfers, arrivedNanos);
        submission.sender.sampledId = transfers
                .get(Math.floorMod(HashCommon.mix(arrivedNanos), transfers.size()))
                .id();
        var cause = headroom.refusalOf(name, transfers);
        if (cause == null && !submission.isPaced() && !admission.admits(submission)) {
            cause = WaitingRoom.OVERLOADED;
        }
        if (headroom.isClosed()) {
            admission.onClosed(submission.sender, transfers.size());
        }
        if (cause != null) {
            submission.refuseRest(cause);
        } else {
            arrived.add(submission);
            outbox.wake();
        }
        return submission.result;
    }

    @Override
    public CompletableFuture<Receipt> save(Amendment amendment) {
        var result = new CompletableFuture<Receipt>();
        loop.execute(() -> headroom.refusalOfEvents(amendment.events())
                .ifPresentOrElse(
                        cause -> result.complete(new Receipt.Refused(cause)),
                        () -> amendments.save(amendment, result::complete)));
        return result;
    }

    @Override
    public CompletableFuture<Outcome> answerResend(EarlierReadings again, StoredTransfer first) {
        var result = new CompletableFuture<Outcome>();
        loop.execute(() -> {
            var job = new Job(0);
            new Resends(lookup).answer(again, first, job, result::complete);
            loop.after(outbox.deadline().stretch(Identification.GIVE_UP_NANOS), () -> {
                job.callOff();
                result.complete(new Outcome.Refused(Identification.UNANSWERED));
            });
        });
        return result;
    }

    @Override
    public CompletableFuture<Receipt> load(Chunk chunk, Amendment rows) {
        var result = new CompletableFuture<Receipt>();
        loop.execute(() -> {
            if (ledger.hasRoomFor(chunk)) {
                importer.add(chunk, rows, result);
            } else {
                result.complete(new Receipt.NoRoom());
            }
        });
        return result;
    }

    /** From any thread: whether some sender would be refused now. */
    public boolean isRefusing() {
        return headroom.isRefusing() || admission.isShedding();
    }

    /** Whether transfers are shed or wait, so that less urgent work should give way. */
    public boolean isBusy() {
        return admission.isBusy();
    }

    /** From any thread. */
    public long queueDelayNanos() {
        return admission.queueDelayNanos();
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
        heedRevocations(now);
        boolean wasClosed = headroom.isClosed();
        headroom.tick(now, admission::hardTransfers, admission.hasQueueToDrain());
        if (wasClosed && !headroom.isClosed()) {
            admission.onOpened();
        }
        admission.tick(now, waitingRoom, !pacer.isEmpty());
        if (admission.hardTransfers() > 0 && headroom.isRefusing()) {
            waitingRoom.refuse(headroom::quotaOf);
        }
        pacer.tick(now, headroom::backlogOf);
        wakeIfAnyWait();
        identification.tick(now);
        replies.tick();
        amendments.tick();
        importer.tick();
    }

    private void wakeIfAnyWait() {
        if (!pacer.isEmpty() || !waitingRoom.isEmpty()) {
            outbox.wake();
        }
    }

    private void gather() {
        long now = loop.nowNanos();
        var refusal = headroom.refusal();
        heedRevocations(now);
        admission.inFlight.removeChecked(now);
        for (var submission = arrived.poll(); submission != null; submission = arrived.poll()) {
            if (refusal.isPresent()) {
                submission.refuseRest(refusal.get());
            } else {
                take(submission, now);
            }
        }
        refusal.filter(cause -> !cause.equals(Headroom.BEHIND)).ifPresent(cause -> waitingRoom.refuse(_ -> cause));
        waitingRoom.release(now);
        refusal.ifPresentOrElse(
                cause -> pacer.onNoHeadroom(cause, now),
                () -> pacer.letIn(now, (submission, lines) -> letIn(submission, lines, now)));
        send();
    }

    private void heedRevocations(long now) {
        if (revocations.look(now)) {
            pacer.refuse(revocations::refusalOf);
            waitingRoom.refuse(revocations::refusalOf);
        }
    }

    private void take(Submission submission, long now) {
        var revoked = revocations.refusalOf(submission);
        if (revoked != null) {
            submission.refuseRest(revoked);
        } else if (!submission.isPaced()) {
            waitingRoom.add(submission, now);
        } else if (pacer.add(submission)) {
            Lookahead.begin(submission, lookup);
        } else {
            submission.refuseRest(TOO_MANY_LINES);
        }
    }

    private void letIn(Submission submission, int lines, long now) {
        for (int i = 0; i < lines; i++) {
            var ticket = submission.letInNext(now);
            ticket.company = ticket.wasOverdue ? 0 : admission.inFlight.timely();
            if (!identification.holds(ticket)) {
                add(ticket);
            }
            replies.expect(ticket);
        }
        identification.advance(submission);
        sendIfFull();
    }

    private void add(Ticket ticket) {
        if (!batch.isEmpty() && Math.abs(ticket.arrivedNanos - batch.getFirst().arrivedNanos) > MAX_SPREAD_NANOS) {
            send();
        }
        batch.add(ticket);
    }

    private void onIdentified(Ticket ticket) {
        add(ticket);
        sendIfFull();
        outbox.wake();
    }

    private void sendIfFull() {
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
        var transfers = new ArrayList<Transfer>(tickets.size());
        long earliestNanos = tickets.getFirst().arrivedNanos;
        for (var ticket : tickets) {
            if (!ticket.lacksStamp(
                    ticket.submission.unstamped != null
                            ? ticket.submission.unstamped
                            : expectedRefusal(ticket.submission, tickets))) {
                transfers.add(ticket.transfer);
            }
            earliestNanos = ticket.arrivedNanos - earliestNanos < 0 ? ticket.arrivedNanos : earliestNanos;
        }
        long lookedUpAt = tickets.stream().mapToLong(it -> it.lookedUpAt).reduce(ledger.positionToCite(), Math::min);
        lookUps.add(lookedUpAt);
        // Even an empty batch leaves, so that a resend among those held back is looked up in a current ledger.
        outbox.sendTransfers(
                transfers,
                earliestNanos + outbox.deadline().stretch(Timeline.BUDGET_NANOS),
                lookUps.element(),
                fate -> {
                    lookUps.remove(lookedUpAt);
                    onLogged(tickets, fate);
                });
    }

    /** This node's ledger may be behind. So the log judges a request that leaves whole, whose lines cannot overtake each other. */
    private Stamps.@Nullable Refusal expectedRefusal(Submission submission, List<Ticket> leaving) {
        var refusal = ledger.stamps().refusal();
        return refusal == null
                        || leaving.stream()
                                        .filter(ticket -> ticket.submission.equals(submission))
                                        .count()
                                == submission.transfers.size()
                ? null
                : refusal;
    }

    private void onLogged(List<Ticket> tickets, Outbox.Fate fate) {
        int saved = 0;
        for (var ticket : tickets) {
            if (ticket.lacksStamp(fate.unstamped())) {
                replies.onUnstamped(ticket);
            } else if (fate.size() == 0) {
                identification.refuse(ticket.submission, GIVEN_UP);
            } else {
                if (Inquiry.isNeededBy(ticket.transfer)
                        && fate.events().get(fate.from() + saved).event() instanceof Event.Live(var asSaved)) {
                    ticket.idInLog = asSaved.id();
                }
                replies.onSaved(ticket, fate.firstPosition() + saved++);
            }
        }
    }

    private void onAnswered(Ticket ticket, Outcome outcome) {
        boolean inTime = outcome instanceof Outcome.Decided(Row row, boolean _) && !row.timedOut();
        admission.onAnswered(ticket, !inTime, loop.nowNanos());
        if (ticket.submission.isPaced()) {
            pacer.onAnswered();
        }
        wakeIfAnyWait();
        ticket.submission.answer(ticket.line, outcome);
    }
}
