package ringwatch.cluster.ledger;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/**
 * What a batch sets, in threes: the hash of a thing, such as one flag of one account, that of its new value, and how many events
 * follow in the batch. Two batches contradict each other if they give one thing different values. Checkpoints store the hashes, so they are part of the format.
 */
final class Traces {
    static final int WIDTH = 3;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** The value of what only tells that its subject was acted on. It contradicts nothing. */
    private static final long TOUCHED = 0;

    /** No trace has this value, so it contradicts all. */
    private static final long UNTOUCHED = 1;

    private enum Kind {
        ACCOUNT,
        IDENTIFIER,
        FLAG,
        COUNTRY,
        RULE,
        RETENTION,
        STATE,
        ACTED_ON
    }

    /** Of accounts and identifiers, which come by the million. */
    final LongArrayList rows = new LongArrayList();

    final LongArrayList others = new LongArrayList();

    private final HashStream64 hash = HASHER.hashStream();
    private int eventsAfter;

    private Traces() {}

    static Traces of(Events events) {
        var traces = new Traces();
        for (int i = 0; i < events.size() && !(events instanceof Events.History); i++) {
            traces.eventsAfter = events.size() - 1 - i;
            traces.add(events.get(i));
            if (events instanceof Events.Plain(var plain) && plain.get(i) instanceof Event.Condition condition) {
                traces.addResolution(condition, plain.subList(i + 1, plain.size()));
            }
        }
        return traces;
    }

    /** What any action on this case or account contradicts, and any change of its flags. */
    static Traces untouched(Name subject) {
        var traces = new Traces();
        traces.put(traces.thing(Kind.ACTED_ON, subject).getAsLong(), UNTOUCHED);
        for (var flag : Flag.values()) {
            traces.put(traces.flag(subject, flag), UNTOUCHED);
        }
        return traces;
    }

    /** Tells the chunks of one file from all others. It is never 0. */
    static long sourceOf(Chunk chunk) {
        return HASHER.hashCharsToLong(chunk.fileDigest()) | 1;
    }

    /** The last value of each thing, but for those that contradict nothing. */
    static Long2LongOpenHashMap wishes(LongArrayList traces) {
        var wishes = new Long2LongOpenHashMap(traces.size() / WIDTH);
        for (int i = 0; i < traces.size(); i += WIDTH) {
            if (traces.getLong(i + 1) != TOUCHED) {
                wishes.put(traces.getLong(i), traces.getLong(i + 1));
            }
        }
        return wishes;
    }

    private void add(Event event) {
        switch (event) {
            case Event.Account(var account, var customer, var bank, var country) -> {
                long thing = thing(Kind.ACCOUNT, account).getAsLong();
                hash.reset().putByteArray(customer == null ? new byte[0] : customer.packed());
                put(
                        rows,
                        thing,
                        hash.putString(orEmpty(bank))
                                .putString(orEmpty(country))
                                .getAsLong());
            }
            case Event.Identifier(var customer, var identifier, boolean remove) ->
                put(
                        rows,
                        thing(Kind.IDENTIFIER, customer)
                                .putByteArray(identifier.packed())
                                .getAsLong(),
                        value(remove));
            case Event.Flagged(var subject, var flag, boolean remove) -> put(flag(subject, flag), value(remove));
            case Event.HighRisk(var country, boolean remove) ->
                put(thing(Kind.COUNTRY).putString(country).getAsLong(), value(remove));
            case Event.RulesChanged(var rules, var fields) ->
                fields.forEach(
                        field -> put(thing(Kind.RULE).putInt(field.ordinal()).getAsLong(), value(rules.get(field))));
            case Event.RetentionChanged(var retention) ->
                put(
                        thing(Kind.RETENTION).getAsLong(),
                        HASHER.hashLongLongToLong(retention.wantedEdgesMicros(), retention.recordsMicros()));
            case Event.Acted(var action) -> add(action);
            // None of these can be undone.
            case Event.Payment _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.Forgot _,
                    Event.Condition _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.Traced _ -> {}
        }
    }

    /** An action on an account comes with the flag that it sets. */
    private void add(Action action) {
        if (action.verb() != Action.Verb.NOTE && action.target() != Action.Target.TRANSFER) {
            put(thing(Kind.ACTED_ON, action.subject()).getAsLong(), TOUCHED);
            if (action.target() == Action.Target.CASE) {
                put(
                        thing(Kind.STATE, action.subject()).getAsLong(),
                        value(action.verb().ordinal()));
            }
        }
    }

    /** A release or rejection touches its transfer's cases, which its condition names. One that failed is no longer there. */
    private void addResolution(Event.Condition condition, List<Event> following) {
        if (!following.isEmpty()
                && following.getFirst() instanceof Event.Acted(var action)
                && action.verb().resolvesTransfer()) {
            condition.unchanged().forEach(name -> put(thing(Kind.ACTED_ON, name).getAsLong(), TOUCHED));
        }
    }

    private void put(long thing, long value) {
        put(others, thing, value);
    }

    private void put(LongArrayList traces, long thing, long value) {
        traces.add(thing);
        traces.add(value);
        traces.add(eventsAfter);
    }

    private long flag(Name subject, Flag flag) {
        return thing(Kind.FLAG, subject).putInt(flag.ordinal()).getAsLong();
    }

    private HashStream64 thing(Kind kind, Name name) {
        return thing(kind).putByteArray(name.packed());
    }

    private HashStream64 thing(Kind kind) {
        return hash.reset().putInt(kind.ordinal());
    }

    private static long value(boolean value) {
        return value(value ? 1 : 0);
    }

    private static long value(long value) {
        return HASHER.hashLongToLong(value);
    }

    private static String orEmpty(@Nullable String text) {
        return text == null ? "" : text;
    }
}
