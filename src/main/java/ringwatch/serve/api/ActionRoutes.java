package ringwatch.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.SenderView;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;
import ringwatch.serve.casework.AccountChanges;
import ringwatch.serve.casework.CaseFile;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Surroundings;
import ringwatch.serve.query.Read;

/** What analysts do to cases and accounts. */
final class ActionRoutes {
    private static final int MAX_TRIES = 10;

    private final Service service;
    private final FormerNames names;
    private final Actions actions;
    private final SameHistory sameHistory;
    private final ClusterConfig config;

    ActionRoutes(Service service, FormerNames names, SameHistory history, ClusterConfig config) {
        this.config = config;
        this.sameHistory = history;
        this.service = service;
        this.names = names;
        this.actions = new Actions(service);
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/cases/{id}/actions", Access.ANALYST, sameHistory.guard(this::onCase));
        routes.add("POST", "/v1/accounts/{id}/actions", Access.ANALYST, sameHistory.guard(this::onAccount));
        new ResolutionRoutes(service, actions, config).addTo(routes, sameHistory);
    }

    private CompletionStage<Reply> onCase(Call call, JsonRow row) {
        var id = call.parameter("id");
        var action = actions.parse(call, row, Action.Target.CASE, id);
        return untilSaved(() -> tryOnCase(call, row, id, action), MAX_TRIES)
                .thenCompose(effect -> answerOnCase(call, effect.entries().getFirst(), row));
    }

