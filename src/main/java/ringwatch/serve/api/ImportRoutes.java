package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;

/** What the {@code import} command speaks: files in numbered chunks, each of which is saved only once. */
final class ImportRoutes {
    private final Service service;
    private final FormerNames names;

    ImportRoutes(Service service, FormerNames names) {
        this.service = service;
        this.names = names;
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/imports", Access.ADMIN, this::compare);
        routes.add("GET", "/v1/imports/{digest}", Access.ADMIN, this::savedChunks);
        routes.add("PUT", "/v1/imports/{digest}/{chunk}", Access.ADMIN, this::load);
    }

    private CompletionStage<Reply> compare(Call call) {
        return names.ofEvents(
                call,
                eventsOf(call),
                stored -> call.read(service.results().replacedAmong(stored), rows -> numbers("replaced", rows)));
    }

    private CompletionStage<Reply> savedChunks(Call call) {
        return call.read(service.results().loadedChunks(digest(call)), chunks -> numbers("chunks", chunks));
    }

    private CompletionStage<Reply> load(Call call) {
        // Every node's ledger keeps a bit for each number up to a file's highest, for ever.
        var chunk = new Chunk(
                digest(call), Integer.parseInt(matching(call, "chunk", "[0-9]{1,6}", "a number of 1 to 6 digits")));
        return names.ofEvents(call, eventsOf(call), stored -> save(call, chunk, stored));
    }

    private List<Event> eventsOf(Call call) {
        var body = call.body().take();
        // Whatever type the body claims, it has to fit in one entry of the log.
        BodyType.BINARY.checkSize(body.length);
        requireReady();
        var events = ImportChunk.decodeChecked(body).events();
        if (events.size() > Intake.MAX_EVENTS) {
            throw new Problem(413, "body: got over " + Intake.MAX_EVENTS + " rows. Send them in several chunks");
        }
        return events;
    }

    private CompletionStage<Reply> save(Call call, Chunk chunk, List<Event> events) {
        return call.after(service.intake().load(chunk, new Amendment(events, call.author())), receipt -> {
            if (receipt instanceof Receipt.Loaded(List<Integer> conflicts)) {
                return numbers("conflicts", conflicts);
            } else if (receipt instanceof Receipt.NoRoom) {
                throw new Problem(413, "digest: the cluster remembers as many imported files as it can");
            } else if (receipt instanceof Receipt.Refused) {
                requireReady();
            }
            throw OutcomeViews.failure(receipt);
        });
    }

    /** Unlike a refusal, this sends the client to other nodes at once, until this one is ready again. */
    private void requireReady() {
        var status = service.status();
        if (!status.ready()) {
            throw Problem.unavailable(status.problem());
        }
    }

    private static String digest(Call call) {
        return matching(call, "digest", "\\p{Graph}{1,128}", "1 to 128 visible ASCII characters");
    }

    private static String matching(Call call, String parameter, String pattern, String accepted) {
        var text = call.parameter(parameter);
        if (!text.matches(pattern)) {
            throw new BadInput(parameter, text, accepted);
        }
        return text;
    }

    private static Reply numbers(String name, List<Integer> numbers) {
        return Reply.ok(json -> Json.numbers(
                json, name, numbers.stream().mapToInt(Integer::intValue).toArray()));
    }
}
