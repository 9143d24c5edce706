package ringwatch.store.reference;

import com.esotericsoftware.kryo.io.Input;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts;
import ringwatch.store.reference.Versions.Kind;
import ringwatch.store.reference.Versions.Owner;
import ringwatch.store.reference.Versions.Topic;

/** Reads reference facts back as the events that made them, for an upgrade that has to store those anew. */
public final class StoredEvents {
    private record Details(
            @Nullable Name customer,
            @Nullable String bank,
            @Nullable String country) {}

    private static final Codec<Details> DETAILS = Codec.of(Details.class);
    private static final Codec<Owner> OWNER = Codec.of(Owner.class);
    private static final Codec<Topic> TOPIC = Codec.of(Topic.class);

    private StoredEvents() {}

    /** Each event is given for one of its facts, and its others give none. */
    public static Optional<Saved> of(byte[] key, byte[] value) {
        var in = new Input(key);
        var owner = OWNER.read(in);
        var topic = TOPIC.read(in);
        var name = topic.name();
        boolean removed = value.length > 0;
        var event = switch (owner) {
            case Owner.Account _
            when topic.kind() == Kind.ROW -> {
                var row = DETAILS.decode(value);
                yield new Event.Account(name, row.customer, row.bank, row.country);
            }
            case Owner.Account _ when topic.kind() == Kind.TRUSTED -> new Event.Flagged(name, Flag.TRUSTED, removed);
            case Owner.Account _ ->
                new Event.Flagged(name, topic.kind() == Kind.MULE ? Flag.MULE : Flag.EXEMPT_ACCOUNT, removed);
            case Owner.Customer(var customer)
            when topic.kind() == Kind.IDENTIFIER -> new Event.Identifier(customer, name, removed);
            case Owner.Identifier _
            when topic.kind() == Kind.EXEMPT -> new Event.Flagged(name, Flag.EXEMPT_IDENTIFIER, removed);
            default -> null;
        };
        return event == null ? Optional.empty() : Optional.of(new Saved(~FactKey.number(key), event));
    }

    /** For a fact of a flag or an identifier: whether each of its versions through a position sets it, newest first. */
    public static SequencedMap<Long, Boolean> versionsOf(Facts facts, Fact fact, long through) {
        var stem = Arrays.copyOf(fact.key(), fact.key().length - Long.BYTES);
        var versions = new LinkedHashMap<Long, Boolean>();
        facts.scan(fact.shard(), fact.table(), stem, FactKey.of(stem, ~through), (key, value) -> {
            versions.put(~FactKey.number(key), value.length == 0);
            return true;
        });
        return versions;
    }

    /** The same fact, as an event at another position would make it. */
    public static Fact at(Fact fact, long position) {
        var stem = Arrays.copyOf(fact.key(), fact.key().length - Long.BYTES);
        return new Fact(fact.shard(), fact.table(), FactKey.of(stem, ~position), fact.value());
    }
}
