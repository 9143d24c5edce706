package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Signature;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Formats;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;

/** An event is saved no more often than it was sent and not refused, and an imported chunk only once. */
final class RefusedIsNotSaved implements Checker {
    private final Witness witness;
    private final Map<Event, Integer> allowed = new HashMap<>();
    private final Set<Chunk> chunks = new HashSet<>();
    private final Set<String> importedFiles = new HashSet<>();
    private final Set<Numbering> numberings = new HashSet<>();
    private final boolean beganBeforeFormat6;

    RefusedIsNotSaved(Witness witness) {
        this.witness = witness;
        this.beganBeforeFormat6 = witness.ledger.format() < 6;
    }

    @Override
    public void on(Seen seen) {
        switch (seen) {
            case Seen.Sent(var events, var chunk) when chunk == null || chunks.add(chunk) -> allow(events, 1);
            case Seen.Answered answered
            when answered.outcome() instanceof Outcome.Refused || answered.outcome() instanceof Outcome.NameTaken ->
                allow(List.of(new Event.Live(answered.transfer())), -1);
            case Seen.Receipted(var _, var events, var chunk, var receipt)
            when chunk == null && (receipt instanceof Receipt.Refused || receipt instanceof Receipt.Outdated) ->
                allow(events, -1);
            default -> {}
        }
    }

    @Override
    public void atEnd() {
        var left = new HashMap<>(allowed);
        for (var saved : witness.saved) {
            if (saved.event() instanceof Event.Numbered claim && claim.verb() == Event.Numbered.Verb.CLAIM) {
                require(
                        numberings.contains(claim.numbering()),
                        "A name is claimed only for an account that was sent",
                        saved);
                continue;
            }
            require(
                    isTheLedgersOwn(saved.event())
                            || isApproved(saved)
                            || left.merge(asCounted(asSent(saved.event())), -1, Integer::sum) >= 0,
                    "Nothing is saved that was refused, or twice for one request",
                    saved);
        }
    }

    /** Nobody sends these as events: a node or the ledger makes them. */
    private boolean isTheLedgersOwn(Event event) {
        return event instanceof Event.Forgot
                || event instanceof Event.MemberChanged
                || (event instanceof Event.Acted(var action)
                        && List.of(Signature.EXPIRY, Signature.LATE_CHECK).contains(action.by()))
                || (event instanceof Event.TokenRevoked(var hash) && expires(hash))
                || (event instanceof Event.FileImported file && importedFiles.add(file.digest()));
    }

    private boolean expires(String tokenHash) {
        return witness.saved.stream()
                .anyMatch(saved -> saved.event() instanceof Event.TokenGranted(var grant)
                        && grant.tokenHash().equals(tokenHash)
                        && grant.expiresMicros() != 0);
    }

    /** Whether it is an answer, or what that answer's request had asked for. It was counted as sent when it was asked for. */
    private boolean isApproved(Saved saved) {
        return witness.saved.subList((int) saved.position() - 1, witness.saved.size()).stream()
                .limit(3)
                .anyMatch(next -> next.event() instanceof Event.Answered answer
                        && witness.saved.stream()
                                .anyMatch(earlier -> earlier.event() instanceof Event.Requested(var request)
                                        && request.id().equals(answer.requestId())
                                        && request.answeredBy(
                                                        answer.by(),
                                                        answer.approves(),
                                                        answer.atMicros(),
                                                        Formats.NEWEST)
                                                .contains(saved.event())));
    }

    private void allow(List<Event> events, int times) {
        for (var event : events) {
            allowed.merge(asCounted(event), times, Integer::sum);
            if (event instanceof Event.Live(var transfer)) {
                numberings.addAll(transfer.asRead().numberings());
            }
        }
    }

    /** Without a transfer's reading, which is not saved, and a session's name, which the ledger gives. */
    private Event asCounted(Event event) {
        if (event instanceof Event.SignedIn(var session, var subject, long providerPosition)) {
            return new Event.SignedIn(session.named(""), subject, providerPosition);
        }
        return event instanceof Event.Live(var it) && (it.reading() != null || it.fingerprint() != null)
                ? new Event.Live(new Transfer(
                        it.id(),
                        it.payer(),
                        it.payee(),
                        it.amountMinor(),
                        it.timeMicros(),
                        it.stamped(),
                        it.payeeCountry(),
                        beganBeforeFormat6 && it.fingerprint() != null
                                ? keptByAllFormats(it.print())
                                : it.fingerprint(),
                        null))
                : event;
    }

    /** Format 5 saves no origin, and digests the numberings without their branches. */
    private static Fingerprint keptByAllFormats(Fingerprint print) {
        return new Fingerprint(print.kind(), print.key(), print.message(), 0, print.offsetMicros(), print.txId());
    }

    static Event asSent(Event event) {
        if (event instanceof Event.Requested(var request)) {
            return request.change().event();
        }
        return event instanceof Event.Live(var transfer) && transfer.stamped()
                ? new Event.Live(transfer.stampedAt(0))
                : event;
    }
}
