package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Bearing;
import ringwatch.serve.casework.Halving;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.casework.Viewpoint;
import ringwatch.serve.query.Read;

/**
 * Reads and saves analysts' actions. One that is known to clash is refused before it is saved. Since a colleague's may be
 * saved in between, the answer comes from reading the subject's history once more.
 */
record Actions(Service service) {
    static final int MAX_TRIES = Halving.MAX_TRIES;
    static final int MAX_WHY_CHARS = 2000;

    private static final int MAX_NOTES = 200;

    /** An action, and what must be unchanged for it to be saved. */
    record Attempt(Action action, Precondition precondition) {
        Attempt and(Precondition further) {
            return new Attempt(action, Precondition.allOf(List.of(precondition, further)));
        }
    }

    /** What a try saved. It is empty if its precondition failed, or it had too many actions for one batch. */
    record Effect(List<History.Entry> entries, List<ApprovalRequest> requests) {
        static final Effect NONE = new Effect(List.of(), List.of());

        static Effect of(History.Entry entry) {
            return new Effect(List.of(entry), List.of());
        }

        boolean isEmpty() {
            return entries.isEmpty() && requests.isEmpty();
        }

        /** For one action. */
        Reply reply(ChangeViews views, Function<History.Entry, Json.Members> view) {
            return requests.isEmpty()
                    ? Reply.ok(view.apply(entries.getFirst()))
                    : views.accepted(requests.getFirst()).reply();
        }
    }

    /** A resend has the effect of its first copy. */
    CompletionStage<Effect> act(Call call, Attempt attempt, History before) {
        var action = attempt.action;
        var original = before.originalOf(action);
        if (original.isPresent()) {
            return CompletableFuture.completedFuture(Effect.of(original.get()));
        }
        refuse(before.clashOf(action));
        if (action.verb() == Action.Verb.NOTE && before.latestNotes() >= MAX_NOTES) {
            throw new Problem(409, "action: there are " + MAX_NOTES + " notes on this already, which is the limit");
        }
        return save(call, List.of(attempt)).thenApply(effect -> {
            if (effect.entries.stream().anyMatch(entry -> !entry.counts())) {
                throw refusal("a colleague acted on this at the same moment");
            }
            return effect;
        });
    }

    /** Saves all or none. */
    CompletionStage<Effect> save(Call call, List<Attempt> attempts) {
        if (attempts.isEmpty()) {
            return CompletableFuture.completedFuture(Effect.NONE);
        }
        var events = new ArrayList<Event>();
        for (var attempt : attempts) {
            events.add(new Event.Acted(attempt.action));
            attempt.action.flag().ifPresent(events::add);
        }
        var precondition =
                Precondition.allOf(attempts.stream().map(Attempt::precondition).toList());
        return call.after(service.intake().save(new Amendment(events, call.author(), precondition)), receipt -> receipt)
                .thenCompose(receipt -> switch (receipt) {
                    case Receipt.Outdated _ -> CompletableFuture.completedFuture(Effect.NONE);
                    case Receipt.TooLarge _ when attempts.size() > 1 -> CompletableFuture.completedFuture(Effect.NONE);
                    case Receipt.Requested(long first, var requests) ->
                        readBack(call, attempts, first).thenApply(entries -> new Effect(entries, requests));
                    default ->
                        readBack(call, attempts, OutcomeViews.firstPosition(receipt))
                                .thenApply(entries -> new Effect(entries, List.of()));
                });
    }

    /** A flag follows its action. */
    private CompletionStage<List<History.Entry>> readBack(Call call, List<Attempt> attempts, long first) {
        var subjects = attempts.stream()
                .map(attempt -> new Precondition.Thing.Actions(attempt.action.target(), attempt.action.subject()))
                .toList();
        long end = first
                + attempts.stream()
                        .mapToLong(it -> it.action.flag().isPresent() ? 2 : 1)
                        .sum();
        return call.after(service.casework().histories(subjects), read -> {
            if (!(read instanceof Read.Found<List<History>>(List<History> histories))) {
                throw Problem.unknown();
            }
            return histories.stream()
                    .flatMap(history -> history.entries().stream())
                    .filter(entry -> entry.position() >= first && entry.position() < end)
                    .toList();
        });
    }

    /** For one more try at a release or rejection. */
    CompletionStage<List<Standing>> standings(Call call, List<Name> ids, int triesLeft) {
        if (triesLeft == 0) {
            throw keepsChanging();
        }
        return call.read(service.casework().standings(ids), found -> found);
    }

    /** A rejection is final, so it does not pass on evidence that was withdrawn after its author had read it, or with no view after the transfer. Gives what keeps that so until it is saved. */
    CompletionStage<Precondition> refuseIfWithdrawn(Call call, List<TransferFile> toReject, long seen) {
        return WithdrawnEvidence.read(service, call, toReject).thenApply(withdrawn -> {
            for (var change : withdrawn.changes()) {
                if (seen == Long.MAX_VALUE || change.position() > seen) {
                    throw refusal("a country, identifier or account in the transfer's alerts has been changed since");
                }
            }
            return withdrawn.precondition();
        });
    }

    static Problem keepsChanging() {
        return Problem.unavailable("cases and flags keep changing while this is being saved");
    }

    static Problem refusal(String cause) {
        return new Problem(409, "action: refused, because " + cause);
    }

    static void refuse(Optional<History.Entry> clash) {
        clash.ifPresent(other -> {
            throw refusal(other.asCause());
        });
    }

    /** Refuses an action whose author has missed something of its subject's standing. */
    static void refuseIfMissed(Viewpoint view, Stream<Bearing> standing, Action.Verb verb) {
        view.missed(standing, verb).ifPresent(cause -> {
            throw refusal(cause);
        });
    }

    Action parse(Call call, JsonRow row, Seen seen, Action.Target target, Name subject) {
        var verb = Choices.one("action", row.get("action"), target.verbs());
        return of(call, seen, target, subject, verb, why(row, verb, MAX_WHY_CHARS));
    }

    Action of(Call call, Seen seen, Action.Target target, Name subject, Action.Verb verb, String why) {
        long position = target == Action.Target.TRANSFER ? seen.position() : seen.changesThrough(call);
        return new Action(
                target,
                subject,
                verb,
                call.caller().name(),
                service.nowMicros(),
                why,
                position == Seen.UNSTATED ? 0 : position,
                verb.closesCase() ? seen.alerts() : 0);
    }

    static String why(JsonRow row, Action.Verb verb, int maxChars) {
        var why = Objects.requireNonNullElse(row.get("why"), "").strip();
        var accepted = "text of 1 to " + maxChars + " characters";
        if (why.isEmpty() && verb != Action.Verb.TAKE && verb != Action.Verb.PUT_BACK) {
            throw BadInput.missing("why", accepted);
        } else if (why.length() > maxChars || !UTF_8.newEncoder().canEncode(why)) {
            throw new BadInput("why", why, accepted);
        }
        return why;
    }
}
