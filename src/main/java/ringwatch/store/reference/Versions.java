package ringwatch.store.reference;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/**
 * The layout of reference facts. A key is an owner, a topic and the complement of a position, so all that is known of
 * one owner stands together, and each topic's versions run from newest to oldest.
 */
record Versions(Facts facts) {
    /** Whom facts are about. The order of the kinds is part of the stored format, as is that of {@link Kind}. */
    sealed interface Owner {
        /** All accounts with this key. */
        record Account(long key) implements Owner {}

        record Customer(Name name) implements Owner {}

        record Identifier(Name name) implements Owner {}

        /** The shard itself, which lists its mules, and its reported accounts. */
        record Shard() implements Owner {}

        /** It has the reports against an account, which would slow every read of that account's row. */
        @Since(6)
        record Payee(Name name) implements Owner {}
    }

    /** What a fact says of the name in its topic. */
    enum Kind {
        ROW,
        MULE,
        EXEMPT,
        ACCOUNT,
        IDENTIFIER,
        HOLDER,
        /** Only 0.1.0 wrote these, and nothing reads them. */
        SAMPLE,
        @Since(6)
        TRUSTED,
        @Since(6)
        REPORT
    }

    record Topic(Kind kind, Name name) {}

    interface Visitor {
        /** Returns whether to go on. */
        boolean visit(Topic topic, long position, byte[] value);
    }

    interface Match {
        boolean test(long position, boolean isSameValue);
    }

    /** Stepping over this many versions costs about as much as seeking past them. */
    private static final int MAX_STEPS = 16;

    private static final Codec<Owner> OWNER = Codec.of(Owner.class);
    private static final Codec<Topic> TOPIC = Codec.of(Topic.class);

    static FactStore.Fact fact(int shard, Owner owner, Topic topic, long position, byte[] value) {
        return new FactStore.Fact(shard, Table.REFERENCE, FactKey.of(keyOf(owner, topic), ~position), value);
    }

    /** Visits the versions in force in a span, topic by topic from {@code first} on, each topic's newest first. */
    void scan(int shard, Owner owner, @Nullable Topic first, Span span, Visitor visitor) {
        var prefix = OWNER.encode(owner);
        var walk = new Walk(prefix.length, span, visitor);
        byte[] from = first == null ? prefix : keyOf(owner, first);
        while (from != null) {
            facts.scan(shard, Table.REFERENCE, prefix, from, walk);
            from = walk.takeSeek();
        }
    }

    /** Visits all versions of one topic through a position, newest first. */
    void scanOne(int shard, Owner owner, Topic topic, long through, Visitor visitor) {
        var stem = keyOf(owner, topic);
        facts.scan(
                shard,
                Table.REFERENCE,
                stem,
                FactKey.of(stem, ~through),
                (key, value) -> visitor.visit(topic, ~FactKey.number(key), value));
    }

    /** Looks at up to {@code limit} facts of all owners of one kind. {@code event} gives null for one that is left out. */
    EventPage page(
            int shard,
            Owner kind,
            byte[] from,
            long position,
            int limit,
            BiFunction<byte[], byte[], @Nullable Event> event) {
        var events = new ArrayList<Saved>();
        byte[][] next = {FactKey.NONE};
        int[] left = {limit};
        byte[] prefix = {OWNER.encode(kind)[0]};
        facts.scan(shard, Table.REFERENCE, prefix, from.length == 0 ? prefix : from, (key, value) -> {
            if (left[0]-- == 0) {
                next[0] = key;
                return false;
            }
            long at = ~FactKey.number(key);
            var found = at <= position ? event.apply(key, value) : null;
            if (found != null) {
                events.add(new Saved(at, found));
            }
            return true;
        });
        return new EventPage(EventPage.withoutRepeats(events), next[0]);
    }

    /** The position of the newest version of a fact's topic, through the fact's position, that matches. It is 0 for none. */
    long newest(FactStore.Fact fact, Match match) {
        var stem = Arrays.copyOf(fact.key(), fact.key().length - Long.BYTES);
        long[] found = {0};
        facts.scan(fact.shard(), Table.REFERENCE, stem, fact.key(), (key, value) -> {
            long position = ~FactKey.number(key);
            found[0] = match.test(position, Arrays.equals(value, fact.value())) ? position : 0;
            return found[0] == 0;
        });
        return found[0];
    }

    static Topic topicOf(byte[] key) {
        var in = new Input(key);
        var _ = OWNER.read(in);
        return TOPIC.read(in);
    }

    private static byte[] keyOf(Owner owner, Topic topic) {
        var out = new Output(Codec.FIRST_BUFFER_BYTES, -1);
        OWNER.write(out, owner);
        TOPIC.write(out, topic);
        return out.toBytes();
    }

    /** Picks out the versions in force, and asks for a seek where a topic has many others. */
    private static final class Walk implements Facts.Visitor {
        private final int topicOffset;
        private final Span span;
        private final Visitor visitor;
        private byte[] finished = FactKey.NONE;
        private int steps;
        private byte @Nullable [] seek;

        Walk(int topicOffset, Span span, Visitor visitor) {
            this.topicOffset = topicOffset;
            this.span = span;
            this.visitor = visitor;
        }

        @Override
        public boolean visit(byte[] key, byte[] value) {
            var stem = Arrays.copyOf(key, key.length - Long.BYTES);
            long position = ~FactKey.number(key);
            if (Arrays.equals(stem, finished)) {
                return stepTowards(stem, 0);
            } else if (position > span.through()) {
                return stepTowards(stem, span.through());
            } else if (position <= span.from()) {
                finished = stem;
            }
            steps = 0;
            return visitor.visit(TOPIC.read(new Input(key, topicOffset, key.length - topicOffset)), position, value);
        }

        byte @Nullable [] takeSeek() {
            var taken = seek;
            seek = null;
            steps = 0;
            return taken;
        }

        private boolean stepTowards(byte[] stem, long position) {
            if (++steps > MAX_STEPS) {
                seek = FactKey.of(stem, ~position);
            }
            return seek == null;
        }
    }
}
