package ringwatch.serve.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
record ActionRoutes(Service service, FormerNames names, Actions actions, ChangeViews views) {
    private static final int MAX_TRIES = 10;

    /** The resolutions that are saved in one batch with a closing. A try that fails takes a quarter, as they may be expiring. */
    private static final int MAX_WITH_CLOSING = 256;

    void addTo(Routes routes) {
        routes.add("POST", "/v1/cases/{id}/actions", Access.ANALYST, Seen.reading(service, this::onCase));
        routes.add("POST", "/v1/accounts/{id}/actions", Access.ANALYST, Seen.reading(service, this::onAccount));
    }

    private CompletionStage<Reply> onCase(Call call, JsonRow row, Seen seen) {
        var action = actions.parse(call, row, seen, Action.Target.CASE, Name.of(call.parameter("id")));
        return tryOnCase(call, new CaseWish(row, action, seen, Sequel.of(row, action.verb())), 0);
    }

    private record CaseWish(JsonRow row, Action action, Seen seen, Sequel sequel) {}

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

    private CompletionStage<Reply> tryOnCase(Call call, CaseWish wish, int failures) {
        if (failures == MAX_TRIES) {
            throw OutcomeViews.failure(new Receipt.Outdated());
        }
        var id = wish.action.subject().toString();
        var mule = Optional.ofNullable(wish.sequel.mule);
        return call.read(
                        service.casework().caseStanding(id, mule), () -> CaseRoutes.missing("case", id), found -> found)
                .thenCompose(standing -> {
                    if (mule.isPresent() && !standing.namesAccount()) {
                        throw new BadInput("flag_mule", mule.get().toString(), "an account of the case's alerts");
                    }
                    var action = wish.action.withAlertsThrough(
                            alertsThrough(wish.action, wish.seen.changesThrough(call), standing));
                    var attempt = weighOnCase(call, action, wish.seen, standing);
                    return action.verb().closesCase()
                            ? close(call, wish, attempt, standing, failures)
                            : actions.act(call, attempt, standing.state().history())
                                    .thenCompose(effect -> effect.isEmpty()
                                            ? tryOnCase(call, wish, failures + 1)
                                            : effect.reply(views, entry -> view(call, entry, wish.seen))
                                                    .now());
                });
    }

    private static Actions.Attempt weighOnCase(Call call, Action action, Seen seen, CaseStanding standing) {
        var history = standing.state().history();
        if (action.verb() == Action.Verb.NOTE || history.originalOf(action).isPresent()) {
            return new Actions.Attempt(action, Precondition.NONE);
        }
        standing.reportLeftOpenBy(action).ifPresent(transfer -> {
            throw Actions.refusal("the transfer " + transfer + " has been reported since");
        });
        // Who works on a case lets no money go, so a row of a queue shows enough for that.
        Actions.refuseIfMissed(
                seen.showingAll().of(call),
                action.verb().isVerdict()
                        ? standing.bearings(action.verb())
                        : standing.state().bearings(),
                action.verb());
        Actions.refuse(history.unseenChange(action, seen.changesThrough(call)));
        Actions.refuse(history.clashOf(action));
        if (seen.changesThrough(call) == Seen.UNSTATED) {
            history.undoneIfLate(action).ifPresent(undone -> {
                throw Actions.refusal("it could be a late one, and " + undone.asCause() + Viewpoint.ADVICE);
            });
        }
        return new Actions.Attempt(standing.asRecorded(action), standing.precondition(action.verb()));
    }

