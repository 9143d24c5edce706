package ringwatch.serve.api;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Precondition;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Loosenings;
import ringwatch.serve.Service;
import ringwatch.serve.query.Imports;
import ringwatch.serve.query.Read;
import tools.jackson.core.JsonGenerator;

/** What the {@code import} command speaks: files in numbered chunks, each of which is saved only once. See {@link Imports}. */
final class ImportRoutes {
    private static final int MAX_DIALECT_CHARS = 4096;
    private static final int MAX_NAME_CHARS = 255;

    private static final long LAG_NANOS = Nanos.seconds(1);

    /** Asks the loader to give its chunks to other nodes for so many seconds. */
    private static final Map<String, String> REST = Map.of("retry-after", "3");

    private final Service service;
    private final Submitters submitters;
    private final AccountPatterns.Latest patterns = new AccountPatterns.Latest();
    private final FormerNames names;

    ImportRoutes(Service service, FormerNames names) {
        this.service = service;
        this.submitters = new Submitters(service);
        this.names = names;
    }

    void addTo(Routes routes) {
        routes.add("GET", "/v1/imports", Access.ADMIN, this::position);
        routes.add("POST", "/v1/imports", Access.ADMIN, this::notInForce);
        routes.add("GET", "/v1/imports/{digest}", Access.ADMIN, this::savedChunks);
        routes.add("POST", "/v1/imports/{digest}/begin", Access.ADMIN, this::begin);
        routes.add("POST", "/v1/imports/{digest}/compare", Access.ADMIN, call -> compare(call, imports()::staleAmong));
        routes.add(
                "POST", "/v1/imports/{digest}/changed", Access.ADMIN, call -> compare(call, imports()::changedAmong));
        routes.add("PUT", "/v1/imports/{digest}/{chunk}", Access.ADMIN, this::load);
        routes.add("POST", "/v1/imports/{digest}/end", Access.ADMIN, this::end);
    }

    private Imports imports() {
        return service.results().imports();
    }

    private CompletionStage<Reply> position(Call call) {
        return call.read(
                imports().file(""),
                file -> Reply.ok(json -> {
                    json.writeNumberProperty("position", file.position());
                    json.writeNumberProperty("settling", settlingNodes());
                }));
    }

    /** A node whose writer is behind a large import has piles, and so counts too. */
    private long settlingNodes() {
        return Stream.concat(Stream.of(service.status()), service.peers().stream())
                .filter(NodeStatus::settling)
                .count();
    }

    private CompletionStage<Reply> savedChunks(Call call) {
        return call.read(
                imports().file(digest(call)),
                file -> Reply.ok(json -> {
                    write(json, "chunks", file.chunks());
                    file.trail().ifPresent(trail -> write(json, trail));
                }));
    }

    private CompletionStage<Reply> begin(Call call) {
        long position = CaseRoutes.number("position", call.query("position"), Long.MAX_VALUE);
        return saveIf(
                        call,
                        file -> file.trail()
                                .filter(trail -> trail.began() <= position)
                                .isEmpty(),
                        new Event.ImportBegan(digest(call), position, dialect(call)))
                .thenCompose(_ -> call.read(imports().file(digest(call)), file -> {
                    var trail = file.trail().orElseThrow(ImportRoutes::noRoom);
                    return Reply.ok(json -> write(json, trail));
                }));
    }

    private CompletionStage<Reply> end(Call call) {
        return saveIf(
                        call,
                        file -> file.trail()
                                .filter(trail -> trail.edges().length > 0)
                                .isPresent(),
                        new Event.ImportEnded(digest(call)))
                .thenApply(_ -> Reply.ok(_ -> {}));
    }

    /** So a run that has nothing to do saves nothing. */
    private CompletionStage<?> saveIf(Call call, Predicate<Imports.File> isNeeded, Event event) {
        return call.read(imports().file(digest(call)), isNeeded::test)
                .thenCompose(needed -> needed
                        ? call.after(service.intake().save(new Amendment(List.of(event), call.author())), receipt -> {
                            if (receipt instanceof Receipt.Stored) {
                                return true;
                            }
                            throw OutcomeViews.failure(receipt);
                        })
                        : CompletableFuture.completedFuture(false));
    }

