package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Match;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.pipeline.sink.TransferLookup;

/**
 * Settles, before some transfers are saved, whether each is stored under another id, and whether its accounts are those
 * that have their names. A name that is free is claimed through the log, and then read again to see who was first.
 */
final class Inquiry {
    private enum Step {
        NEW,
        LOOKING_UP,
        CLAIMING,
        FINDING_RESENDS
    }

    final List<Ticket> tickets = new ArrayList<>();

    private final TransferLookup lookup;
    private final Resends resends;
    private final Identification.Log log;
    private final Runnable onAnswers;
    private final Job job = new Job(0);
    private final Map<Name, StoredTransfer> stored = new HashMap<>();
    private final Map<Name, Numbering> holders = new HashMap<>();
    private final Map<Ticket, Outcome> outcomes = new HashMap<>();
    private Step step = Step.NEW;
    private boolean hasClaimed;
    private int unanswered;

    /** {@code onAnswers} runs whenever it can {@link #advance}. */
    Inquiry(TransferLookup lookup, Identification.Log log, Runnable onAnswers) {
        this.lookup = lookup;
        this.resends = new Resends(lookup);
        this.log = log;
        this.onAnswers = onAnswers;
    }

    static boolean isNeededBy(Transfer transfer) {
        var reading = transfer.reading();
        return reading != null
                && !(reading.otherIds().isEmpty() && reading.numberings().isEmpty());
    }

    /** Whether the transfer under its own id is that which an inquiry would compare it with, and has the very same accounts. */
    static boolean wouldFind(Transfer transfer, StoredTransfer first) {
        var ids = transfer.asRead().otherIds();
        return (ids.isEmpty() || ids.getFirst().equals(transfer.id()))
                && first.payment().transfer().print().numbering()
                        == transfer.print().numbering();
    }

    boolean hasBegun() {
        return step != Step.NEW;
    }

    boolean isSettled() {
        return step == Step.FINDING_RESENDS && unanswered == 0;
    }

    /** Takes the next step, if the last has all its answers. Returns whether later lines may claim names. */
    boolean advance(boolean mayClaim) {
        if (unanswered > 0 || step == Step.FINDING_RESENDS) {
            return hasClaimed;
        } else if (step == Step.NEW) {
            tickets.forEach(ticket -> lookUpOtherIds(ticket.transfer));
            lookUpHolders();
        } else if (step == Step.CLAIMING) {
            lookUpHolders();
        } else if (mayClaim) {
            claimOrSettle();
        }
        return hasClaimed;
    }

    void report(Consumer<Ticket> onIdentified, BiConsumer<Ticket, Outcome> onAnswered) {
        for (var ticket : tickets) {
            var outcome = outcomes.get(ticket);
            if (outcome == null) {
                onIdentified.accept(ticket);
            } else {
                onAnswered.accept(ticket, outcome);
            }
        }
    }

    void callOff() {
        job.callOff();
    }

    /** Its own id is ruled on once it is saved, so that matters here only beside another. */
    private void lookUpOtherIds(Transfer transfer) {
        for (var id : transfer.asRead().otherIds()) {
            if (!id.equals(transfer.id())) {
                lookup.findOrInMixedCase(
                        id,
                        job,
                        awaited(found -> found.ifPresent(first -> {
                            stored.put(id, first);
                            ifStored(transfer.id(), own -> stored.put(transfer.id(), own));
                        })));
            }
        }
    }

    private void ifStored(Name id, Consumer<StoredTransfer> then) {
        lookup.find(id, Question.Lane.QUICK, job, awaited(found -> found.ifPresent(then)));
    }

    private void lookUpHolders() {
        step = Step.LOOKING_UP;
        numberings()
                .map(Numbering::account)
                .distinct()
                .forEach(account -> lookup.numbering(account, job, awaited(holder -> holders.put(account, holder))));
    }

    /** A claim that lapsed leaves its name free, and so is made again. */
    private void claimOrSettle() {
        hasClaimed = true;
        var claims = tickets.stream()
                .filter(ticket -> refusalOf(ticket.transfer).isEmpty())
                .flatMap(ticket -> ticket.transfer.asRead().numberings().stream())
                .filter(given -> !holderOf(given).includes(given))
                .distinct()
                .<Event>map(given -> new Event.Numbered(given, Event.Numbered.Verb.CLAIM))
                .toList();
        if (claims.isEmpty()) {
            step = Step.FINDING_RESENDS;
            tickets.forEach(this::settle);
        } else {
            step = Step.CLAIMING;
            unanswered++;
            log.offer(claims, this::onAnswer);
        }
    }

    private void settle(Ticket ticket) {
        ticket.transfer = underStoredId(ticket.transfer);
        var transfer = ticket.transfer;
        refusalOf(transfer).ifPresent(refusal -> {
            outcomes.put(ticket, refusal);
            ifStored(transfer.id(), first -> {
                if (mayHaveHadItsAccounts(first, transfer) && resends.match(transfer, first) != Match.OTHER) {
                    resends.answer(transfer, first, job, awaited(outcome -> outcomes.put(ticket, outcome)));
                }
            });
        });
    }

    /** It was saved before numberings were kept, or before an admin gave the name away. */
    private boolean mayHaveHadItsAccounts(StoredTransfer first, Transfer again) {
        return lookup.predatesFingerprints(first)
                || first.payment().transfer().print().numbering()
                        == again.print().numbering();
    }

    /** An id in some other mixed case comes last, so that a transfer which was saved before it keeps its row. */
    private Transfer underStoredId(Transfer transfer) {
        var otherwise = transfer;
        for (var id : transfer.asRead().otherIds()) {
            var first = stored.get(id);
            if (first != null && !first.payment().transfer().id().equals(id)) {
                otherwise = transfer.under(first.payment().transfer().id());
            } else if (first != null
                    && (id.toString().equalsIgnoreCase(transfer.id().toString())
                            || isItself(transfer.under(id), first))) {
                return transfer.under(id);
            }
        }
        return otherwise;
    }

    /** Many payments had the filler that an earlier release took for an id, so this one needs the very same time too. */
    private boolean isItself(Transfer underFiller, StoredTransfer first) {
        long savedMicros = first.payment().transfer().timeMicros();
        var misread = underFiller.asRead().misread();
        return lookup.predatesFingerprints(first)
                && !underFiller.asRead().followsItsLike()
                && Stream.of(underFiller, Objects.requireNonNullElse(misread, underFiller))
                        .anyMatch(it -> savedMicros == it.timeMicros() || savedMicros == it.givenMicros())
                && resends.match(underFiller, first) != Match.OTHER;
    }

    private Optional<Outcome> refusalOf(Transfer transfer) {
        for (var given : transfer.asRead().numberings()) {
            var holder = holderOf(given);
            var contradiction = holder.contradictionIn(given);
            if (contradiction.isPresent()) {
                return Optional.of(
                        new Outcome.NameTaken(given.account().equals(transfer.payee()), holder, contradiction.get()));
            }
        }
        return Optional.empty();
    }

    private Stream<Numbering> numberings() {
        return tickets.stream().flatMap(ticket -> ticket.transfer.asRead().numberings().stream());
    }

    private Numbering holderOf(Numbering given) {
        return Objects.requireNonNull(holders.get(given.account()));
    }

    private <T> Consumer<T> awaited(Consumer<T> then) {
        unanswered++;
        return then.andThen(_ -> onAnswer());
    }

    private void onAnswer() {
        if (--unanswered == 0) {
            onAnswers.run();
        }
    }
}
