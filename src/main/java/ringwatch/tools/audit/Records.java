package ringwatch.tools.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.ReasonRulesJson;
import ringwatch.base.input.RuleValues;
import ringwatch.base.input.Times;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Replies;
import tools.jackson.databind.JsonNode;

/** Reads a cluster's records back into the model. Every call waits for its answer. */
public record Records(RingwatchClient client, Currency currency) {
    private static final int NOT_FOUND = 404;
    private static final Duration POLL = Duration.ofMillis(50);

    public Totals totals() {
        var json = get("/v1/totals");
        return new Totals(
                json.required("live_transfers").asLong(),
                json.required("decisions").asLong(),
                json.required("alerts").asLong(),
                json.required("owed_checks").asLong());
    }

    /** The totals once they are settled, or as they stand when patience has run out. */
    public Totals settledTotals(Duration patience) {
        long startNanos = System.nanoTime();
        var totals = totals();
        while (!totals.settled() && System.nanoTime() - startNanos < patience.toNanos()) {
            LockSupport.parkNanos(POLL.toNanos());
            totals = totals();
        }
        return totals;
    }

    /** A setting that the nodes do not know has no effect. So one client can measure two releases side by side. */
    public Rules rules() {
        return rulesIn(get("/v1/rules"));
    }

    /** Empty if they are not on record. */
    Optional<JsonNode> rulesOf(long version) {
        return find("/v1/rules?version=" + version);
    }

    Rules rulesIn(JsonNode json) {
        return Rules.of(json.path("version").asLong(0), field -> {
                    var value = json.path(field.label());
                    return value.isMissingNode()
                            ? Rules.DEFAULT.get(field)
                            : RuleValues.parse(field, value.isNull() ? null : value.asString(), currency);
                })
                .with(ReasonRulesJson.parse(name -> json.optional(name).map(JsonNode::toString), currency));
    }

    /** Whether transfers leave the graph, or ever have. */
    public boolean forgetsEdges() {
        var json = get("/v1/retention");
        return !json.required("edges").isNull()
                || json.required("edges_forgotten_through").asLong() > 0;
    }

    public Optional<Saved> transfer(Name id) {
        return lookUp(id).map(this::saved);
    }

    /** Runs a check that makes lookups on many items at once. */
    public static <T> void checkEach(Collection<T> items, Consumer<T> check) {
        items.stream()
                .gather(Gatherers.mapConcurrent(Effort.LOOKUPS_AT_ONCE, item -> {
                    check.accept(item);
                    return item;
                }))
                .forEach(_ -> {});
    }

    long edgesForgottenThrough() {
        return get("/v1/retention").required("edges_forgotten_through").asLong();
    }

    /** For a call that saves nothing. */
    JsonNode ask(String path, JsonNode body) {
        return Replies.jsonOf(client.call(
                Call.post(path, Call.JSON, body.toString().getBytes(UTF_8)).asRepeatable()));
    }

    long announcedThrough() {
        return get("/v1/committed").required("announced_through").asLong();
    }

    Optional<JsonNode> lookUp(Name transfer) {
        return find("/v1/transfers/" + Call.encode(transfer.toString()));
    }

    /** The events that would give an account its present row, flags and identifiers. */
    List<Event> account(Name account) {
        var json = find("/v1/accounts/" + Call.encode(account.toString()));
        return json.map(found -> accountEvents(account, found)).orElse(List.of());
    }

    JsonNode get(String path) {
        return client.get(path).join().orThrow().json();
    }

    private Optional<JsonNode> find(String path) {
        var reply = client.get(path).join();
        return reply.status() == NOT_FOUND
                ? Optional.empty()
                : Optional.of(reply.orThrow().json());
    }

    private Saved saved(JsonNode json) {
        var transfer = new Transfer(
                Name.of(json.required("id").asString()),
                Name.of(json.required("payer").asString()),
                Name.of(json.required("payee").asString()),
                Amounts.parse(json.required("amount").asString(), currency),
                Times.parse(json.required("time").asString(), ZoneOffset.UTC),
                false,
                json.path("payee_country").stringValue(null));
        return new Saved(json.required("position").asLong(), new Event.Live(transfer));
    }

    private static List<Event> accountEvents(Name account, JsonNode json) {
        var events = new ArrayList<Event>();
        for (var flag : json.path("flags")) {
            events.add(
                    new Event.Flagged(account, Flag.ofAccount(flag.asString()).orElseThrow(), false));
        }
        var customer = json.path("customer").stringValueOpt().map(Name::of);
        events.add(new Event.Account(
                account, customer.orElse(null), null, json.path("country").stringValue(null)));
        for (var identifier : json.path("identifiers")) {
            var name = identifier.required("kind").asString() + ":"
                    + identifier.required("value").asString();
            events.add(new Event.Identifier(customer.orElseThrow(), Name.of(name), false));
        }
        return events;
    }
}
