package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.model.Match;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.cluster.ledger.Ledger;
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
        /** It waits until this node's ledger has all that any node has acknowledged. */
        CATCHING_UP,
        LOOKING_UP,
        CLAIMING,
        /** It waits for earlier lines, which compete for an id or a name. */
        BEHIND,
        FINDING_RESENDS
    }

    final List<Ticket> tickets = new ArrayList<>();

    private final Ledger ledger;
    private final TransferLookup lookup;
    private final Resends resends;
    private final Identification.Log log;
    private final Consumer<Runnable> barrier;
    private final Runnable onAnswers;
    private final Job job = new Job(0);
    private final Map<Name, StoredTransfer> stored = new HashMap<>();
    private final Claims claims;
    private final Map<Ticket, Name> checkedIds = new HashMap<>();
    private final Map<Ticket, Outcome> ofStoredIds = new HashMap<>();
    private final Map<Ticket, Outcome> outcomes = new HashMap<>();
    private Step step = Step.NEW;
    private boolean hasStoredIds;

    /** Whether all earlier lines were settled when the holders were looked up. */
    private boolean sawEarlierLines;

    private int unanswered;

    /** {@code onAnswers} runs whenever it can {@link #advance}. */
    Inquiry(
            Ledger ledger,
            TransferLookup lookup,
            Identification.Log log,
            Consumer<Runnable> barrier,
            Runnable onAnswers) {
        this.ledger = ledger;
        this.lookup = lookup;
        this.resends = new Resends(lookup);
        this.claims = new Claims(ledger.format());
        this.log = log;
        this.barrier = barrier;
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

    /** Takes the next step, if the last has all its answers. */
    void advance(boolean earlierAreSettled) {
        if (unanswered > 0) {
            return;
        }
        if (step == Step.NEW && tickets.stream().anyMatch(ticket -> isNeededBy(ticket.transfer))) {
            step = Step.CATCHING_UP;
            unanswered++;
            barrier.accept(this::onAnswer);
        } else if (step == Step.NEW || step == Step.CATCHING_UP) {
            tickets.forEach(this::lookUpOtherIds);
            if (tickets.getFirst().submission.bringsNewNames) {
                tickets.stream()
                        .filter(it -> !it.transfer.asRead().numberings().isEmpty())
                        .forEach(this::checkId);
            }
            lookUpHolders(earlierAreSettled);
            advance(earlierAreSettled); // It may have had nothing to ask.
        } else if (step == Step.CLAIMING || (step == Step.BEHIND && earlierAreSettled)) {
            lookUpHolders(earlierAreSettled);
        } else if (step == Step.LOOKING_UP) {
            claimOrSettle();
            advance(earlierAreSettled);
        }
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
    private void lookUpOtherIds(Ticket ticket) {
        var transfer = ticket.transfer;
        if (!transfer.asRead().otherIds().isEmpty()) {
            ticket.lookedUpAt = ledger.lastPosition();
        }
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

    private void lookUpHolders(boolean earlierAreSettled) {
        sawEarlierLines = earlierAreSettled;
        step = Step.LOOKING_UP;
        numberings()
                .map(Numbering::account)
                .distinct()
                .forEach(account -> lookup.numbering(account, job, awaited(holder -> claims.onFound(account, holder))));
    }

    private void claimOrSettle() {
        var head = tickets.getFirst();
        var claimants = open().filter(claims::areNeededBy).toList();
        if (!hasStoredIds) {
            hasStoredIds = true;
            tickets.forEach(ticket -> ticket.transfer = markedIfRespelt(underStoredId(ticket.transfer)));
            head.submission.bringsNewNames = !claimants.isEmpty();
        }
        claimants.forEach(this::checkId);
        if (unanswered > 0) {
            return;
        }
        if (claimants.isEmpty()) {
            step = Step.FINDING_RESENDS;
            open().forEach(this::settle);
        } else if (!sawEarlierLines
                && claimants.stream()
                        .anyMatch(it -> head.submission.earlierLines().haveRival(it.transfer, head.line))) {
            step = Step.BEHIND;
        } else {
            claim(head);
        }
    }

    /** A transfer whose id is another's will not be saved, and so must claim nothing. */
    private void checkId(Ticket ticket) {
        var transfer = ticket.transfer;
        if (!transfer.id().equals(checkedIds.put(ticket, transfer.id()))) {
            ofStoredIds.remove(ticket);
            ifStored(
                    transfer.id(),
                    first ->
                            resends.answer(transfer, first, job, awaited(outcome -> ofStoredIds.put(ticket, outcome))));
        }
    }

    /** A claim that lapsed leaves its name free, and so is made again. */
    private void claim(Ticket head) {
        var round = claims.nextRound(open().toList(), head.line, ofStoredIds, outcomes::put);
        if (!round.isEmpty()) {
            step = Step.CLAIMING;
            unanswered++;
            log.offer(round, this::onAnswer);
        }
    }

    private Stream<Ticket> open() {
        return tickets.stream().filter(ticket -> !outcomes.containsKey(ticket));
    }

    private void settle(Ticket ticket) {
        var transfer = ticket.transfer;
        claims.refusalOf(ticket).ifPresent(refusal -> {
            outcomes.put(ticket, refusal);
            ifStored(transfer.id(), first -> {
                if (mayHaveHadItsAccounts(first, transfer) && resends.match(transfer, first) != Match.OTHER) {
                    resends.answer(transfer, first, job, awaited(outcome -> outcomes.put(ticket, outcome)));
                }
            });
        });
    }

    /** It was saved before numberings or branches were kept, or before the name was given away. */
    private boolean mayHaveHadItsAccounts(StoredTransfer first, Transfer again) {
        var saved = first.payment().transfer().print();
        var asThen = saved.origin() == null ? EarlierTransfers.inFormat5(again) : again;
        return lookup.predatesFingerprints(first)
                || saved.numbering() == asThen.print().numbering();
    }

    /** An id in some other mixed case comes last, so that a transfer which was saved before it keeps its row. */
    private Transfer underStoredId(Transfer transfer) {
        var otherwise = transfer;
        for (var id : transfer.asRead().otherIds()) {
            var first = stored.get(id);
            if (first != null && !first.payment().transfer().id().equals(id)) {
                otherwise = transfer.under(first.payment().transfer().id());
            } else if (first != null
                    && (shareAUetr(transfer, first.payment().transfer()) || isItself(transfer.under(id), first))) {
                return transfer.under(id);
            }
        }
        return otherwise;
    }

    /** The first of its other ids is as it was written. */
    private Transfer markedIfRespelt(Transfer transfer) {
        boolean hasCapitals = Stream.concat(
                        Stream.of(transfer.id()),
                        transfer.asRead().otherIds().stream().limit(1))
                .anyMatch(id -> Uuids.inSmallLettersIfNot(id).isPresent());
        return hasCapitals ? transfer.respelt() : transfer;
    }

    /** Ids compare exactly, unless one of them came as a UETR. */
    private static boolean shareAUetr(Transfer one, Transfer other) {
        return one.id().toString().equalsIgnoreCase(other.id().toString())
                && Stream.of(one, other).anyMatch(it -> it.print().isOfUetr());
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

    private Stream<Numbering> numberings() {
        return tickets.stream().flatMap(ticket -> ticket.transfer.asRead().numberings().stream());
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
