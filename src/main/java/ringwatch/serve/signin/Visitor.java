package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNWANTED;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Provider;

/** Someone for whom the provider has vouched, and whose groups give her a role. */
public record Visitor(String subject, String name, Grant.Role role) {
    private static final List<String> USUAL_NAME_CLAIMS = List.of("preferred_username", "email", "sub");

    /** Leaves room for a namesake's number. */
    private static final int MAX_NAME_CHARS = 58;

    /** OpenID Connect Core, section 2. */
    private static final int MAX_SUBJECT_CHARS = 255;

    static Visitor of(Map<String, Object> claims, Provider provider) {
        var subject = String.valueOf(claims.get("sub"));
        if (subject.length() > MAX_SUBJECT_CHARS) {
            throw new SignInFailed(UNWANTED, "your subject has over " + MAX_SUBJECT_CHARS + " characters");
        }
        var name = nameIn(claims, provider);
        var role = provider.roleOf(groupsIn(claims, provider.groupsClaim()))
                .orElseThrow(() -> new SignInFailed(UNWANTED, name + " is in none of the groups that give a role"));
        return new Visitor(subject, name, role);
    }

    /** Some providers put little but the subject into an ID token. */
    static boolean lacksDetails(Map<String, Object> claims, Provider provider) {
        return at(claims, provider.groupsClaim()) == null
                || nameClaims(provider).stream().limit(2).allMatch(claim -> at(claims, claim) == null);
    }

    /** The address to which the claims refer in place of the groups, or empty. OpenID Connect Core, section 5.6.2. */
    static String sourceOfGroups(Map<String, Object> claims, Provider provider) {
        return text(at(claims, "_claim_names." + provider.groupsClaim()))
                .flatMap(source -> text(at(claims, "_claim_sources." + source + ".endpoint")))
                .orElse("");
    }

    private static List<String> nameClaims(Provider provider) {
        return provider.nameClaim() == null ? USUAL_NAME_CLAIMS : List.of(provider.nameClaim());
    }

    private static String nameIn(Map<String, Object> claims, Provider provider) {
        boolean isEmailUnproven = "false".equals(String.valueOf(claims.get("email_verified")));
        var name = nameClaims(provider).stream()
                .filter(claim -> !(isEmailUnproven && claim.equals("email")))
                .flatMap(claim -> text(at(claims, claim)).stream())
                .findFirst()
                .orElseThrow(() -> new SignInFailed(
                        UNWANTED,
                        "the provider gives you no claim " + provider.nameClaim() + ", or has not verified it"));
        int chars = Math.min(name.codePointCount(0, name.length()), MAX_NAME_CHARS);
        try {
            return Names.id("name", name.substring(0, name.offsetByCodePoints(0, chars)))
                    .replace(':', '-');
        } catch (BadInput _) {
            throw new SignInFailed(UNWANTED, "the provider calls you " + BadInput.shown(name) + ", which is no name");
        }
    }

    private static List<String> groupsIn(Map<String, Object> claims, String claim) {
        return switch (at(claims, claim)) {
            case List<?> groups -> groups.stream().map(String::valueOf).toList();
            case String group -> List.of(group);
            case null, default -> throw new SignInFailed(UNWANTED, whyNoGroups(claims, claim));
        };
    }

    private static String whyNoGroups(Map<String, Object> claims, String claim) {
        return at(claims, "_claim_names." + claim) == null
                ? "the provider lists no groups of yours in the claim " + claim
                : "the provider only says where to fetch the claim " + claim
                        + ", as for someone in too many groups. Have it send only this client's groups, or roles";
    }

    private static Optional<String> text(@Nullable Object value) {
        return value instanceof String text && !text.isBlank() ? Optional.of(text.strip()) : Optional.empty();
    }

    /** A dot leads into an object, unless a claim has the whole name. */
    private static @Nullable Object at(Map<?, ?> claims, String path) {
        int dot = path.indexOf('.');
        if (dot < 0 || claims.containsKey(path)) {
            return claims.get(path);
        }
        return claims.get(path.substring(0, dot)) instanceof Map<?, ?> inner
                ? at(inner, path.substring(dot + 1))
                : null;
    }
}
