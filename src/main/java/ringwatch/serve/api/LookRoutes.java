package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Name;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Listing;
import ringwatch.serve.casework.Surroundings;
import ringwatch.serve.casework.Surroundings.Kind;
import ringwatch.serve.casework.Surroundings.Thing;

/** Finding things by name, and looking one step around them. */
record LookRoutes(Service service, FormerNames names, CaseViews views) {
    private static final int MAX_QUERY_CHARS = 600;

    void addTo(Routes routes) {
        routes.add("GET", "/v1/search", Access.ANALYST, this::search);
        routes.add("GET", "/v1/neighbours", Access.ANALYST, this::neighbours);
    }

    private CompletionStage<Reply> search(Call call) {
        var text = required(call, "q");
        var forms = Stream.of(text, text.strip()).distinct().toList();
        var parts = Stream.concat(
                Stream.of(ofKnownNames(call, forms)), forms.stream().map(form -> strays(call, form)));
        return parts.reduce((first, second) -> first.thenCombine(second, LookRoutes::joined))
                .orElseThrow()
                .thenApply(found -> Reply.ok(json -> {
                    CaseRoutes.listing(found, LookRoutes::thing).write(json);
                    Readings.asNewAccount(text)
                            .filter(_ -> found.items().isEmpty())
                            .ifPresent(account -> json.writeStringProperty("new_account", account));
                }));
    }

    private CompletionStage<Listing<Thing>> ofKnownNames(Call call, List<String> forms) {
        return call.read(
                        service.casework().lookups().banks(),
                        banks -> forms.stream()
                                .flatMap(form -> Readings.all(form, banks))
                                .distinct()
                                .toList())
                .thenCompose(candidates -> asStored(call, candidates))
                .thenCompose(candidates -> call.read(
                        service.casework().lookups().existing(candidates), found -> new Listing<>(found, true)));
    }

    private CompletionStage<Listing<Thing>> strays(Call call, String text) {
        return call.read(
                service.casework().lookups().strayIds(text),
                ids -> new Listing<>(
                        ids.items().stream()
                                .map(id -> new Thing(Kind.TRANSFER, id))
                                .toList(),
                        ids.complete()));
    }

    private static Listing<Thing> joined(Listing<Thing> first, Listing<Thing> second) {
        return new Listing<>(
                Stream.concat(first.items().stream(), second.items().stream())
                        .distinct()
                        .toList(),
                first.complete() && second.complete());
    }

    private CompletionStage<Reply> neighbours(Call call) {
        var kind = Choices.one("kind", call.query("kind"), List.of(Kind.ACCOUNT, Kind.CUSTOMER, Kind.IDENTIFIER));
        var id = required(call, "id");
        var via = call.query("via") == null ? null : required(call, "via");
        return asStored(call, List.of(Readings.as(kind, id)))
                .thenCompose(things -> around(call, things.getFirst(), id, via));
    }

    /** At most one of the things is an account. */
    private CompletionStage<List<Thing>> asStored(Call call, List<Thing> things) {
        var account = things.stream()
                .filter(thing -> thing.kind() == Kind.ACCOUNT)
                .findAny()
                .orElse(null);
        if (account == null) {
            return CompletableFuture.completedFuture(things);
        }
        return names.ofAccount(
                call,
                account.name(),
                stored -> CompletableFuture.completedFuture(things.stream()
                        .map(thing -> thing.equals(account) ? new Thing(Kind.ACCOUNT, stored) : thing)
                        .toList()));
    }

    /** An account's standing is read first, so its view vouches for no flag that the answer lacks. */
    private CompletionStage<Reply> around(Call call, Thing centre, String id, @Nullable String via) {
        CompletionStage<Json.Members> standing = centre.kind() == Kind.ACCOUNT
                ? views.standingOfAccount(call, centre.name())
                : CompletableFuture.completedFuture(
                        json -> Json.objects(json, "actions", List.of(), CaseViews::action));
        return standing.thenCompose(said -> call.read(
                service.casework().lookups().around(centre, via == null ? null : Name.of(via)),
                () -> CaseRoutes.missing(Choices.label(centre.kind()), id),
                around -> Reply.ok(json -> {
                    thing(around.centre()).write(json);
                    var account = around.account();
                    if (account != null) {
                        Json.object(json, "account", Views.account(account));
                    }
                    said.write(json);
                    Json.objects(json, "groups", around.groups(), this::group);
                })));
    }

    private static String required(Call call, String parameter) {
        var text = call.query(parameter);
        var accepted = "1 to " + MAX_QUERY_CHARS + " characters";
        if (text == null || text.length() > MAX_QUERY_CHARS) {
            throw text == null ? BadInput.missing(parameter, accepted) : new BadInput(parameter, text, accepted);
        }
        return text;
    }

    private Json.Members group(Surroundings.Group group) {
        return json -> {
            json.writeStringProperty("tie", Choices.label(group.tie()));
            json.writeNumberProperty("count", group.count().value());
            json.writeBooleanProperty("exact", group.count().isExact());
            Json.objects(json, "items", group.listed(), neighbour -> _ -> {
                thing(neighbour.thing()).write(json);
                json.writeNumberProperty("transfers", neighbour.transfers().value());
                json.writeBooleanProperty("exact", neighbour.transfers().isExact());
                json.writeBooleanProperty("mule", neighbour.mule());
                var by = neighbour.by();
                if (by != null) {
                    Json.object(json, "transfer", views.transfer(by));
                }
            });
        };
    }

    private static Json.Members thing(Thing thing) {
        return json -> {
            json.writeStringProperty("kind", Choices.label(thing.kind()));
            json.writeStringProperty("id", thing.name().toString());
        };
    }
}
