package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.pipeline.sink.TransferLookup;

/**
 * Holds back admitted transfers whose names depend on what is stored, until an {@link Inquiry} has settled them. A request's
 * lines stay in order, and no other request waits for them. Admission bounds how many there are. Owned by the front loop.
 */
final class Identification {
    /** So that an inquiry's claims fit an entry of the log. */
    private static final int MAX_TICKETS = 100;

    static final long GIVE_UP_NANOS = Nanos.seconds(2);
    static final String UNANSWERED = "What is stored under its id and accounts cannot be looked up now";

    /** Offers events to the log, and runs the task once they are saved or never will be. */
    interface Log {
        void offer(List<Event> events, Runnable then);
    }

    private final long giveUpNanos;
    private final Ledger ledger;
    private final TransferLookup lookup;
    private final Log log;
    private final Consumer<Runnable> barrier;
    private final Consumer<Ticket> onIdentified;
    private final BiConsumer<Ticket, Outcome> onAnswered;
    private final Map<Submission, ArrayDeque<Inquiry>> open = new LinkedHashMap<>();

    Identification(
            Ledger ledger,
            Outbox outbox,
            TransferLookup lookup,
            Consumer<Ticket> onIdentified,
            BiConsumer<Ticket, Outcome> onAnswered) {
        this.giveUpNanos = outbox.deadline().stretch(GIVE_UP_NANOS);
        this.ledger = ledger;
        this.lookup = lookup;
        this.barrier = outbox::barrier;
        this.log = (events, then) -> outbox.send(
                null,
                events,
                ledger.permit(giveUpNanos / 1000, null),
                Precondition.at(ledger.lastPosition()),
                _ -> then.run(),
                then);
        this.onIdentified = ticket -> {
            ticket.onIdentified(lookup.nowNanos());
            onIdentified.accept(ticket);
        };
        this.onAnswered = onAnswered;
    }

    /** Takes the ticket if it has to wait. Call {@link #advance} after a request's last for now. */
    boolean holds(Ticket ticket) {
        if (!Inquiry.isNeededBy(ticket.transfer) && (open.isEmpty() || !open.containsKey(ticket.submission))) {
            return false;
        }
        var inquiries = open.computeIfAbsent(ticket.submission, _ -> new ArrayDeque<>());
        if (inquiries.isEmpty()
                || inquiries.getLast().hasBegun()
                || inquiries.getLast().tickets.size() == MAX_TICKETS) {
            inquiries.add(new Inquiry(ledger, lookup, log, barrier, () -> advance(ticket.submission)));
        }
        inquiries.getLast().tickets.add(ticket);
        return true;
    }

    /** A claim waits for its rivals in earlier lines, so that the first account of a message keeps the name. */
    void advance(Submission submission) {
        var inquiries = open.isEmpty() ? null : open.get(submission);
        if (inquiries == null) {
            return;
        }
        boolean earlierAreSettled = true;
        for (var inquiry : inquiries) {
            inquiry.advance(earlierAreSettled);
            earlierAreSettled &= inquiry.isSettled();
        }
        while (!inquiries.isEmpty() && inquiries.element().isSettled()) {
            inquiries.remove().report(onIdentified, onAnswered);
        }
        if (inquiries.isEmpty()) {
            open.remove(submission);
        }
    }

    void tick(long nowNanos) {
        if (!open.isEmpty()) {
            open.values().stream()
                    .filter(inquiries -> nowNanos - inquiries.element().tickets.getFirst().letInNanos >= giveUpNanos)
                    .toList()
                    .forEach(inquiries -> refuse(inquiries.element().tickets.getFirst().submission, UNANSWERED));
        }
    }

    /** All of its lines that have not left for the log, so that no later one is saved ahead of a refused one. */
    void refuse(Submission submission, String cause) {
        submission.refuseRest(cause);
        var inquiries = open.remove(submission);
        if (inquiries != null) {
            for (var inquiry : inquiries) {
                inquiry.callOff();
                inquiry.tickets.forEach(ticket -> onAnswered.accept(ticket, new Outcome.Refused(cause)));
            }
        }
    }
}
