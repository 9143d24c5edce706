package ringwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.casework.CaseFile;
import ringwatch.casework.History;
import ringwatch.casework.Surroundings;
import ringwatch.casework.TimeoutQueue;
import ringwatch.casework.TransferFile;
import ringwatch.input.BadInput;
import ringwatch.input.Names;
import ringwatch.input.Times;
import ringwatch.model.Action;
import ringwatch.model.Event;
import ringwatch.model.Flag;
import ringwatch.model.Name;
import ringwatch.node.Service;
import ringwatch.sink.Read;

/**
 * What analysts do. An action that is known to clash is refused before it is saved. Since a colleague's may be saved in
 * between, the answer comes from reading the subject's history once more.
 */
final class ActionRoutes {
    private static final int MAX_WHY_CHARS = 2000;
    private static final int MAX_NOTES = 200;
    private static final int MAX_ACTIONS = 1000;

    /** With these two bounds a bulk release fits in one entry of the log. */
    private static final int MAX_BULK = 1000;

    private static final int MAX_BULK_WHY_CHARS = 200;

    private final Service service;

    ActionRoutes(Service service) {
        this.service = service;
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/cases/{id}/actions", Access.ANALYST, this::onCase);
        routes.add("POST", "/v1/cases/{id}/transfers", Access.ANALYST, this::resolveCase);
        routes.add("POST", "/v1/transfers/{id}/actions", Access.ANALYST, this::onTransfer);
        routes.add("POST", "/v1/accounts/{id}/actions", Access.ANALYST, this::onAccount);
        routes.add("POST", "/v1/timeouts/release", Access.ANALYST, this::releaseClean);
        routes.add("GET", "/v1/resolutions", Access.ANY_TOKEN, this::resolutions);
    }

