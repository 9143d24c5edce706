package ringwatch.serve.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Tokens;
import ringwatch.base.model.Grant;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;

/** Finds out whose a token is. Any thread may call. */
final class Authenticator {
    private static final String SCHEME = "Bearer ";

    final NamedBanks banks;

    private final Service service;

    /** A query that is running may be older than the token of one who has just missed. */
    private final OneAtATime<Read<List<Grant>>> queries = new OneAtATime<>();

    Authenticator(Service service) {
        this.service = service;
        this.banks = new NamedBanks(service);
    }

    static String tokenHash(@Nullable String authorization) {
        return anyTokenHash(authorization).orElseThrow(() -> unauthorized("missing, expected Bearer and a token"));
    }

    static Optional<String> anyTokenHash(@Nullable String authorization) {
        return anyToken(authorization).map(Tokens::hash);
    }

    static Optional<String> anyToken(@Nullable String authorization) {
        return Optional.ofNullable(authorization)
                .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
                .map(header -> header.substring(SCHEME.length()).strip());
    }

    static Problem unknownToken() {
        return unauthorized(
                "the token is unknown, revoked or expired, waits for a second approval, or has not been enabled since a restore");
    }

    /** As of a moment ago. */
    Read<Grant> known(String tokenHash) {
        return service.grant(tokenHash);
    }

    /** As far as this node knows, even if it is out of touch. It admits nobody. */
    boolean looksGood(String authorization) {
        return anyTokenHash(authorization)
                .filter(hash -> known(hash) instanceof Read.Found<Grant>
                        || service.lastKnownGrant(hash).isPresent())
                .isPresent();
    }

    /** No log ends an expired token then, so the node's own time does. */
    boolean admitsOutOfTouch(String tokenHash, Access access) {
        return access == Access.ANALYST_AS_LAST_KNOWN
                && service.lastKnownGrant(tokenHash)
                        .filter(grant -> access.admits(grant.role()) && !grant.hasExpiredAt(service.nowMicros()))
                        .isPresent();
    }

    /** Asks the cluster, for a token that may be newer than this node knows. Any flood of these runs one query at a time. */
    CompletableFuture<Read<Grant>> lookUp(String tokenHash) {
        var status = service.status();
        if (!status.ready()) {
            return CompletableFuture.completedFuture(new Read.Unavailable<>(status.problem()));
        }
        return queries.ask(service.results()::grants).thenApply(read -> switch (read) {
            case Read.Found<List<Grant>>(List<Grant> grants) ->
                grants.stream()
                        .filter(grant -> grant.tokenHash().equals(tokenHash) && !grant.disabled())
                        .findFirst()
                        .<Read<Grant>>map(Read.Found::new)
                        .orElseGet(Read.Missing::new);
            case Read.Missing<List<Grant>> _ -> new Read.Missing<>();
            case Read.Unavailable<List<Grant>>(String cause) -> new Read.Unavailable<>(cause);
        });
    }

    static Problem unauthorized(String cause) {
        return new Problem(401, "Authorization: " + cause, Map.of("www-authenticate", "Bearer"));
    }
}