    private CompletionStage<Reply> notInForce(Call call) {
        return names.ofEvents(
                call,
                eventsOf(call),
                stored -> call.read(imports().notInForceAmong(stored), rows -> numbers("rows", rows)));
    }

    private CompletionStage<Reply> compare(
            Call call, BiFunction<String, List<Event>, CompletableFuture<Read<List<Integer>>>> among) {
        return names.ofEvents(
                call,
                eventsOf(call),
                stored -> call.read(
                        among.apply(digest(call), stored),
                        () -> new Problem(404, "digest: no import of this file was begun"),
                        rows -> numbers("rows", rows)));
    }

    private CompletionStage<Reply> load(Call call) {
        submitters.requireToken(call);
        // Every node's ledger keeps a bit for each number up to a file's highest, for ever.
        var chunk = new Chunk(
                digest(call),
                Integer.parseInt(matching(call, "chunk", "[0-9]{1,6}", "a number of 1 to 6 digits")),
                fileName(call));
        var events = eventsOf(call);
        if (!events.stream().allMatch(Event::isReferenceData)) {
            submitters.require(call);
        }
        var inForce = patterns.in(service.rules());
        if (!inForce.byBank().isEmpty()) {
            events.stream()
                    .flatMap(event ->
                            event instanceof Event.History(var transfer) ? Stream.of(transfer) : Stream.empty())
                    .forEach(inForce::require);
        }
        return names.ofEvents(call, events, stored -> sift(call, chunk, stored));
    }

    /** The ledger saves what is left only if nothing has contradicted it since the shards were read. */
    private CompletionStage<Reply> sift(Call call, Chunk chunk, List<Event> events) {
        if (events.stream().noneMatch(Event::isReferenceData)) {
            return save(call, chunk, new Amendment(packed(events), call.author()), List.of(), List.of());
        } else if (!events.stream().allMatch(Event::isReferenceData)) {
            throw new Problem(400, "body: got history and reference data in one chunk, expected one or the other");
        }
        return imports()
                .sift(chunk.fileDigest(), events)
                .thenComposeAsync(
                        read -> switch (read) {
                            case Read.Found(Imports.Sifted sifted) -> saveUnguarded(call, chunk, events, sifted);
                            case Read.Missing<?> _ ->
                                throw new Problem(
                                        400, "digest: got reference data before the import of its file was begun");
                            case Read.Unavailable<?>(String cause) -> throw Problem.unavailable(cause);
                        },
                        call.executor());
    }

    /** It leaves out the rows that a note bars, and those that need a second approval, for one of which the ledger would refuse all. */
    private CompletionStage<Reply> saveUnguarded(Call call, Chunk chunk, List<Event> events, Imports.Sifted sifted) {
        return call.read(imports().unlinkingAmong(sifted.rows(), sifted.position()), Set::<Event>copyOf)
                .thenCompose(unlinking -> call.read(
                                Loosenings.among(service, sifted.rows(), call.author(), call.executor()),
                                found -> found)
                        .thenCompose(loosenings -> {
                            var barred = new HashSet<>(unlinking);
                            barred.addAll(loosenings.barred().keySet());
                            var rows = barred.isEmpty()
                                    ? sifted.rows()
                                    : sifted.rows().stream()
                                            .filter(row -> !barred.contains(row))
                                            .toList();
                            var guarded = IntStream.range(0, events.size())
                                    .filter(i -> barred.contains(events.get(i)))
                                    .boxed()
                                    .toList();
                            var leftOut = Stream.concat(sifted.overtaken().stream(), guarded.stream())
                                    .sorted()
                                    .toList();
                            var premise = Precondition.allOf(
                                    List.of(Precondition.at(sifted.position()), loosenings.premise()));
                            return save(
                                    call, chunk, new Amendment(packed(rows), call.author(), premise), leftOut, guarded);
                        }));
    }

