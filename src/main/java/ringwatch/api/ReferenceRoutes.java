package ringwatch.api;

import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.IntStream;
import ringwatch.ingest.Receipt;
import ringwatch.input.BadInput;
import ringwatch.input.EventParser;
import ringwatch.input.Fields;
import ringwatch.input.Names;
import ringwatch.model.Event;
import ringwatch.model.Name;
import ringwatch.node.Service;

/** Accounts, identifiers, flags and high-risk countries. */
final class ReferenceRoutes {
    private final Service service;
    private final EventParser parser;

    ReferenceRoutes(Service service, EventParser parser) {
        this.service = service;
        this.parser = parser;
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/accounts", Access.ADMIN, call -> save(call, parser::account));
        routes.add("POST", "/v1/identifiers", Access.ADMIN, call -> save(call, parser::identifier));
        routes.add("POST", "/v1/flags", Access.ADMIN, call -> save(call, parser::flag));
        routes.add("POST", "/v1/high-risk", Access.ADMIN, call -> save(call, parser::highRisk));
        routes.add("GET", "/v1/accounts/{id}", Access.ANALYST, this::show);
    }

    private CompletionStage<Reply> save(Call call, Function<Fields, Event> parse) {
        var batch = Batch.read(call.body().type(), call.body().take(), parse);
        if (batch.values().isEmpty()) {
            return batch.reply(List.of()).now();
        }
        return call.after(
                service.intake().save(batch.values()),
                receipt -> batch.reply(IntStream.range(0, batch.values().size())
                        .mapToObj(index -> answer(receipt, index))
                        .toList()));
    }

    /** A refusal is thrown, as it answers the whole request. */
    private static Answer answer(Receipt receipt, int index) {
        return receipt instanceof Receipt.Unknown
                ? Problem.unknown().answer()
                : new Answer(200, Views.position(Outcomes.firstPosition(receipt) + index));
    }

    private CompletionStage<Reply> show(Call call) {
        var account = Names.account("id", call.parameter("id"));
        return call.read(
                service.results().account(Name.of(account)),
                () -> new Problem(404, "id: nothing is saved of the account " + BadInput.shown(account)),
                view -> Reply.ok(Views.account(view)));
    }
}
