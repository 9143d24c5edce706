package ringwatch.cluster.ledger;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Signature;

/** The tokens that the log has granted. Changed by the front loop, and read anywhere. */
final class Grants {
    /** It decides which tokens are in force, so it is part of the format. */
    private static final int MAX_SESSIONS_OF_ONE_NAME = 8;

    /** So is this. Sessions have their own bounds. */
    private static final int MAX_TOKENS = 10_000;

    final SignIns signIns;

    private volatile Map<String, Grant> byHash = Map.of();
    private volatile Map<String, List<Grant>> byId = Map.of();
    private long firstExpiryMicros;

    Grants(List<Grant> state, SignIns.@Nullable State ofSignIns) {
        signIns = new SignIns(ofSignIns);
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
        return behind(signature).anyMatch(Grant::disabled);
    }

    Optional<String> wantOfRoom(List<Event> events) {
        long further =
                events.stream().filter(Event.TokenGranted.class::isInstance).count();
        return further > 0
                        && byHash.values().stream()
                                                .filter(grant -> !grant.isSession())
                                                .count()
                                        + further
                                > MAX_TOKENS
                ? Optional.of(
                        String.format(Locale.ROOT, "a cluster has at most %,d tokens. Revoke some first", MAX_TOKENS))
                : Optional.empty();
    }

    boolean isOfBank(Signature signature) {
        return behind(signature).anyMatch(grant -> !grant.role().isStaff());
    }

    private Stream<Grant> behind(Signature signature) {
        return Stream.ofNullable(signature.tokenId()).flatMap(id -> byId.getOrDefault(id, List.of()).stream());
    }

    /** Null stands for the token of the cluster's folder. Any other must be in force. */
    Grant of(@Nullable String tokenHash) {
        return tokenHash == null
                ? new Grant("", Signature.FOLDER, Grant.Role.ADMIN)
                : inForce(tokenHash).orElseThrow();
    }

    Signature sign(@Nullable String tokenHash, long atMicros) {
        var grant = of(tokenHash);
        return new Signature(grant.name(), tokenHash == null ? null : grant.id(), atMicros, null, grant.isSession());
    }

    /** A sign-in as it is saved, under its person's lasting name. */
    Event named(Event.SignedIn signIn, int format) {
        Predicate<String> isOfCluster =
                name -> LogRule.RESERVES_OWN_NAMES.holdsIn(format) && Signature.isOfCluster(name);
        var name = signIns.knownName(signIn)
                .filter(isOfCluster.negate())
                .orElseGet(() -> signIns.newName(signIn, isOfCluster.or(this::isNoPersons)));
        var session = signIn.session().named(name);
        return new Event.SignedIn(session, signIn.subject(), signIn.providerPosition());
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

    void note(Saved saved) {
        signIns.note(saved);
        switch (saved.event()) {
            case Event.TokenGranted(var grant) -> set(Stream.concat(all().stream(), Stream.of(grant)));
            case Event.TokenEnabled(var hash) ->
                set(all().stream().map(grant -> grant.tokenHash().equals(hash) ? grant.withDisabled(false) : grant));
            case Event.TokenRevoked(var hash) -> remove(hash);
            case Event.SignedIn signIn -> open(signIn.session());
            case Event.SignedOut(var hash) -> remove(hash);
            case Event.ProviderChanged _ -> set(all().stream().filter(grant -> !grant.isSession()));
            case Event.Payment _,
                    Event.Reference _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Handling _,
                    Event.Upkeep _ -> {}
        }
    }

    /** Of the tokens from before a batch, the sessions that a sign-in or a change of the provider has ended. */
    List<Grant> displacedBy(List<Saved> batch, Collection<Grant> before) {
        return batch.stream()
                        .map(Saved::event)
                        .anyMatch(event -> event instanceof Event.SignedIn || event instanceof Event.ProviderChanged)
                ? before.stream()
                        .filter(grant -> grant.isSession() && !byHash.containsKey(grant.tokenHash()))
                        .toList()
                : List.of();
    }

    private boolean isNoPersons(String name) {
        var banks = byHash.values().stream()
                .filter(grant -> grant.role() == Grant.Role.BANK)
                .map(Grant::name);
        return Stream.concat(Stream.of(Signature.FOLDER, Signature.EXPIRY), banks)
                .anyMatch(name::equalsIgnoreCase);
    }

    /** It ends her oldest session if she has too many, and those of a role that is no longer hers. */
    private void open(Grant session) {
        var hers = all().stream()
                .filter(grant -> grant.isSession() && grant.name().equals(session.name()))
                .toList();
        var kept = hers.reversed().stream()
                .filter(grant -> grant.role() == session.role())
                .limit(MAX_SESSIONS_OF_ONE_NAME - 1)
                .toList();
        set(Stream.concat(
                all().stream().filter(grant -> !hers.contains(grant) || kept.contains(grant)), Stream.of(session)));
    }

    private void remove(String tokenHash) {
        set(all().stream().filter(grant -> !grant.tokenHash().equals(tokenHash)));
    }

    private void set(Stream<Grant> grants) {
        byHash = grants.collect(
                Collectors.toMap(Grant::tokenHash, grant -> grant, (first, _) -> first, LinkedHashMap::new));
        byId = byHash.values().stream().collect(Collectors.groupingBy(Grant::id));
        firstExpiryMicros = all().stream().mapToLong(Grants::expiryOf).min().orElse(Long.MAX_VALUE);
    }

    private static long expiryOf(Grant grant) {
        return grant.expiresMicros() == 0 ? Long.MAX_VALUE : grant.expiresMicros();
    }
}