    private CompletionStage<Actions.Effect> tryOnCase(Call call, JsonRow row, String id, Action action) {
        long readAt = readAt(row);
        long seen = seenBy(call, action, row);
        return call.read(service.casework().caseFile(id, 0, 1), () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    var attempt = new Actions.Attempt(
                            action.withAlertsThrough(alertsThrough(action, seen, file)),
                            preconditionOf(action, row, file.readAt(), new Thing.CaseWork(action.subject())));
                    var history = file.state().history();
                    boolean isNew = history.originalOf(attempt.action()).isEmpty();
                    if (isNew) {
                        Actions.refuse(history.unseenChange(action, seen).or(() -> unseenNote(history, action, row)));
                    }
                    if (isNew && seen == Long.MAX_VALUE) {
                        refuseIfUndoing(action, history);
                    }
                    boolean isNewClosing = isNew && action.verb().closesCase();
                    return actions.refuseIfColleagueResolved(call, id, isNewClosing ? readAt : Long.MAX_VALUE)
                            .thenCompose(_ -> actions.act(call, attempt, history));
                });
    }

    /** A closing that names no last alert means all so far, but its resend means what the first copy meant. */
    private static long alertsThrough(Action action, long seen, CaseFile file) {
        if (action.alertsThrough() <= file.alertsThrough()) {
            return action.alertsThrough();
        }
        return file.state()
                .history()
                .closingResentBy(action, seen != Long.MAX_VALUE, file.state().openAlerts() > 0)
                .map(Action::alertsThrough)
                .orElse(file.alertsThrough());
    }

    /** Its author must learn of alerts that keep the case open, and her next view must not pass over a colleague's resolution. */
    private CompletionStage<Reply> answerOnCase(Call call, History.Entry entry, JsonRow row) {
        var action = entry.action();
        long seen = Actions.seenIfGiven(row);
        boolean wasChecked = wasChecked(entry, seen);
        if (!wasChecked && !action.verb().closesCase()) {
            return Reply.ok(view(entry, seen, false)).now();
        }
        long known = Math.max(seen, CaseRoutes.number("read_at", row.get("read_at"), 0));
        var page = service.casework().caseFile(action.subject().toString(), 0, wasChecked ? CaseRoutes.MAX_ALERTS : 1);
        return call.after(page, read -> {
            if (!(read instanceof Read.Found<CaseFile>(CaseFile file))) {
                throw Problem.unknown();
            }
            return Reply.ok(json -> {
                view(entry, seen, wasChecked && !file.mayHideResolution(entry, known))
                        .write(json);
                if (action.verb().closesCase()) {
                    json.writeNumberProperty("open_alert_count", file.state().openAlerts());
                }
            });
        });
    }

    private CompletionStage<Reply> onAccount(Call call, JsonRow row) {
        var given = Name.of(Names.anyAccount("id", call.parameter("id")));
        return names.ofAccount(call, given, stored -> onAccount(call, row, stored.toString()));
    }

    private CompletionStage<Reply> onAccount(Call call, JsonRow row, String id) {
        var action = actions.parse(call, row, Action.Target.ACCOUNT, id);
        if (action.verb() == Action.Verb.FLAG_MULE) {
            var _ = Names.account("id", call.parameter("id"));
        }
        long seen = seenBy(call, action, row);
        long given = Actions.seenIfGiven(row);
        return untilSaved(() -> tryOnAccount(call, row, action, seen), MAX_TRIES)
                .thenApply(effect -> effect.reply(
                        new ChangeViews(config.currency()), entry -> view(entry, given, wasChecked(entry, given))));
    }

    private CompletionStage<Actions.Effect> tryOnAccount(Call call, JsonRow row, Action action, long seen) {
        return changesOfAccount(call, action).thenCompose(changes -> {
            if (changes.bareFlagAt() > seen) {
                throw new Problem(
                        409,
                        "action: refused, because a flag of this account has been set or cleared since, as reference data");
            }
            var unseen = changes.history().unseenChange(action, seen);
            if (unseen.filter(entry -> action.repeats(entry.action())).isPresent()) {
                return CompletableFuture.completedFuture(Actions.Effect.of(unseen.get()));
            }
            Actions.refuse(unseen.or(() -> unseenNote(changes.history(), action, row)));
            var attempt = new Actions.Attempt(
                    action, preconditionOf(action, row, changes.readAt(), new Thing.Flags(action.subject())));
            return action.flag()
                    .filter(_ -> seen == Long.MAX_VALUE)
                    .map(flag -> refuseIfUndoing(call, flag, changes))
                    .orElse(CompletableFuture.completedFuture(true))
                    .thenCompose(_ -> actions.act(call, attempt, changes.history()));
        });
    }

    /** With no view, an action that would undo a change cannot be told from one that was sent before that change. */
    private CompletionStage<Boolean> refuseIfUndoing(Call call, Event.Flagged wanted, AccountChanges changes) {
        return call.read(service.results().conflicts(List.of(wanted), SenderView.at(0)), conflicts -> {
            conflicts.of(wanted).ifPresent(undone -> {
                throw Actions.refusal("it could undo a change of %s. If you mean it, send it again with seen %d"
                        .formatted(undone.thing(), changes.seen()));
            });
            return true;
        });
    }

    private static void refuseIfUndoing(Action action, History history) {
        Actions.refuse(history.clashOf(action));
        history.undoneIfLate(action).ifPresent(undone -> {
            throw Actions.refusal("it could be a late one, and %s. If you mean it, send it again with seen %d"
                    .formatted(undone.asCause(), history.lastPosition()));
        });
    }

    /** A note undoes nothing, so no view is too old for it. */
    private static long seenBy(Call call, Action action, JsonRow row) {
        return action.verb() == Action.Verb.NOTE ? Long.MAX_VALUE : Actions.seenOrHeader(call, row);
    }

    private static long readAt(JsonRow row) {
        return CaseRoutes.number("read_at", row.get("read_at"), Long.MAX_VALUE);
    }

    private static Optional<History.Entry> unseenNote(History history, Action action, JsonRow row) {
        return history.noteByOthers(List.of(action.by()), readAt(row)).filter(_ -> action.verb() != Action.Verb.NOTE);
    }

    private static Precondition preconditionOf(Action action, JsonRow row, long position, Thing subject) {
        if (action.verb() == Action.Verb.NOTE) {
            return Precondition.NONE;
        }
        return readAt(row) == Long.MAX_VALUE
                ? Precondition.at(position, subject)
                : Precondition.at(position, subject, new Thing.Actions(action.target(), action.subject()));
    }

    /**
     * A mule may be reported before its first transfer, and then clearing the flag leaves only the actions. Any other action
     * on an unknown account is taken for a slip, and so is a flag on what names an identifier: it would stop nothing.
     */
    private CompletionStage<AccountChanges> changesOfAccount(Call call, Action action) {
        var account = action.subject();
        var thing = new Surroundings.Thing(Surroundings.Kind.ACCOUNT, account);
        var given = call.parameter("id");
        var readings =
                Stream.concat(Stream.of(thing), Readings.asIdentifier(given)).toList();
        // In this order, an action that takes the account's last flag away in between shows in the history.
        return call.read(service.casework().existing(readings), existing -> existing)
                .thenCompose(existing -> call.read(service.casework().changesOf(account), found -> {
                    if (existing.contains(thing)) {
                        return found;
                    } else if (action.verb() != Action.Verb.FLAG_MULE) {
                        if (found.history().entries().isEmpty()) {
                            throw CaseRoutes.missing("account", account.toString());
                        }
                    } else if (!existing.isEmpty()
                            || Readings.asNewAccount(given).isEmpty()) {
                        throw new BadInput("id", given, "an account: an email, a phone or a case cannot be a mule");
                    }
                    return found;
                }));
    }

    /** A try whose precondition failed is made afresh, and then finds what came between: a colleague's action, or its own twin. */
    private static CompletionStage<Actions.Effect> untilSaved(
            Supplier<CompletionStage<Actions.Effect>> tryOnce, int triesLeft) {
        if (triesLeft == 0) {
            throw OutcomeViews.failure(new Receipt.Outdated());
        }
        return tryOnce.get()
                .thenCompose(effect -> effect.isEmpty()
                        ? untilSaved(tryOnce, triesLeft - 1)
                        : CompletableFuture.completedFuture(effect));
    }

    /**
     * The view to send with the next action moves on only past an action that was checked against it. A note is not, so its
     * position would vouch for changes that its author has not seen.
     */
    private static boolean wasChecked(History.Entry entry, long seen) {
        return entry.action().verb() != Action.Verb.NOTE && entry.action().seen() == seen;
    }

    private static Json.Members view(History.Entry entry, long seen, boolean movesOn) {
        return json -> {
            CaseViews.action(entry).write(json);
            if (seen != Long.MAX_VALUE) {
                json.writeNumberProperty("seen", movesOn ? entry.position() : seen);
            }
        };
    }
}
