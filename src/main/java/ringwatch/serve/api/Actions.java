package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.query.Read;

/**
 * Reads and saves analysts' actions. One that is known to clash is refused before it is saved. Since a colleague's may be
 * saved in between, the answer comes from reading the subject's history once more.
 */
final class Actions {
    /** How often a release or rejection is judged anew. */
    static final int MAX_TRIES = 8;

    static final int MAX_WHY_CHARS = 2000;

    private static final int MAX_NOTES = 200;
    private static final int MAX_ACTIONS = 1000;

    /** An action, and what must be unchanged for it to be saved. */
    record Attempt(Action action, Precondition precondition) {}

    private final Service service;

    Actions(Service service) {
        this.service = service;
    }

    /** Gives the entry of the action, or of the one that it is a resend of. Gives nothing if its precondition failed. */
    CompletionStage<Optional<History.Entry>> act(Call call, Attempt attempt, History before) {
        var action = attempt.action;
        var original = before.originalOf(action);
        if (original.isPresent()) {
            return CompletableFuture.completedFuture(original);
        }
        refuse(before.clashOf(action));
        // Notes run out first, so that they cannot keep a case from being closed.
        int most = action.verb() == Action.Verb.NOTE ? MAX_NOTES : MAX_ACTIONS;
        if (before.entries().size() >= most) {
            throw new Problem(409, "action: there are " + most + " actions on this already, which is the limit");
        }
        return save(call, List.of(attempt)).thenApply(entries -> {
            if (entries.stream().anyMatch(entry -> !entry.counts())) {
                throw refusal("a colleague acted on this at the same moment");
            }
            return entries.stream().findFirst();
        });
    }

    /** Saves actions on subjects of one kind, and gives their entries: none if a precondition failed. */
    CompletionStage<List<History.Entry>> save(Call call, List<Attempt> attempts) {
        if (attempts.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var events = new ArrayList<Event>();
        int[] offsets =
                attempts.stream().mapToInt(attempt -> append(attempt, events)).toArray();
        var precondition =
                Precondition.allOf(attempts.stream().map(Attempt::precondition).toList());
        return call.after(service.intake().save(new Amendment(events, call.author(), precondition)), receipt -> receipt)
                .thenCompose(receipt -> receipt instanceof Receipt.Outdated
                        ? CompletableFuture.completedFuture(List.of())
                        : readBack(call, attempts, OutcomeViews.firstPosition(receipt), offsets));
    }

    private CompletionStage<List<History.Entry>> readBack(
            Call call, List<Attempt> attempts, long first, int[] offsets) {
        var subjects =
                attempts.stream().map(attempt -> attempt.action.subject()).toList();
        return call.after(
                service.casework().histories(attempts.getFirst().action.target(), subjects), read -> {
                    if (!(read instanceof Read.Found<List<History>>(List<History> histories))) {
                        throw Problem.unknown();
                    }
                    return IntStream.range(0, histories.size())
                            .boxed()
                            .flatMap(i -> histories.get(i).entries().stream()
                                    .filter(entry -> entry.position() == first + offsets[i]))
                            .toList();
                });
    }

    /** For one more try at a release or rejection. */
    CompletionStage<List<Standing>> standings(Call call, List<Name> ids, int triesLeft) {
        if (triesLeft == 0) {
            throw Problem.unavailable("cases and flags keep changing while this is being saved");
        }
        return call.read(service.casework().standings(ids), found -> found);
    }

    /** One of the case's transfers, after a position. */
    CompletionStage<Boolean> refuseIfColleagueResolved(Call call, String caseId, long readAt) {
        if (readAt == Long.MAX_VALUE) {
            return CompletableFuture.completedFuture(true);
        }
        return call.read(
                service.casework().resolvedByColleague(caseId, call.caller().name(), readAt), found -> {
                    if (!found.items().isEmpty()) {
                        throw refusal(
                                ResolutionRules.resolvedSince(found.items().getFirst()));
                    } else if (!found.complete()) {
                        throw refusal("too much has happened since the case was read");
                    }
                    return true;
                });
    }

    static Problem refusal(String cause) {
        return new Problem(409, "action: refused, because " + cause);
    }

    static void refuse(Optional<History.Entry> clash) {
        clash.ifPresent(other -> {
            throw refusal(other.asCause());
        });
    }

    Action parse(Call call, JsonRow row, Action.Target target, String subject) {
        var verb = Choices.one("action", row.get("action"), target.verbs());
        return new Action(
                target,
                Name.of(subject),
                verb,
                call.caller().name(),
                service.nowMicros(),
                why(row, verb, MAX_WHY_CHARS),
                CaseRoutes.number("seen", row.get("seen"), 0),
                verb.closesCase() ? alertsThrough(row) : 0);
    }

    static long alertsThrough(JsonRow row) {
        return CaseRoutes.number("alerts_through", row.get("alerts_through"), Long.MAX_VALUE);
    }

    /** For the calls on which {@code seen} is optional: without it, no view is claimed that could be stale. */
    static long seenIfGiven(JsonRow row) {
        return CaseRoutes.number("seen", row.get("seen"), Long.MAX_VALUE);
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

    /** Adds the action and the flag that it sets, and gives the action's place. */
    private static int append(Attempt attempt, List<Event> events) {
        int offset = events.size();
        events.add(new Event.Acted(attempt.action));
        flagOf(attempt.action).ifPresent(events::add);
        return offset;
    }

    static Optional<Event.Flagged> flagOf(Action action) {
        boolean remove = action.verb() == Action.Verb.UNFLAG_MULE || action.verb() == Action.Verb.UNEXEMPT;
        return switch (action.verb()) {
            case FLAG_MULE, UNFLAG_MULE -> Optional.of(new Event.Flagged(action.subject(), Flag.MULE, remove));
            case EXEMPT, UNEXEMPT -> Optional.of(new Event.Flagged(action.subject(), Flag.EXEMPT_ACCOUNT, remove));
            default -> Optional.empty();
        };
    }
}