    private CompletionStage<Reply> onCase(Call call) {
        var id = call.parameter("id");
        var action = parse(call, Action.Target.CASE, id);
        return call.read(service.casework().caseFile(id, 0, 1), () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    long through = Math.min(action.alertsThrough(), file.alertsThrough());
                    return act(
                            call,
                            action.withAlertsThrough(through),
                            file.state().history());
                });
    }

    private CompletionStage<Reply> onTransfer(Call call) {
        var id = call.parameter("id");
        var action = parse(call, Action.Target.TRANSFER, id);
        return call.read(
                        service.casework().transferFile(action.subject()),
                        () -> CaseRoutes.missing("transfer", id),
                        file -> file)
                .thenCompose(file -> {
                    if (action.verb().resolvesTransfer() && !file.wasStopped()) {
                        throw new Problem(409, "action: the transfer is neither held nor in review");
                    }
                    return act(call, action, file.history());
                });
    }

    private CompletionStage<Reply> onAccount(Call call) {
        var id = Names.account("id", call.parameter("id"));
        var action = parse(call, Action.Target.ACCOUNT, id);
        return call.read(
                        service.casework().around(new Surroundings.Thing(Surroundings.Kind.ACCOUNT, action.subject())),
                        () -> CaseRoutes.missing("account", id),
                        Surroundings::history)
                .thenCompose(history -> act(call, action, history));
    }

    private CompletionStage<Reply> act(Call call, Action action, History before) {
        var original = before.originalOf(action);
        if (original.isPresent()) {
            return Reply.ok(CaseViews.action(original.get())).now();
        }
        refuseClash(action, before);
        // Notes run out first, so that they cannot keep a case from being closed.
        int most = action.verb() == Action.Verb.NOTE ? MAX_NOTES : MAX_ACTIONS;
        if (before.entries().size() >= most) {
            throw new Problem(409, "action: there are " + most + " actions on this already, which is the limit");
        }
        return save(call, List.of(action)).thenApply(entries -> {
            var entry = entries.getFirst();
            if (!entry.counts()) {
                throw new Problem(409, "action: refused, because a colleague acted on this at the same moment");
            }
            return Reply.ok(CaseViews.action(entry));
        });
    }

    private CompletionStage<Reply> releaseClean(Call call) {
        var why = why(call.json(), Action.Verb.RELEASE, MAX_BULK_WHY_CHARS);
        var clean = service.casework().timeouts(List.of(TimeoutQueue.LateCheck.CLEAN), MAX_BULK);
        return call.read(clean, listing -> listing).thenCompose(listing -> {
            var files = listing.items().stream().map(TimeoutQueue.Row::file);
            return resolve(call, files, Action.Verb.RELEASE, why)
                    .thenApply(released -> Reply.ok(json -> {
                        json.writeNumberProperty("released", released);
                        json.writeBooleanProperty("more", listing.items().size() == MAX_BULK || !listing.complete());
                    }));
        });
    }

    /** Goes through one page of a case's alerts. It releases no transfer that another case has a claim on. */
    private CompletionStage<Reply> resolveCase(Call call) {
        var id = call.parameter("id");
        var row = call.json();
        var verb = Choices.one("action", row.get("action"), List.of(Action.Verb.RELEASE, Action.Verb.REJECT));
        var why = why(row, verb, MAX_BULK_WHY_CHARS);
        long through = CaseRoutes.number("alerts_through", row.get("alerts_through"), Long.MAX_VALUE);
        var page = service.casework().caseFile(id, Paging.after(call), CaseRoutes.MAX_ALERTS);
        return call.read(page, () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    var waiting = file.exhibits().stream()
                            .filter(exhibit -> exhibit.alert().number() <= through)
                            .map(CaseFile.Exhibit::subject)
                            .filter(transfer -> transfer.history().resolution().isEmpty())
                            .toList();
                    var chosen = waiting.stream()
                            .filter(transfer -> verb == Action.Verb.REJECT
                                    || transfer.findings().size() == 1)
                            .toList();
                    boolean more = file.next() != 0 && file.next() < through;
                    return resolve(call, chosen.stream(), verb, why)
                            .thenApply(resolved -> Reply.ok(json -> {
                                json.writeNumberProperty("resolved", resolved);
                                json.writeNumberProperty("in_other_cases", waiting.size() - chosen.size());
                                json.writeStringProperty("next", more ? Long.toString(file.next()) : null);
                            }));
                });
    }

    /** Gives how many of the resolutions counted. */
    private CompletionStage<Long> resolve(Call call, Stream<TransferFile> files, Action.Verb verb, String why) {
        var by = call.caller().name();
        long now = CaseRoutes.nowMicros();
        var actions = files.map(
                file -> new Action(Action.Target.TRANSFER, file.transfer().id(), verb, by, now, why, 0, 0));
        return save(call, actions.toList())
                .thenApply(entries ->
                        entries.stream().filter(History.Entry::counts).count());
    }

    /** Saves actions on subjects of one kind, each with the flag that it sets, and tells what became of them. */
    private CompletionStage<List<History.Entry>> save(Call call, List<Action> actions) {
        if (actions.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var events = Stream.concat(
                actions.stream().<Event>map(Event.Acted::new), actions.stream().flatMap(ActionRoutes::flagOf));
        var subjects = actions.stream().map(Action::subject).toList();
        return call.after(service.intake().save(events.toList()), Outcomes::firstPosition)
                .thenCompose(first -> call.after(
                        service.casework().histories(actions.getFirst().target(), subjects), read -> {
                            if (!(read instanceof Read.Found<List<History>>(List<History> histories))) {
                                throw Problem.unknown();
                            }
                            return IntStream.range(0, histories.size())
                                    .boxed()
                                    .flatMap(i -> histories.get(i).entries().stream()
                                            .filter(entry -> entry.position() == first + i))
                                    .toList();
                        }));
    }

    /** A bank learns what became of its transfers, but not who decided it or why. */
    private CompletionStage<Reply> resolutions(Call call) {
        var prefix = call.idPrefix();
        var bank = prefix.isEmpty() ? "" : call.caller().name();
        return Paging.<History.Entry>of(
                        (after, limit) -> service.casework().resolutions(bank, after, limit), entry -> json -> {
                            json.writeStringProperty(
                                    "id", entry.action().subject().toString().substring(prefix.length()));
                            (bank.isEmpty() ? CaseViews.action(entry) : CaseViews.deed(entry)).write(json);
                        })
                .handle(call);
    }

    private static void refuseClash(Action action, History history) {
        history.clashOf(action).ifPresent(other -> {
            throw new Problem(
                    409,
                    "action: refused, because %s chose %s at %s (position %d)"
                            .formatted(
                                    other.action().by(),
                                    other.action().verb().label(),
                                    Times.format(other.action().atMicros()),
                                    other.position()));
        });
    }

    private static Stream<Event> flagOf(Action action) {
        return switch (action.verb()) {
            case FLAG_MULE, UNFLAG_MULE ->
                Stream.of(new Event.Flagged(action.subject(), Flag.MULE, action.verb() == Action.Verb.UNFLAG_MULE));
            case EXEMPT, UNEXEMPT ->
                Stream.of(new Event.Flagged(
                        action.subject(), Flag.EXEMPT_ACCOUNT, action.verb() == Action.Verb.UNEXEMPT));
            default -> Stream.of();
        };
    }

    private static Action parse(Call call, Action.Target target, String subject) {
        var row = call.json();
        var verb = Choices.one("action", row.get("action"), target.verbs());
        return new Action(
                target,
                Name.of(subject),
                verb,
                call.caller().name(),
                CaseRoutes.nowMicros(),
                why(row, verb, MAX_WHY_CHARS),
                CaseRoutes.number("seen", row.get("seen"), 0),
                verb.closesCase() ? CaseRoutes.number("alerts_through", row.get("alerts_through"), Long.MAX_VALUE) : 0);
    }

    private static String why(JsonRow row, Action.Verb verb, int maxChars) {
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
