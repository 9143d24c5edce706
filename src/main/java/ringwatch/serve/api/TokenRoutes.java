package ringwatch.serve.api;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import ringwatch.base.config.Tokens;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Signature;
import ringwatch.cluster.ledger.BankNotes;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;

/** Creates, lists, enables and revokes tokens. Tokens of one name share an id space, so a bank can change its token. */
record TokenRoutes(Service service, ChangeViews views, Spread spread) {

    void addTo(Routes routes) {
        routes.add("POST", "/v1/tokens", Access.ADMIN, this::create);
        routes.add("GET", "/v1/tokens", Access.ADMIN, this::list);
        routes.add("DELETE", "/v1/tokens/{id}", Access.ADMIN, this::revoke);
        routes.add("POST", "/v1/tokens/{id}/enable", Access.ADMIN, this::enable);
        routes.add("DELETE", "/v1/session", Access.ANALYST, this::signOut);
    }

    private CompletionStage<Reply> create(Call call) {
        var row = call.json();
        var token = Tokens.create();
        var grant = new Grant(Tokens.hash(token), name(row), role(row)).expiringAt(expiry(row));
        return saveOrAsk(call, new Event.TokenGranted(grant), grant)
                .thenCompose(answer -> answer.status() == 200
                        ? noteIfItExpires(service, call, grant).thenApply(_ -> answer)
                        : CompletableFuture.completedFuture(answer))
                .thenApply(answer -> new Answer(answer.status(), json -> {
                            json.writeStringProperty("token", token);
                            answer.members().write(json);
                        })
                        .reply());
    }

    /** A bank stays known when its token has expired. From format 7 on the ledger sees to that. A request makes no bank. */
    static CompletionStage<Long> noteIfItExpires(Service service, Call call, Grant grant) {
        return grant.role() == Grant.Role.BANK && grant.expiresMicros() != 0 && service.format() < 7
                ? save(service, call, BankNotes.of(grant.name(), call.caller().name(), service.nowMicros()))
                : CompletableFuture.completedFuture(0L);
    }

    /** A misspelt field would give a token that never ends. */
    private long expiry(JsonRow row) {
        Stream.of("expires_at", "expires_in", "expire", "expiry", "ttl")
                .filter(row::has)
                .forEach(field -> {
                    throw new BadInput(field + ": unknown field, expected expires");
                });
        var life = row.get("expires");
        return life == null ? 0 : service.nowMicros() + RuleValues.durationMicros("expires", life);
    }

    private CompletionStage<Answer> saveOrAsk(Call call, Event event, Grant result) {
        return call.after(
                service.intake().save(new Amendment(List.of(event), call.author())), receipt -> switch (receipt) {
                    case Receipt.Stored _ -> new Answer(200, view(result));
                    case Receipt.Requested requested ->
                        views.accepted(requested.requests().getFirst());
                    default -> throw OutcomeViews.failure(receipt);
                });
    }

    private CompletionStage<Reply> list(Call call) {
        return call.read(
                service.results().grants(),
                grants -> Reply.ok(json -> Json.objects(json, "items", grants, TokenRoutes::view)));
    }

    private CompletionStage<Reply> enable(Call call) {
        var id = call.parameter("id");
        return call.read(service.results().grants(), grants -> find(id, grants).orElseThrow(() -> unknown(id)))
                .thenCompose(
                        grant -> saveOrAsk(call, new Event.TokenEnabled(grant.tokenHash()), grant.withDisabled(false)))
                .thenApply(Answer::reply);
    }

    private CompletionStage<Reply> revoke(Call call) {
        var id = call.parameter("id");
        // In this order, so that a token which is approved meanwhile is found in one or the other.
        return call.read(service.results().waiting(), waiting -> waiting)
                .thenCompose(waiting -> call.read(service.results().grants(), grants -> find(id, grants))
                        .thenCompose(found ->
                                found.isEmpty() ? revokeWaiting(call, id, waiting) : revoke(call, found.get(), true)));
    }

    /** A token that is not in force may still wait for its approval, or be an ended session whose requests wait. */
    private CompletionStage<Reply> revokeWaiting(Call call, String id, List<ApprovalRequest> waiting) {
        for (var request : waiting) {
            if (request.change() instanceof Event.TokenGranted(var grant)
                    && grant.id().equals(id)) {
                return revoke(call, grant, false);
            } else if (id.equals(request.signature().tokenId())) {
                return save(service, call, new Event.TokenRevoked(id)).thenCompose(_ -> notInForce(call, id));
            }
        }
        return notInForce(call, id);
    }

    private CompletionStage<Reply> revoke(Call call, Grant grant, boolean isInForce) {
        var revoked = new Event.TokenRevoked(grant.tokenHash());
        var note = BankNotes.of(grant.name(), call.caller().name(), service.nowMicros());
        return (isInForce && grant.role() == Grant.Role.BANK
                        ? save(service, call, revoked, note)
                        : save(service, call, revoked))
                .thenCompose(position -> spread.past(position, call))
                .thenApply(_ -> Reply.ok(view(grant)));
    }

    private CompletionStage<Reply> signOut(Call call) {
        var session = call.caller();
        if (!session.isSession()) {
            throw new Problem(409, "Authorization: this token is no session. An admin can revoke it");
        }
        return save(service, call, new Event.SignedOut(session.tokenHash()))
                .thenCompose(position -> spread.past(position, call))
                .thenApply(_ -> Reply.ok(ChangeViews.grant(session)));
    }

    /** An earlier try may have revoked it a moment ago, at a position that is not known. So this waits in full. */
    private CompletionStage<Reply> notInForce(Call call, String id) {
        return spread.past(Long.MAX_VALUE, call).thenApply(_ -> {
            throw unknown(id);
        });
    }

    private static Problem unknown(String id) {
        return new Problem(
                404,
                "id: no token in force has the id " + BadInput.shown(id) + ". It is revoked already, or never was one");
    }

    private static CompletionStage<Long> save(Service service, Call call, Event... events) {
        return call.after(
                service.intake().save(new Amendment(List.of(events), call.author())), OutcomeViews::firstPosition);
    }

    private static Optional<Grant> find(String id, List<Grant> grants) {
        return grants.stream().filter(grant -> grant.id().equals(id)).findFirst();
    }

    private static String name(JsonRow row) {
        var name = Names.tokenName("name", Objects.requireNonNullElse(row.get("name"), ""));
        if (Signature.isOfCluster(name)) {
            throw new BadInput("name", name, "a name that the cluster does not act under itself");
        }
        return name;
    }

    private static Grant.Role role(JsonRow row) {
        var text = Objects.requireNonNullElse(row.get("role"), "");
        try {
            return Grant.Role.valueOf(text.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException _) {
            throw new BadInput("role", text, "bank, switch, analyst, archiver or admin");
        }
    }

    private static Json.Members view(Grant grant) {
        return json -> {
            ChangeViews.grant(grant).write(json);
            json.writeBooleanProperty("enabled", !grant.disabled());
        };
    }
}
