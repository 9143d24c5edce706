package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Names;
import ringwatch.base.input.NumberingParser;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ChangeRequest.Fate;
import ringwatch.serve.Service;

/** Accounts, identifiers, flags, numberings and high-risk countries. */
record ReferenceRoutes(Service service, EventParser parser, FormerNames names, Changes changes) {

    void addTo(Routes routes) {
        routes.add("POST", "/v1/accounts", Access.ADMIN, call -> save(call, parser::account));
        routes.add("POST", "/v1/identifiers", Access.ADMIN, call -> save(call, parser::identifier));
        routes.add("POST", "/v1/flags", Access.BANK, call -> save(call, parser::flag));
        routes.add("POST", "/v1/high-risk", Access.ADMIN, call -> save(call, parser::highRisk));
        routes.add("POST", "/v1/numberings", Access.ADMIN, call -> save(call, NumberingParser::row));
        routes.add("GET", "/v1/accounts/{id}", Access.ANALYST, changes.showing(this::show));
    }

    private CompletionStage<Reply> save(Call call, RequestRows.Parser<Event> parse) {
        var batch = RequestRows.read(call, Declarations.NONE, parse);
        return (call.caller().role().isStaff() ? saveAll(call, batch) : saveOwn(call, batch)).thenApply(fates -> {
            refuseWholeIfNoneIsSaved(fates);
            return batch.reply(
                    fates.stream().map(fate -> changes.answer(call, fate)).toList());
        });
    }

    private CompletionStage<List<Fate>> saveAll(Call call, RequestRows<Event> batch) {
        return new FlaggedContacts(service, call).among(batch.values()).thenCompose(faults -> {
            batch.refuse(faults);
            return names.ofRows(call, batch, events -> changes.save(call, events, Precondition.NONE));
        });
    }

    /** Before all else that is read, since any other refusal could tell of another bank's account. */
    private CompletionStage<List<Fate>> saveOwn(Call call, RequestRows<Event> batch) {
        return names.inRows(call, batch)
                .thenCompose(_ -> new OwnAccounts(service, call).keepOwnMules(batch))
                .thenCompose(premise -> changes.save(call, batch.values(), premise));
    }

    private static void refuseWholeIfNoneIsSaved(List<Fate> fates) {
        if (!fates.isEmpty()
                && fates.stream().allMatch(Fate.Failed.class::isInstance)
                && fates.getFirst() instanceof Fate.Failed(var receipt)
                && !(receipt instanceof Receipt.Unknown)) {
            throw OutcomeViews.failure(receipt);
        }
    }

    private CompletionStage<Reply> show(Call call) {
        var account = Names.anyAccount("id", call.parameter("id"));
        return names.ofAccount(
                call,
                Name.of(account),
                stored -> call.read(
                        service.results().account(stored),
                        () -> new Problem(404, "id: nothing is saved of the account " + BadInput.shown(account)),
                        view -> Reply.ok(Views.account(view))));
    }
}
