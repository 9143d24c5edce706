package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;

/** What a client is told of its events is what the log has committed, and a node never denies it afterwards. */
final class AcknowledgedIsSaved implements Checker {
    private final Scheduler scheduler;
    private final Witness witness;
    /** By position. */
    private final Map<Long, Long> acknowledgedNanos = new HashMap<>();
    /** A chunk that is sent again is not saved again, so it is judged as of its first sending. */
    private final Map<Chunk, Long> firstSentNanos = new HashMap<>();

    AcknowledgedIsSaved(Scheduler scheduler, Witness witness) {
        this.scheduler = scheduler;
        this.witness = witness;
    }

    @Override
    public void on(Seen seen) {
        switch (seen) {
            case Seen.Sent(var _, var chunk) when chunk != null -> firstSentNanos.putIfAbsent(chunk, scheduler.now());
            case Seen.Answered answered -> check(answered);
            case Seen.Receipted receipted -> check(receipted);
            case Seen.LookedUp lookUp -> check(lookUp);
            default -> {}
        }
    }

    private void check(Seen.Answered answered) {
        var sent = answered.transfer();
        switch (answered.outcome()) {
            case Outcome.Decided(var row, boolean _) -> {
                require(row.id().equals(sent.id()), "A transfer is answered with its own row", answered);
                checkSavedAt(row.position(), answered);
            }
            case Outcome.Undecided(long position) -> checkSavedAt(position, answered);
            case Outcome.Conflict(boolean withHistory) ->
                require(
                        witness.usesSince(answered.sentNanos(), sent.id())
                                .filter(first -> first.isLive() != withHistory)
                                .anyMatch(first -> withHistory || !sent.repeats(first.transfer())),
                        "A conflict is with another transfer that was saved first, and still kept",
                        answered);
            case Outcome.PossibleDuplicate _ ->
                require(
                        witness.usesSince(answered.sentNanos(), sent.id())
                                .anyMatch(
                                        first -> sent.hasValuesOf(first.transfer()) && !sent.repeats(first.transfer())),
                        "A possible duplicate looks like a transfer that was saved first, and is no plain resend",
                        answered);
            case Outcome.NameTaken taken ->
                require(
                        sent.asRead().numberings().contains(taken.given())
                                && taken.holder().numberings().stream()
                                        .allMatch(it -> it.account()
                                                .equals(taken.given().account()))
                                && (taken.holder().excludes(taken.given())
                                        || taken.holder().numberings().stream()
                                                .filter(it -> it.aspect()
                                                        != taken.given().aspect())
                                                .anyMatch(taken.given()::mayContradict)),
                        "A name is refused only to an account that contradicts its holder",
                        answered);
            case Outcome.BankUnknown _ -> require(false, "Only the API asks for an account's bank", answered);
            case Outcome.Refused _, Outcome.Unknown _ -> {}
        }
    }

    private void checkSavedAt(long position, Seen.Answered answered) {
        var first = witness.at(position, answered.transfer().id());
        require(
                first.filter(it -> it.isLive() && answered.transfer().repeats(it.transfer()))
                        .isPresent(),
                "An acknowledged transfer is saved, as the first with its id",
                answered,
                first);
        require(
                position > witness.cutoffBefore(answered.sentNanos()).records(),
                "A transfer is not taken for one that was already forgotten",
                answered);
        acknowledgedNanos.putIfAbsent(position, scheduler.now());
    }

    private void check(Seen.Receipted receipted) {
        var events = receipted.events();
        switch (receipted.receipt()) {
            case Receipt.Stored(long first) ->
                require(
                        witness.saved.stream()
                                .dropWhile(saved -> saved.position() < first)
                                .limit(events.size())
                                .map(Saved::event)
                                .toList()
                                .equals(events),
                        "Acknowledged rows are saved at the positions given",
                        receipted);
            case Receipt.Loaded(var conflicts, var absent, boolean _) -> {
                checkAllSaved(events);
                IntStream.range(0, events.size())
                        .forEach(i -> checkLoaded(
                                events.get(i),
                                conflicts.contains(i) && !absent.contains(i),
                                absent.contains(i),
                                Objects.requireNonNull(firstSentNanos.get(receipted.chunk()))));
            }
            case Receipt.Requested(long _, var requests) ->
                requests.forEach(request -> require(
                        witness.saved.contains(new Saved(request.position(), new Event.Requested(request))),
                        "An acknowledged request is saved at the position given",
                        receipted));
            case Receipt.Refused _,
                    Receipt.NoRoom _,
                    Receipt.TooLarge _,
                    Receipt.Objected _,
                    Receipt.Revoked _,
                    Receipt.Outdated _,
                    Receipt.Unknown _ -> {}
        }
    }

    private void checkAllSaved(List<Event> events) {
        var missing = new HashSet<>(events);
        for (var saved = witness.saved.reversed().iterator(); !missing.isEmpty() && saved.hasNext(); ) {
            missing.remove(saved.next().event());
        }
        require(missing.isEmpty(), "An imported row is saved", missing);
    }

    private void checkLoaded(Event event, boolean inConflict, boolean isAbsent, long sentNanos) {
        if (event instanceof Event.History(var transfer)) {
            var uses = witness.usesSince(sentNanos, transfer.id()).toList();
            require(!uses.isEmpty(), "An imported row is not taken for one that was already forgotten", event);
            require(
                    !inConflict
                            || uses.stream().anyMatch(first -> !first.payment().equals(event)),
                    "A row in conflict is not the first with its id",
                    event);
            require(
                    !isAbsent || uses.stream().anyMatch(use -> use.position() <= witness.cutoff.records()),
                    "A row is absent only if its id was forgotten",
                    event);
            acknowledgedNanos.putIfAbsent(uses.getFirst().position(), scheduler.now());
        }
    }

    private void check(Seen.LookedUp lookUp) {
        var first = witness.first(lookUp.id());
        switch (lookUp.result()) {
            case Read.Found<StoredTransfer>(var stored) ->
                require(
                        witness.at(stored.position(), lookUp.id())
                                .filter(it -> it.payment().equals(stored.payment()))
                                .isPresent(),
                        "An id leads to the first transfer saved with it",
                        lookUp,
                        first);
            case Read.Missing<StoredTransfer> _ ->
                require(
                        first.stream()
                                .allMatch(it -> witness.isForgotten(it)
                                        || acknowledgedNanos.getOrDefault(it.position(), Long.MAX_VALUE)
                                                > lookUp.sentNanos()),
                        "Only a transfer that was never acknowledged, or is forgotten, is missing",
                        lookUp);
            case Read.Unavailable<StoredTransfer> _ -> {}
        }
    }
}
