package ringwatch.serve.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.net.URISyntaxException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.SealingKey;
import ringwatch.base.config.Trust;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.Event;
import ringwatch.base.model.Provider;
import ringwatch.serve.Service;
import ringwatch.serve.signin.ProviderLink;
import ringwatch.serve.signin.RelyingParty;

/** Shows and sets the provider through which people sign in. */
record ProviderRoutes(Service service, RelyingParty party, Changes changes) {
    static final String UNREADABLE_SECRET = "this node's cluster.json lacks the key to the provider's secret."
            + " After a restore, give the secret again with `provider set`. Otherwise copy that file to this host";

    private static final int MAX_CHARS = 1000;
    private static final int MAX_AUTHORITY_CHARS = 32_000;
    private static final long LONGEST_SESSION_MICROS = TimeUnit.DAYS.toMicros(7);

    void addTo(Routes routes) {
        routes.add(
                "GET",
                "/v1/provider",
                Access.ADMIN,
                changes.showing(call -> current(call).thenApply(provider -> Reply.ok(view(provider)))));
        routes.add("POST", "/v1/provider", Access.ADMIN, changes.showing(this::change));
    }

    /** Never with the secret. */
    static Json.Members view(Provider provider) {
        return json -> {
            json.writeBooleanProperty("enabled", provider.enabled());
            json.writeStringProperty("issuer", provider.issuer());
            json.writeStringProperty("client_id", provider.clientId());
            json.writeBooleanProperty("has_client_secret", provider.clientSecret() != null);
            json.writeStringProperty("authority", provider.authority());
            json.writeStringProperty("scope", provider.scope());
            json.writeStringProperty("name_claim", provider.nameClaim());
            json.writeStringProperty("groups_claim", provider.groupsClaim());
            Json.strings(json, "analyst_groups", provider.analystGroups(), group -> group);
            Json.strings(json, "admin_groups", provider.adminGroups(), group -> group);
            json.writeStringProperty("session", RuleValues.window(provider.sessionMicros()));
        };
    }

    static URI address(String field, @Nullable String text) {
        var accepted = "a URL with https, or with http on loopback, and no query";
        try {
            var address = new URI(Optional.ofNullable(text).orElseThrow(() -> BadInput.missing(field, accepted)));
            if (ProviderLink.isSafe(address) && address.getRawQuery() == null && address.getRawFragment() == null) {
                return address;
            }
        } catch (URISyntaxException _) {
            // Refused below, like one of another scheme.
        }
        throw new BadInput(field, String.valueOf(text), accepted);
    }

    private CompletionStage<Provider> current(Call call) {
        return call.read(
                service.results().endOfLog(),
                _ -> service.provider()
                        .orElseThrow(() -> new Problem(404, "No provider is set"))
                        .provider());
    }

    /** All but {@code enabled} is replaced as a whole, so that no secret is ever sent to an issuer that it was not given for. */
    private CompletionStage<Reply> change(Call call) {
        var row = call.json();
        var enabled = row.bool("enabled");
        var others = call.route().schema().fields().stream().filter(field -> !field.equals("enabled"));
        var wanted = enabled != null && others.noneMatch(row::has)
                ? current(call).thenApply(provider -> provider.withEnabled(enabled))
                : CompletableFuture.completedFuture(parse(row));
        return wanted.thenApply(this::sealed)
                .thenCompose(this::probed)
                .thenComposeAsync(
                        provider -> changes.save(
                                call,
                                new Event.ProviderChanged(provider),
                                _ -> Reply.ok(view(provider)).now()),
                        call.executor());
    }

    /** A secret that 0.2.0 stored may stay as it is. Switching off must always work. */
    private Provider sealed(Provider provider) {
        var key = service.folderSecrets().sealingKey();
        var secret = provider.clientSecret();
        if (provider.enabled() && opened(provider, key).isEmpty()) {
            throw new Problem(409, "client_secret: " + UNREADABLE_SECRET);
        } else if (secret == null || provider.isSecretSealed()) {
            return provider;
        } else if (key != null) {
            return provider.withSecret(key.seal(secret), true);
        } else if (service.provider()
                .filter(now -> secret.equals(now.provider().clientSecret()))
                .isPresent()) {
            return provider;
        }
        throw Problem.refused(
                "This node has no key to seal the secret. Run `upgrade --finish`, and copy cluster.json to each host");
    }

    /** With its secret in plain text, if this key can open that. */
    static Optional<Provider> opened(Provider provider, @Nullable SealingKey key) {
        return provider.isSecretSealed()
                ? Optional.ofNullable(key)
                        .flatMap(own -> own.open(requireNonNull(provider.clientSecret())))
                        .map(secret -> provider.withSecret(secret, false))
                : Optional.of(provider);
    }

    /** A change ends every session, so a misspelt issuer would lock out the admin who made it. */
    private CompletionStage<Provider> probed(Provider provider) {
        return provider.enabled()
                ? SignInRoutes.orProblem(party.probe(provider)).thenApply(_ -> provider)
                : CompletableFuture.completedFuture(provider);
    }

    private static Provider parse(JsonRow row) {
        var provider = new Provider(
                !Boolean.FALSE.equals(row.bool("enabled")),
                address("issuer", text(row, "issuer")).toString(),
                Optional.ofNullable(text(row, "client_id"))
                        .orElseThrow(() -> BadInput.missing("client_id", "the id that the provider gave")),
                text(row, "client_secret"),
                authority(row),
                requireNonNullElse(text(row, "scope"), "profile email"),
                text(row, "name_claim"),
                requireNonNullElse(text(row, "groups_claim"), "groups"),
                groups(row, "analyst_groups"),
                groups(row, "admin_groups"),
                RuleValues.durationMicros("session", requireNonNullElse(text(row, "session"), "PT8H")),
                false);
        if (provider.analystGroups().isEmpty() && provider.adminGroups().isEmpty()) {
            throw new BadInput("analyst_groups, admin_groups: got neither, expected a group in one or both");
        } else if (provider.sessionMicros() > LONGEST_SESSION_MICROS) {
            throw new BadInput("session", String.valueOf(row.get("session")), "at most P7D");
        }
        return provider;
    }

    private static @Nullable String text(JsonRow row, String field) {
        var text = row.get(field);
        if (text != null && isOdd(text)) {
            throw new BadInput(field + ": expected 1 to " + MAX_CHARS + " characters, with no control character");
        }
        return text;
    }

    private static List<String> groups(JsonRow row, String field) {
        var groups = row.strings(field);
        if (groups.stream().anyMatch(ProviderRoutes::isOdd)) {
            throw new BadInput(
                    field + ": expected names of 1 to " + MAX_CHARS + " characters, with no control character");
        }
        return groups;
    }

    private static boolean isOdd(String text) {
        return text.isBlank() || text.length() > MAX_CHARS || text.chars().anyMatch(Character::isISOControl);
    }

    private static @Nullable String authority(JsonRow row) {
        var pem = row.get("authority");
        try {
            if (pem == null
                    || (pem.length() <= MAX_AUTHORITY_CHARS
                            && !pem.contains("PRIVATE KEY")
                            && !Trust.of(pem).authorities().isEmpty())) {
                return pem;
            }
        } catch (CertificateException _) {
            // Refused below, like an empty one.
        }
        throw new BadInput(
                "authority: expected only certificates, as PEM of up to " + MAX_AUTHORITY_CHARS + " characters");
    }
}
