package ringwatch.serve.api;

import static java.util.Collections.nCopies;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.IntStream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.wire.Codec;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;

/** Accounts, identifiers, flags and high-risk countries. */
final class ReferenceRoutes {
    private static final int PART_BYTES = 1 << 20;
    private static final Codec<Event> CODEC = Codec.of(Event.class);

    private final Service service;
    private final FormerNames names;
    private final EventParser parser;

    ReferenceRoutes(Service service, EventParser parser, FormerNames names) {
        this.service = service;
        this.names = names;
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
        var batch = RequestRows.read(call.body().type(), call.body().take(), parse);
        return names.ofEvents(call, batch.values(), events -> saveRest(call, call.author(), events, new ArrayList<>()))
                .thenApply(batch::reply);
    }

    /**
     * Saves the events that have no answer yet, one part after another, since a part has to fit in an entry of the log.
     * After a part that failed no other is tried, so no row overtakes an earlier one.
     */
    private CompletionStage<List<Answer>> saveRest(Call call, Author author, List<Event> events, List<Answer> answers) {
        if (answers.size() == events.size()) {
            return CompletableFuture.completedFuture(answers);
        }
        var part = firstPart(events.subList(answers.size(), events.size()));
        return service.intake()
                .save(new Amendment(part, author))
                .thenComposeAsync(
                        receipt -> {
                            if (receipt instanceof Receipt.Stored(long first)) {
                                IntStream.range(0, part.size())
                                        .forEach(row -> answers.add(new Answer(200, Views.position(first + row))));
                                return saveRest(call, author.afterPart(first + part.size() - 1), events, answers);
                            } else if (!(receipt instanceof Receipt.Unknown) && answers.isEmpty()) {
                                throw OutcomeViews.failure(receipt);
                            } else {
                                answers.addAll(nCopies(
                                        part.size(),
                                        OutcomeViews.failure(receipt).answer()));
                                var notTried = Problem.refused("an earlier row may not be saved")
                                        .answer();
                                answers.addAll(nCopies(events.size() - answers.size(), notTried));
                            }
                            return CompletableFuture.completedFuture(answers);
                        },
                        call.executor());
    }

    private static List<Event> firstPart(List<Event> events) {
        int rows = 0;
        for (int bytes = 0; bytes < PART_BYTES && rows < events.size(); rows++) {
            bytes += CODEC.encode(events.get(rows)).length;
        }
        return List.copyOf(events.subList(0, rows));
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
