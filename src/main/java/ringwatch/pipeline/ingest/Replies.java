package ringwatch.pipeline.ingest;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.TransferLookup;

/**
 * Watches the ledger for what becomes of each ticket, and answers its sender. Nobody is answered before the ruling on
 * the id is known: from the notice, or from the id's shard for a resend or when notices stall. Owned by the front loop.
 */
final class Replies {
    private static final long ASK_SHARD_AFTER_NANOS = Nanos.millis(135);
    private static final long ASK_ANYWAY_AFTER_NANOS = Nanos.seconds(1);
    private static final long ASK_AGAIN_NANOS = Nanos.millis(5);
    private static final long GIVE_UP_NANOS = Nanos.seconds(3);

    private final Loop loop;
    private final Ledger ledger;
    private final TransferLookup lookup;
    private final Resends resends;
    private final long giveUpNanos;
    private final BiConsumer<Ticket, Outcome> onAnswered;

    /** In the order that they were let in. */
    private final ArrayDeque<Ticket> open = new ArrayDeque<>();

    private final Long2ObjectOpenHashMap<Ticket> byPosition = new Long2ObjectOpenHashMap<>();

    Replies(
            Loop loop,
            Ledger ledger,
            TransferLookup lookup,
            Deadline deadline,
            BiConsumer<Ticket, Outcome> onAnswered) {
        this.giveUpNanos = deadline.stretch(GIVE_UP_NANOS);
        this.loop = loop;
        this.ledger = ledger;
        this.lookup = lookup;
        this.resends = new Resends(lookup);
        this.onAnswered = onAnswered;
    }

    void expect(Ticket ticket) {
        open.add(ticket);
    }

    void onSaved(Ticket ticket, long position) {
        if (!ticket.answered) {
            ticket.position = position;
            ticket.savingNanos = loop.nowNanos() - ticket.letInNanos;
            byPosition.put(position, ticket);
        }
    }

    /** It is refused only if its id is new. A resend needs no stamp, and gets the first one's row. */
    void onUnstamped(Ticket ticket) {
        if (!ticket.answered) {
            askShard(ticket);
        }
    }

    void onAnnounced(Change.Announced notice) {
        for (long position : notice.voids()) {
            var resend = byPosition.remove(position);
            if (resend != null) {
                askShard(resend);
            }
        }
    }

    void onDecided(Row row) {
        var ticket = byPosition.get(row.position());
        if (ticket != null) {
            answer(ticket, new Outcome.Decided(row));
        }
    }

    void tick() {
        long now = loop.nowNanos();
        while (!open.isEmpty() && (open.element().answered || now - open.element().letInNanos >= giveUpNanos)) {
            giveUp(open.remove());
        }
        for (var ticket : open) {
            if (now - ticket.arrivedNanos < ASK_SHARD_AFTER_NANOS) {
                break;
            } else if (ticket.position > ledger.announcedThrough() && !ticket.answered && isWorthAsking(ticket, now)) {
                askShard(ticket);
            }
        }
    }

    /** Until the ledger has its timeout, the shard could only say that it is saved, and we would have to ask again. */
    private boolean isWorthAsking(Ticket ticket, long now) {
        return !ledger.owed().isUndecided(ticket.position) || now - ticket.arrivedNanos >= ASK_ANYWAY_AFTER_NANOS;
    }

    private void giveUp(Ticket ticket) {
        boolean isAnnouncedFirst =
                ticket.position <= ledger.announcedThrough() && byPosition.containsKey(ticket.position);
        long first = isAnnouncedFirst ? ticket.position : ticket.firstPosition;
        answer(ticket, first > 0 ? new Outcome.Undecided(first) : new Outcome.Unknown());
    }

    private void askShard(Ticket ticket) {
        if (ticket.lookup == null) {
            ticket.lookup = new Job(0);
            ask(ticket, ticket.lookup);
        }
    }

    private void ask(Ticket ticket, Job job) {
        lookup.find(ticket.transfer.id(), Question.Lane.QUICK, job, found -> {
            if (found.isEmpty() && ticket.idInLog != null && !ticket.idInLog.equals(ticket.transfer.id())) {
                ticket.transfer = ticket.transfer.under(ticket.idInLog);
                ask(ticket, job);
                return;
            } else if (found.isEmpty()) {
                // If it was saved, the first with its id has been forgotten since the ruling.
                answer(
                        ticket,
                        ticket.unstamped == null
                                ? new Outcome.Unknown()
                                : new Outcome.Refused(ticket.unstamped.cause()));
                return;
            }
            resends.answer(ticket.transfer, found.get(), job, outcome -> {
                if (outcome instanceof Outcome.Undecided(long first)) {
                    ticket.firstPosition = first;
                    // The wait grows with the ticket's age, so that an outage does not fill the network with these.
                    loop.after(
                            Math.max(ASK_AGAIN_NANOS, (loop.nowNanos() - ticket.arrivedNanos) / 8),
                            () -> ask(ticket, job));
                } else if (outcome instanceof Outcome.Decided(Row row, boolean _)
                        && row.position() == ticket.position) {
                    answer(ticket, new Outcome.Decided(row));
                } else {
                    answer(ticket, outcome);
                }
            });
        });
    }

    void answer(Ticket ticket, Outcome outcome) {
        if (ticket.answered) {
            return;
        }
        ticket.answered = true;
        byPosition.remove(ticket.position);
        if (ticket.lookup != null) {
            ticket.lookup.callOff();
        }
        onAnswered.accept(ticket, outcome);
    }
}
