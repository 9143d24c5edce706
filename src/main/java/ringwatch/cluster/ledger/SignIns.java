package ringwatch.cluster.ledger;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Provider;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Signature;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;

/**
 * The provider, and the name of each person who has signed in through it. A person keeps her first name whatever the provider
 * calls her later, or she could approve her own request under a new one. Changed by the front loop.
 */
public final class SignIns {
    /** It decides which batches are saved, so it is part of the format. */
    private static final int MAX_PEOPLE = 20_000;

    /** A provider, and the position that set it. */
    public record Setting(Provider provider, long position) {}

    public record Person(String subject, String name) {}

    /** The sessions that a restore has ended are named by their hashes, until the log has their ends. */
    public record State(
            Setting setting, List<Person> people, @Since(5) List<String> endedByRestore) {
        /** The provider may have been replaced since the backup, so it waits for an admin as the tokens do. */
        State restored(List<String> sessions) {
            return new State(
                    new Setting(setting.provider.withEnabled(false), setting.position),
                    people,
                    Stream.concat(endedByRestore.stream(), sessions.stream()).toList());
        }
    }

    private final Map<String, Person> bySubject = new LinkedHashMap<>();
    private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private volatile @Nullable Setting setting;
    private List<String> endedByRestore = List.of();

    SignIns(@Nullable State state) {
        if (state != null) {
            setting = state.setting;
            endedByRestore = state.endedByRestore;
            state.people.forEach(this::add);
        }
    }

    /** Tells one provider's settings from another's. */
    static long digestOf(Provider provider) {
        return ByteBuffer.wrap(Digests.sha256(Codec.of(Provider.class).encode(provider)))
                .getLong();
    }

    @Nullable
    State state() {
        var now = setting;
        return now == null ? null : new State(now, List.copyOf(bySubject.values()), endedByRestore);
    }

    List<String> takeEndedByRestore() {
        var ended = endedByRestore;
        endedByRestore = List.of();
        return ended;
    }

    /** Any thread may ask. */
    Optional<Setting> setting() {
        return Optional.ofNullable(setting);
    }

    Optional<String> objectionTo(Event.SignedIn signIn) {
        var now = setting;
        if (now == null || !now.provider.enabled() || now.position != signIn.providerPosition()) {
            return Optional.of("the provider was changed meanwhile. Sign in again");
        }
        return bySubject.size() >= MAX_PEOPLE && !bySubject.containsKey(signIn.subject())
                ? Optional.of("at most " + MAX_PEOPLE + " people can sign in through one provider")
                : Optional.empty();
    }

    Optional<String> knownName(Event.SignedIn signIn) {
        return Optional.ofNullable(bySubject.get(signIn.subject())).map(Person::name);
    }

    /** A newcomer whose name is taken gets a number after it. */
    String newName(Event.SignedIn signIn, Predicate<String> isReserved) {
        var name = signIn.session().name();
        for (int number = 2; names.contains(name) || isReserved.test(name); number++) {
            name = Signature.namesake(signIn.session().name(), number);
        }
        return name;
    }

    /** A token that has no person's name may belong to the very person who is signed in. */
    Optional<String> barToPairing(Signature asker, Grant answerer) {
        if (asker.bySession() == answerer.isSession()
                || asker.isOfFolder()
                || answerer.tokenHash().isEmpty()) {
            return Optional.empty();
        }
        var ofToken = asker.bySession() ? answerer.name() : asker.who();
        return names.contains(ofToken)
                ? Optional.empty()
                : Optional.of("nobody has signed in as " + ofToken
                        + ", so that token and the session may be one person's. It needs two sessions or two tokens");
    }

    void note(Saved saved) {
        switch (saved.event()) {
            case Event.SignedIn signIn ->
                add(new Person(signIn.subject(), signIn.session().name()));
            case Event.ProviderChanged(var provider) -> {
                if (setting()
                        .filter(old -> old.provider.hasSubjectsOf(provider))
                        .isEmpty()) {
                    bySubject.clear();
                    names.clear();
                }
                setting = new Setting(provider, saved.position());
            }
            case Event.Payment _,
                    Event.Reference _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.SignedOut _,
                    Event.Handling _,
                    Event.Upkeep _ -> {}
        }
    }

    private void add(Person person) {
        bySubject.put(person.subject, person);
        names.add(person.name);
    }
}
