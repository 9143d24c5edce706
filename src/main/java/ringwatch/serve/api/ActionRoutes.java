package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.SenderView;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;
import ringwatch.serve.casework.AccountStanding;
import ringwatch.serve.casework.CaseStanding;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Surroundings;
import ringwatch.serve.casework.Viewpoint;

/** What analysts do to cases and accounts. */
final class ActionRoutes {
    private static final int MAX_TRIES = 10;

    private final Service service;
    private final FormerNames names;
    private final Actions actions;
    private final ResolutionRoutes resolutions;
    private final ChangeViews views;

    ActionRoutes(Service service, FormerNames names, ClusterConfig config) {
        this.service = service;
        this.names = names;
        this.actions = new Actions(service);
        this.resolutions = new ResolutionRoutes(service, actions, config);
        this.views = new ChangeViews(config.currency());
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/cases/{id}/actions", Access.ANALYST, Seen.reading(service, this::onCase));
        routes.add("POST", "/v1/accounts/{id}/actions", Access.ANALYST, Seen.reading(service, this::onAccount));
        resolutions.addTo(routes);
    }

    private CompletionStage<Reply> onCase(Call call, JsonRow row, Seen seen) {
        var action = actions.parse(call, row, seen, Action.Target.CASE, Name.of(call.parameter("id")));
        var sequel = Sequel.of(row, action.verb());
        return untilSaved(() -> tryOnCase(call, action, seen, sequel), MAX_TRIES)
                .thenApply(effect -> effect.entries().getFirst())
                .thenCompose(entry -> action.verb().closesCase()
                        ? afterClosing(call, row, entry, seen, sequel)
                        : Reply.ok(view(call, entry, seen)).now());
    }

    /** What a closing does besides. Each step knows a resend, so the same call again completes one that was cut short. */
    private record Sequel(boolean resolves, @Nullable Name mule) {
        static Sequel of(JsonRow row, Action.Verb verb) {
            boolean resolves = Boolean.TRUE.equals(row.bool("resolve"));
            var mule = row.get("flag_mule");
            if (resolves && !verb.closesCase()) {
                throw new BadInput("resolve", "true", "only with confirm or false_alarm");
            } else if (mule != null && verb != Action.Verb.CONFIRM) {
                throw new BadInput("flag_mule", mule, "only with confirm");
            } else if (resolves) {
                var _ = Actions.why(row, verb, BulkResolution.MAX_WHY_CHARS);
            }
            return new Sequel(resolves, mule == null ? null : Name.of(Names.account("flag_mule", mule)));
        }
    }

    private CompletionStage<Actions.Effect> tryOnCase(Call call, Action wish, Seen seen, Sequel sequel) {
        var id = wish.subject().toString();
        long changesSeen = seen.changesThrough(call);
        return call.read(service.casework().caseStanding(id), () -> CaseRoutes.missing("case", id), found -> found)
                .thenCompose(standing -> {
                    var action = wish.withAlertsThrough(alertsThrough(wish, changesSeen, standing));
                    var history = standing.state().history();
                    if (sequel.mule != null && !standing.names(sequel.mule)) {
                        throw new BadInput("flag_mule", sequel.mule.toString(), "an account of the case's alerts");
                    } else if (action.verb() == Action.Verb.NOTE
                            || history.originalOf(action).isPresent()) {
                        return actions.act(call, new Actions.Attempt(action, Precondition.NONE), history);
                    }
                    // Who works on a case lets no money go, so a row of a queue shows enough for that.
                    boolean isVerdict = action.verb().closesCase() || action.verb() == Action.Verb.REOPEN;
                    Actions.refuseIfMissed(
                            seen.showingAll().of(call),
                            isVerdict ? standing.bearings() : standing.state().bearings(),
                            action.verb());
                    Actions.refuse(history.unseenChange(action, changesSeen));
                    standing.reportLeftOpenBy(action).ifPresent(report -> {
                        throw Actions.refusal("the transfer " + report.transfer() + " has been reported since");
                    });
                    if (changesSeen == Seen.UNSTATED) {
                        refuseIfUndoing(action, history);
                    }
                    var attempt = new Actions.Attempt(
                            action, isVerdict ? standing.precondition() : standing.ownPrecondition());
                    return actions.refuseIfColleagueResolved(
                                    call, id, action.verb().closesCase() ? seen.position() : Seen.UNSTATED)
                            .thenCompose(_ -> actions.act(call, attempt, history));
                });
    }

    /** A closing that names no last alert means all so far, but its resend means what the first copy meant. So does one that was cut short. */
    private static long alertsThrough(Action action, long changesSeen, CaseStanding standing) {
        long most = standing.lastToClose(action.verb());
        var state = standing.state();
        var first = state.history().closingResentBy(action, changesSeen != Seen.UNSTATED, state.openAlerts() > 0);
        return first.filter(closing -> action.alertsThrough() > most
                        || (action.verb().loosens()
                                && closing.seen() > 0
                                && closing.seen() == action.seen()
                                && closing.alertsThrough() < action.alertsThrough()))
                .map(Action::alertsThrough)
                .orElse(Math.min(action.alertsThrough(), most));
    }

