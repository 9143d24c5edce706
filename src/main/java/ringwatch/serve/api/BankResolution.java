package ringwatch.serve.api;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import ringwatch.base.model.Action;
import ringwatch.base.model.Precondition;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Standing;

/** A bank's release or rejection of its own payment. It is saved as an analyst's is, but no answer has anything that the hub did or knows. */
record BankResolution(Service service, Actions actions) implements Routes.Handler {
    @Override
    public CompletionStage<Reply> handle(Call call) {
        var row = call.json();
        var verb = Choices.one("action", row.get("action"), List.of(Action.Verb.RELEASE, Action.Verb.REJECT));
        var why = Actions.why(row, verb, Actions.MAX_WHY_CHARS);
        long position = CaseRoutes.number("position", row.get("position"), 0);
        return new TransferInPath(service, call)
                .storedId()
                .thenCompose(id -> tryOnce(
                        call,
                        actions.of(call, Seen.at(0), Action.Target.TRANSFER, id, verb, why),
                        position,
                        Actions.MAX_TRIES));
    }

    /** @param position the transfer's, or 0 for whichever has the id */
    private CompletionStage<Reply> tryOnce(Call call, Action wish, long position, int triesLeft) {
        return actions.standings(call, List.of(wish.subject()), triesLeft).thenCompose(found -> {
            // These are at least as new as the standing, so a precondition on its position covers both.
            var rules = service.rules();
            var mayResolve = BanksResolve.in(rules);
            var original = found.stream()
                    .findFirst()
                    .flatMap(it -> it.file()
                            .history()
                            .originalOf(wish.forTransferAt(it.file().position())));
            if (original.isEmpty() && mayResolve.isEmpty()) {
                throw forbidden("no decision");
            } else if (found.isEmpty()) {
                throw CaseRoutes.missing("transfer", call.parameter("id"));
            }
            var standing = found.getFirst();
            var file = standing.file();
            if (position != 0 && position != file.position()) {
                throw Actions.refusal("the id now belongs to another transfer");
            } else if (original.isPresent()) {
                return Reply.ok(CaseViews.deed(original.get())).now();
            } else if (!file.isWaiting()) {
                throw Actions.refusal(file.whyNotWaiting());
            }
            var row = Objects.requireNonNull(file.stored().row());
            var decision = row.decision();
            if (!mayResolve.contains(decision)) {
                throw forbidden("no " + decision.label());
            }
            // Only a timeout's row does not say what its findings lead to.
            long version = row.timedOut() && wish.verb() == Action.Verb.RELEASE ? row.rulesVersion() : rules.version();
            return call.read(
                            service.casework().oversight().rules(version, false, rules),
                            BankResolution::leftToTheHub,
                            ofRow -> ResolutionRules.forBank(rules, ofRow, mayResolve, wish, standing)
                                    .orElseThrow(BankResolution::leftToTheHub))
                    .thenCompose(action -> save(call, action, standing))
                    .thenCompose(effect -> effect.entries().stream().anyMatch(History.Entry::counts)
                            ? Reply.ok(CaseViews.deed(effect.entries().getFirst()))
                                    .now()
                            : tryOnce(call, wish, file.position(), triesLeft - 1));
        });
    }

    private CompletionStage<Actions.Effect> save(Call call, Action action, Standing standing) {
        var sameRules = Precondition.at(standing.read().position(), new Precondition.Thing.AllRules());
        return actions.save(
                call,
                List.of(new Actions.Attempt(action, standing.unattendedPrecondition(action.verb())).and(sameRules)));
    }

    private static Problem leftToTheHub() {
        return Actions.refusal("only the hub can release this transfer now");
    }

    private static Problem forbidden(String what) {
        return new Problem(403, "Authorization: the rule banks_resolve leaves " + what + " to the role bank");
    }
}
