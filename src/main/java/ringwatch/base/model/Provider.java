package ringwatch.base.model;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The OpenID Connect provider through which analysts and admins sign in.
 *
 * @param clientSecret null for a public client
 * @param authority the certificates to trust for its TLS, as PEM. Null for those of the JDK
 * @param nameClaim null for the first of the usual ones that a person has
 */
public record Provider(
        boolean enabled,
        String issuer,
        String clientId,
        @Nullable String clientSecret,
        @Nullable String authority,
        String scope,
        @Nullable String nameClaim,
        String groupsClaim,
        List<String> analystGroups,
        List<String> adminGroups,
        long sessionMicros,
        @Since(5) boolean isSecretSealed) {
    public Provider withEnabled(boolean value) {
        return with(value, clientSecret, isSecretSealed);
    }

    public Provider withSecret(String secret, boolean isSealed) {
        return with(enabled, secret, isSealed);
    }

    private Provider with(boolean isEnabled, @Nullable String secret, boolean isSealed) {
        return new Provider(
                isEnabled,
                issuer,
                clientId,
                secret,
                authority,
                scope,
                nameClaim,
                groupsClaim,
                analystGroups,
                adminGroups,
                sessionMicros,
                isSealed);
    }

    public Optional<Grant.Role> roleOf(Collection<String> groups) {
        if (adminGroups.stream().anyMatch(groups::contains)) {
            return Optional.of(Grant.Role.ADMIN);
        }
        return analystGroups.stream().anyMatch(groups::contains) ? Optional.of(Grant.Role.ANALYST) : Optional.empty();
    }

    /** A provider may give one person another subject for each client. */
    public boolean hasSubjectsOf(Provider other) {
        return issuer.equals(other.issuer) && clientId.equals(other.clientId);
    }

    /** Without the secret. */
    @Override
    public String toString() {
        return clientId + " at " + issuer;
    }
}