    /** Its author must learn of alerts that keep the case open. Their transfers are not resolved with it. */
    private CompletionStage<Reply> afterClosing(Call call, JsonRow row, History.Entry entry, Seen seen, Sequel sequel) {
        var closing = entry.action();
        var verb = closing.verb() == Action.Verb.CONFIRM ? Action.Verb.REJECT : Action.Verb.RELEASE;
        var closed = seen.upTo(closing.alertsThrough());
        var flagged = sequel.mule == null
                ? CompletableFuture.completedFuture(Actions.Effect.NONE)
                : flag(call, sequel.mule, closing.why(), seen);
        return flagged.thenCompose(_ -> call.read(
                        service.casework().caseFile(closing.subject().toString(), 0, 1),
                        Problem::unknown,
                        file -> file.state().openAlerts()))
                .thenCompose(open -> {
                    Json.Members answer = json -> {
                        view(call, entry, closed).write(json);
                        json.writeNumberProperty("open_alert_count", open);
                    };
                    return sequel.resolves
                            ? resolutions.resolveCase(call, row, verb, closing.why(), closed, answer)
                            : Reply.ok(answer).now();
                })
                .exceptionallyCompose(failure -> CompletableFuture.failedStage(
                        failure.getCause() instanceof Problem problem
                                ? problem.afterSaving("The case itself is closed")
                                : failure));
    }

    private CompletionStage<Actions.Effect> flag(Call call, Name mule, String why, Seen seen) {
        var action = actions.of(call, seen, Action.Target.ACCOUNT, mule, Action.Verb.FLAG_MULE, why);
        return untilSaved(
                () -> call.read(service.casework().accountStanding(mule), found -> found)
                        .thenCompose(standing -> tryOnAccount(call, action, seen, standing)),
                MAX_TRIES);
    }

    private CompletionStage<Reply> onAccount(Call call, JsonRow row, Seen seen) {
        var given = Name.of(Names.anyAccount("id", call.parameter("id")));
        return names.ofAccount(call, given, stored -> {
            var action = actions.parse(call, row, seen, Action.Target.ACCOUNT, stored);
            if (action.verb() == Action.Verb.FLAG_MULE) {
                var _ = Names.account("id", call.parameter("id"));
            }
            return untilSaved(
                            () -> standingOfAccount(call, action)
                                    .thenCompose(standing -> tryOnAccount(call, action, seen, standing)),
                            MAX_TRIES)
                    .thenApply(effect -> effect.reply(views, entry -> view(call, entry, seen)));
        });
    }

    /** A note undoes nothing, so no view is too old for it. */
    private CompletionStage<Actions.Effect> tryOnAccount(
            Call call, Action action, Seen seen, AccountStanding standing) {
        var history = standing.history();
        var flag = action.flag().orElse(null);
        if (flag == null) {
            return actions.act(call, new Actions.Attempt(action, Precondition.NONE), history);
        }
        if (flag.flag() == Flag.TRUSTED) {
            Problem.requireFormat6(service.format(), "trusted");
        }
        long changesSeen = seen.changesThrough(call);
        if (standing.bareFlagAt() > changesSeen) {
            throw Actions.refusal("a flag of this account has been set or cleared since, as reference data");
        }
        var unseen = history.unseenChange(action, changesSeen);
        if (unseen.filter(entry -> action.repeats(entry.action())).isPresent()) {
            return CompletableFuture.completedFuture(Actions.Effect.of(unseen.get()));
        }
        Actions.refuseIfMissed(seen.of(call), standing.bearings(), action.verb());
        Actions.refuse(unseen);
        // The standing does not date this flag.
        boolean mayUndo = changesSeen == Seen.UNSTATED || flag.flag() == Flag.TRUSTED;
        return (mayUndo
                        ? refuseIfUndoing(call, flag, changesSeen == Seen.UNSTATED ? 0 : changesSeen)
                        : CompletableFuture.completedFuture(true))
                .thenCompose(_ -> actions.act(call, new Actions.Attempt(action, standing.precondition()), history));
    }

    /** With no view, an action that would undo a change cannot be told from one that was sent before that change. */
    private CompletionStage<Boolean> refuseIfUndoing(Call call, Event.Flagged wanted, long seen) {
        return call.read(service.results().conflicts(List.of(wanted), SenderView.at(seen)), conflicts -> {
            conflicts.of(wanted).ifPresent(undone -> {
                throw Actions.refusal("it could undo a change of " + undone.thing() + Viewpoint.ADVICE);
            });
            return true;
        });
    }

    private static void refuseIfUndoing(Action action, History history) {
        Actions.refuse(history.clashOf(action));
        history.undoneIfLate(action).ifPresent(undone -> {
            throw Actions.refusal("it could be a late one, and " + undone.asCause() + Viewpoint.ADVICE);
        });
    }

    /**
     * A mule may be reported before its first transfer, and then clearing the flag leaves only the actions. Any other action
     * on an unknown account is taken for a slip, and so is a flag on what names an identifier: it would stop nothing.
     */
    private CompletionStage<AccountStanding> standingOfAccount(Call call, Action action) {
        var account = action.subject();
        var thing = new Surroundings.Thing(Surroundings.Kind.ACCOUNT, account);
        var given = call.parameter("id");
        var readings =
                Stream.concat(Stream.of(thing), Readings.asIdentifier(given)).toList();
        // In this order, an action that takes the account's last flag away in between shows in the history.
        return call.read(service.casework().lookups().existing(readings), existing -> existing)
                .thenCompose(existing -> call.read(service.casework().accountStanding(account), found -> {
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
    private static Json.Members view(Call call, History.Entry entry, Seen seen) {
        boolean wasChecked =
                entry.action().verb() != Action.Verb.NOTE && entry.action().seen() == seen.changesThrough(call);
        return json -> {
            CaseViews.action(entry).write(json);
            if (seen.isStated()) {
                (wasChecked ? seen.afterOwn(entry.position()) : seen)
                        .asMember(call)
                        .write(json);
            }
        };
    }
}
