package ringwatch.serve.api;

import static ringwatch.client.Call.BANK_HEADER;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Grant;
import ringwatch.serve.query.Read;

/** Whether one request's token is good, and stays so. Owned by its connection's thread. */
final class Bearer {
    private final Authenticator authenticator;
    private final Function<String, Problem> notNow;
    private @Nullable String trustedTokenHash;

    Bearer(Authenticator authenticator, Function<String, Problem> notNow) {
        this.authenticator = authenticator;
        this.notNow = notNow;
    }

    boolean isTrusted() {
        return trustedTokenHash != null;
    }

    /** The token is trusted from now on, even if it may not make this call. */
    void trust(Grant token) {
        trustedTokenHash = token.tokenHash();
    }

    void admit(Grant grant, Routes.Route route) {
        if (!route.access().admits(grant.role())) {
            var unless = grant.role() == Grant.Role.SWITCH && route.access().admits(Grant.Role.BANK)
                    ? " without the header " + BANK_HEADER
                    : "";
            var role = grant.role().name().toLowerCase(Locale.ROOT);
            throw new Problem(
                    403,
                    "Authorization: the role " + role + " may not " + route.method() + " " + route.template() + unless);
        }
    }

    /** Once {@link NamedBanks} has looked. */
    void requireBank(String bank, Read<List<String>> banks) {
        if (banks instanceof Read.Unavailable<List<String>>(String cause)) {
            throw notNow.apply(cause);
        } else if (!authenticator.banks.isKnown(bank)) {
            throw NamedBanks.unknown(bank);
        }
    }

    /** It may be revoked while the body is on its way, and this node's own state may have been behind. */
    void checkNotRevoked() {
        if (trustedTokenHash != null) {
            var _ = inForce(authenticator.known(trustedTokenHash));
        }
    }

    Grant inForce(Read<Grant> read) {
        return switch (read) {
            case Read.Found<Grant>(Grant grant) -> grant;
            case Read.Missing<Grant> _ -> throw Authenticator.unknownToken();
            case Read.Unavailable<Grant>(String cause) -> throw notNow.apply(cause);
        };
    }
}
