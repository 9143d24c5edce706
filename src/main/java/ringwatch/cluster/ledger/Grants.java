package ringwatch.cluster.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Signature;

/** The tokens that the log has granted. Changed by the front loop, and read anywhere. */
final class Grants {
    private volatile Map<String, Grant> byHash = Map.of();
    private long firstExpiryMicros;

    Grants(List<Grant> state) {
        set(state.stream());
    }

    List<Grant> all() {
        return List.copyOf(byHash.values());
    }

    Map<String, Grant> byHash() {
        return byHash;
    }

    Optional<Grant> inForce(String tokenHash) {
        return Optional.ofNullable(byHash.get(tokenHash)).filter(grant -> !grant.disabled());
    }

    /** Whether a restore has disabled the token that signed, and nobody has enabled it since. */
    boolean isDisabled(Signature signature) {
        return byHash.values().stream()
                .anyMatch(grant ->
                        grant.disabled() && Grant.idOf(grant.tokenHash()).equals(signature.tokenId()));
    }

    /** Null stands for the token of the cluster's folder. Any other must be in force. */
    Grant of(@Nullable String tokenHash) {
        return tokenHash == null
                ? new Grant("", Signature.FOLDER, Grant.Role.ADMIN)
                : inForce(tokenHash).orElseThrow();
    }

    Signature sign(@Nullable String tokenHash, long atMicros) {
        return new Signature(of(tokenHash).name(), tokenHash == null ? null : Grant.idOf(tokenHash), atMicros, null);
    }

    /** The token of the cluster's folder has one of the names. */
    boolean hasTwoAdmins() {
        return byHash.values().stream()
                .anyMatch(grant -> grant.role() == Grant.Role.ADMIN
                        && !grant.disabled()
                        && !grant.name().equalsIgnoreCase(Signature.FOLDER));
    }

    List<Grant> expiredAt(long micros) {
        return micros < firstExpiryMicros
                ? List.of()
                : all().stream().filter(grant -> expiryOf(grant) <= micros).toList();
    }

    void note(Event event) {
        switch (event) {
            case Event.TokenGranted(var grant) -> set(Stream.concat(all().stream(), Stream.of(grant)));
            case Event.TokenEnabled(var hash) ->
                set(all().stream().map(grant -> grant.tokenHash().equals(hash) ? grant.withDisabled(false) : grant));
            case Event.TokenRevoked(var hash) ->
                set(all().stream().filter(grant -> !grant.tokenHash().equals(hash)));
            default -> {}
        }
    }

    private void set(Stream<Grant> grants) {
        byHash = grants.collect(
                Collectors.toMap(Grant::tokenHash, grant -> grant, (first, _) -> first, LinkedHashMap::new));
        firstExpiryMicros = all().stream().mapToLong(Grants::expiryOf).min().orElse(Long.MAX_VALUE);
    }

    private static long expiryOf(Grant grant) {
        return grant.expiresMicros() == 0 ? Long.MAX_VALUE : grant.expiresMicros();
    }
}