    /** On this thread, which spares the front loop. The collector then has a few arrays to copy while the chunk waits, and not its rows. */
    private static List<Event> packed(List<Event> rows) {
        return Events.packed(rows).asList();
    }

    private List<Event> eventsOf(Call call) {
        var body = call.body().take();
        // Whatever type the body claims, it has to fit in one entry of the log.
        BodyType.BINARY.checkSize(body.length);
        Problem.requireReady(service.status());
        var events = ImportChunk.decodeChecked(body).events();
        if (events.size() > Intake.MAX_EVENTS) {
            throw new Problem(413, "body: got over " + Intake.MAX_EVENTS + " rows. Send them in several chunks");
        }
        return events;
    }

    private CompletionStage<Reply> save(
            Call call, Chunk chunk, Amendment rows, List<Integer> leftOut, List<Integer> guarded) {
        return call.after(service.intake().load(chunk, rows), receipt -> {
            if (receipt instanceof Receipt.Loaded(var conflicts, var absent, boolean isNew)) {
                return Reply.ok(json -> {
                            write(json, "conflicts", conflicts);
                            write(json, "absent", absent);
                            write(json, "overtaken", leftOut);
                            write(json, "guarded", guarded);
                            json.writeBooleanProperty("new", isNew);
                        })
                        .with(lags(service.status(), service.peers()) ? REST : Map.of());
            } else if (receipt instanceof Receipt.Outdated) {
                throw new Problem(412, "Not saved: one of its rows may have been changed meanwhile. Send it again");
            } else if (receipt instanceof Receipt.NoRoom) {
                throw noRoom();
            } else if (receipt instanceof Receipt.Refused) {
                Problem.requireReady(service.status());
            }
            throw OutcomeViews.failure(receipt);
        });
    }

    /** Taking chunks is a fifth of a node's work, and the only part that others can do for it. At most half of the graph nodes lag. */
    static boolean lags(NodeStatus own, Collection<NodeStatus> peers) {
        if (own.writerLagNanos() < LAG_NANOS) {
            return false;
        }
        var writers =
                peers.stream().filter(peer -> peer.wholeShards().length > 0).toList();
        return 2
                        * writers.stream()
                                .filter(peer -> 2 * peer.writerLagNanos() < own.writerLagNanos())
                                .count()
                > writers.size();
    }

    private static String digest(Call call) {
        return matching(call, "digest", "\\p{Graph}{1,128}", "1 to 128 visible ASCII characters");
    }

    private static String fileName(Call call) {
        var name = Objects.requireNonNullElse(call.query("name"), "");
        if (name.length() > MAX_NAME_CHARS) {
            throw new BadInput("name", name, "at most " + MAX_NAME_CHARS + " characters");
        }
        return name;
    }

    /** Only the command reads it. */
    private static @Nullable String dialect(Call call) {
        var text = call.body().isEmpty() ? null : call.json().get("dialect");
        if (text != null && text.length() > MAX_DIALECT_CHARS) {
            throw new BadInput("dialect", text, "at most " + MAX_DIALECT_CHARS + " characters. Give fewer options");
        }
        return text;
    }

    private static void write(JsonGenerator json, ImportTrail trail) {
        json.writeNumberProperty("began", trail.began());
        if (trail.dialect() != null) {
            json.writeStringProperty("dialect", trail.dialect());
        }
    }

    private static String matching(Call call, String parameter, String pattern, String accepted) {
        var text = call.parameter(parameter);
        if (!text.matches(pattern)) {
            throw new BadInput(parameter, text, accepted);
        }
        return text;
    }

    private static Problem noRoom() {
        return new Problem(
                413, "digest: the cluster remembers as many imported files as it can. `upgrade --finish` makes room");
    }

    private static Reply numbers(String name, List<Integer> numbers) {
        return Reply.ok(json -> write(json, name, numbers));
    }

    private static void write(JsonGenerator json, String name, List<Integer> numbers) {
        Json.numbers(json, name, numbers.stream().mapToInt(Integer::intValue).toArray());
    }
}
