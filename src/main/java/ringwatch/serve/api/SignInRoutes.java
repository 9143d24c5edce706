package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.vertx.core.http.HttpHeaders;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import ringwatch.base.config.Tokens;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Provider;
import ringwatch.cluster.ledger.SignIns;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import ringwatch.serve.signin.Attempt;
import ringwatch.serve.signin.Origin;
import ringwatch.serve.signin.RelyingParty;
import ringwatch.serve.signin.SignInFailed;
import ringwatch.serve.signin.Visitor;

/** Turns the provider's word into a session, which is a token like any other. No later call waits for the provider. */
record SignInRoutes(Service service, RelyingParty party, Authenticator authenticator) {
    private static final Map<String, String> UNCACHED = Map.of("cache-control", "no-store");
    private static final String PASS = "ringwatch_pass";

    /** With no path, it goes to the calls beside this one, also behind a proxy's prefix. 400 days are a browser's most. */
    private static final String FOR_SIGNING_IN = "; Max-Age=34560000; HttpOnly; SameSite=Strict";

    void addTo(Routes routes) {
        routes.add("GET", "/v1/sign-in", Access.ANYONE, _ -> offer());
        routes.add("POST", "/v1/sign-in", Access.ANYONE, this::begin);
        routes.add("POST", "/v1/session", Access.ANYONE, this::finish);
    }

    /** Gives each failure of the provider its status. */
    static <T> CompletableFuture<T> orProblem(CompletableFuture<T> step) {
        return step.exceptionallyCompose(thrown -> {
            var failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            return CompletableFuture.failedFuture(failure instanceof SignInFailed failed ? problem(failed) : thrown);
        });
    }

    private static Problem problem(SignInFailed failed) {
        var cause = String.valueOf(failed.getMessage());
        return switch (failed.kind()) {
            case UNPROVEN -> Authenticator.unauthorized(cause);
            case UNWANTED -> new Problem(403, "Authorization: " + cause);
            case UNAVAILABLE -> Problem.unavailable(cause);
        };
    }

    private CompletionStage<Reply> offer() {
        return Reply.ok(json -> json.writeBooleanProperty("enabled", inForce().isPresent()))
                .with(UNCACHED)
                .now();
    }

    private CompletionStage<Reply> begin(Call call) {
        var provider = opened(required());
        var attempt = new Attempt(Tokens.createForSession(), redirect(call));
        return orProblem(party.loginPage(provider, attempt, "login".equals(call.query("prompt")), call.executor()))
                .thenApply(page -> Reply.ok(json -> {
                            json.writeStringProperty("url", page.toString());
                            json.writeStringProperty("state", attempt.state());
                            json.writeStringProperty("token", attempt.token());
                        })
                        .with(UNCACHED));
    }

    /** A code works once, so a resend is answered from the session that its first copy made. */
    private CompletionStage<Reply> finish(Call call) {
        var token = Authenticator.anyToken(call.request().getHeader(HttpHeaders.AUTHORIZATION))
                .filter(Tokens::isForSession)
                .orElseThrow(() -> Authenticator.unauthorized("it needs the token that POST /v1/sign-in gave"));
        var attempt = new Attempt(token, redirect(call));
        var code = Optional.ofNullable(call.query("code"))
                .filter(given -> !given.isBlank())
                .orElseThrow(() -> BadInput.missing("code", "the one that the provider gave"));
        var hash = Tokens.hash(token);
        return authenticator
                .lookUp(hash)
                .thenComposeAsync(
                        read -> read instanceof Read.Missing<Grant> ? open(call, attempt, code) : completedFuture(read),
                        call.executor())
                .thenCompose(read -> call.read(
                        completedFuture(read),
                        Authenticator::unknownToken,
                        session -> Reply.ok(ChangeViews.grant(session)).with(passOf(session))));
    }

    private Map<String, String> passOf(Grant session) {
        var key = service.folderSecrets().sealingKey();
        return key == null
                ? Map.of()
                : Map.of("set-cookie", PASS + "=" + Origin.passOf(session.name(), key) + FOR_SIGNING_IN);
    }

    /** The ledger has the last word on the name, so the session is read back. */
    private CompletableFuture<Read<Grant>> open(Call call, Attempt attempt, String code) {
        var setting = required();
        var hash = Tokens.hash(attempt.token());
        var author = new Author(Author.NODE, call.arrivedNanos(), call.sender()::isWaiting);
        var pass = call.request().getCookie(PASS);
        var from = Origin.of(
                String.valueOf(call.request().remoteAddress().hostAddress()),
                pass == null ? null : pass.getValue(),
                service.folderSecrets().sealingKey(),
                call.sender()::isWaiting);
        return orProblem(party.finish(opened(setting), attempt, code, from))
                .thenCompose(visitor ->
                        service.intake().save(new Amendment(List.of(signIn(visitor, hash, setting)), author)))
                .thenApplyAsync(OutcomeViews::firstPosition, call.executor())
                .thenCompose(_ -> authenticator.lookUp(hash));
    }

    private Event signIn(Visitor visitor, String tokenHash, SignIns.Setting setting) {
        long endMicros = service.nowMicros() + setting.provider().sessionMicros();
        var session = new Grant(tokenHash, visitor.name(), visitor.role(), false, endMicros, true);
        return new Event.SignedIn(session, visitor.subject(), setting.position());
    }

    private Optional<SignIns.Setting> inForce() {
        return service.provider().filter(setting -> setting.provider().enabled());
    }

    private SignIns.Setting required() {
        return inForce()
                .orElseThrow(() -> new Problem(404, "No provider is enabled. An admin sets one at /v1/provider"));
    }

    private Provider opened(SignIns.Setting setting) {
        return ProviderRoutes.opened(setting.provider(), service.folderSecrets().sealingKey())
                .orElseThrow(() -> Problem.unavailable(ProviderRoutes.UNREADABLE_SECRET));
    }

    /** The provider holds it to the addresses that are registered there. */
    private static URI redirect(Call call) {
        return ProviderRoutes.address("redirect_uri", call.query("redirect_uri"));
    }
}