    /** A closing that names no last alert means all so far, but its resend means what the first copy meant. So does one that was cut short. */
    private static long alertsThrough(Action action, long changesSeen, CaseStanding standing) {
        long most = standing.read().alerts();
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

    /** The closing, the flag and the resolutions are all weighed before any is saved. Later alerts' transfers are not resolved with it. */
    private CompletionStage<Reply> close(
            Call call, CaseWish wish, Actions.Attempt closing, CaseStanding standing, int failures) {
        var action = closing.action();
        var original = standing.state().history().originalOf(action);
        var verb = action.verb() == Action.Verb.CONFIRM ? Action.Verb.REJECT : Action.Verb.RELEASE;
        var seen = wish.seen.upTo(action.alertsThrough());
        var steps = new ArrayList<>(original.isPresent() ? List.of() : List.of(closing));
        var weighed = weighMule(call, wish).thenCompose(flag -> {
            flag.ifPresent(steps::add);
            return wish.sequel.resolves
                    ? CaseResolution.of(service, call, wish.row, verb, action.why(), seen, standing)
                    : CompletableFuture.completedFuture(CaseResolution.NONE);
        });
        var reply = weighed.thenCompose(page -> page.weigh().thenCompose(all -> {
            int together = Math.min(all.size(), MAX_WITH_CLOSING >> (2 * failures));
            steps.addAll(all.subList(0, together));
            return actions.save(call, steps).thenCompose(effect -> {
                if (effect.isEmpty() && !steps.isEmpty()) {
                    return tryOnCase(call, wish, failures + 1);
                }
                var request = effect.requests().stream()
                        .filter(each -> each.subject().orElseThrow().target() == Action.Target.CASE)
                        .findFirst();
                if (request.isPresent()) {
                    return page.finish(effect, together == all.size(), views.request(request.get()))
                            .thenApply(answer -> answer.withStatus(202));
                }
                var entry = original.orElseGet(() -> effect.entries().getFirst());
                var rest = closedAs(call, entry, seen)
                        .thenCompose(answer -> page.finish(effect, together == all.size(), answer));
                return original.isPresent() ? rest : afterClosing(rest);
            });
        }));
        return original.isPresent() ? afterClosing(reply) : reply;
    }

    /** Its author must learn of alerts that keep the case open. */
    private CompletionStage<Json.Members> closedAs(Call call, History.Entry closing, Seen seen) {
        return call.read(
                service.casework().caseFile(closing.action().subject().toString(), 0, 1),
                Problem::unknown,
                file -> json -> {
                    view(call, closing, seen).write(json);
                    json.writeNumberProperty("open_alert_count", file.state().openAlerts());
                });
    }

    private static CompletionStage<Reply> afterClosing(CompletionStage<Reply> rest) {
        return rest.exceptionallyCompose(failure -> CompletableFuture.failedStage(
                failure.getCause() instanceof Problem problem
                        ? problem.afterSaving("The case itself is closed")
                        : failure));
    }

    /** Nothing if no flag is wanted, or an earlier copy of the call has set it. */
    private CompletionStage<Optional<Actions.Attempt>> weighMule(Call call, CaseWish wish) {
        var mule = wish.sequel.mule;
        if (mule == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var action = actions.of(call, wish.seen, Action.Target.ACCOUNT, mule, Action.Verb.FLAG_MULE, wish.action.why());
        return call.read(service.casework().accountStanding(mule), found -> found)
                .thenCompose(standing ->
                        originalOfFlag(call, action, wish.seen, standing).isPresent()
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : weighFlag(call, action, wish.seen, standing).thenApply(Optional::of));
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
        if (action.flag().isEmpty()) {
            return actions.act(call, new Actions.Attempt(action, Precondition.NONE), history);
        }
        return originalOfFlag(call, action, seen, standing)
                .<CompletionStage<Actions.Effect>>map(
                        first -> CompletableFuture.completedFuture(Actions.Effect.of(first)))
                .orElseGet(() -> weighFlag(call, action, seen, standing)
                        .thenCompose(attempt -> actions.act(call, attempt, history)));
    }

    private static Optional<History.Entry> originalOfFlag(
            Call call, Action action, Seen seen, AccountStanding standing) {
        if (standing.bareFlagAt() > seen.changesThrough(call)) {
            throw Actions.refusal("a flag of this account has been set or cleared since, as reference data");
        }
        return standing.history()
                .unseenChange(action, seen.changesThrough(call))
                .filter(entry -> action.repeats(entry.action()));
    }

    private CompletionStage<Actions.Attempt> weighFlag(Call call, Action action, Seen seen, AccountStanding standing) {
        var flag = action.flag().orElseThrow();
        long changesSeen = seen.changesThrough(call);
        Actions.refuseIfMissed(seen.of(call), standing.bearings(), action.verb());
        Actions.refuse(standing.history().unseenChange(action, changesSeen));
        // The standing does not date this flag.
        boolean mayUndo = changesSeen == Seen.UNSTATED || flag.flag() == Flag.TRUSTED;
        return (mayUndo
                        ? refuseIfUndoing(call, flag, changesSeen == Seen.UNSTATED ? 0 : changesSeen)
                        : CompletableFuture.completedFuture(true))
                .thenApply(_ -> new Actions.Attempt(
                        action, action.verb().loosens() ? standing.precondition() : standing.ownPrecondition()));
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
