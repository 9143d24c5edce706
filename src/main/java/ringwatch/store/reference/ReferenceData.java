package ringwatch.store.reference;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;
import ringwatch.store.Countries;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts;
import ringwatch.store.Numberings;
import ringwatch.store.reference.Versions.Kind;
import ringwatch.store.reference.Versions.Owner;
import ringwatch.store.reference.Versions.Topic;

/** Writes and reads reference data. Each read is for the shard of its first argument, and safe from any thread. */
public final class ReferenceData {
    /** The most names that one page looks at. */
    public static final int PAGE_NAMES = 512;

    private record Details(
            @Nullable Name customer,
            @Nullable String bank,
            @Nullable String country) {}

    private static final Codec<Details> DETAILS = Codec.of(Details.class);
    private static final byte[] SET = FactKey.NONE;
    private static final byte[] REMOVED = {0};

    private final Keys keys;
    private final Versions versions;

    public ReferenceData(Keys keys, Facts facts) {
        this.keys = keys;
        this.versions = new Versions(facts);
    }

    /** The facts that an event makes, on all shards. */
    public static List<Fact> factsOf(Keys keys, Saved saved) {
        var facts = new ArrayList<Fact>();
        addFacts(keys, saved, _ -> true, facts);
        return facts;
    }

    /** Makes only the facts of the wanted shards. */
    public static void addFacts(Keys keys, Saved saved, IntPredicate wanted, List<Fact> facts) {
        var maker = new Maker(keys, saved.position(), wanted, facts);
        switch (saved.event()) {
            case Event.Account row -> maker.row(row);
            case Event.Identifier(Name customer, Name identifier, boolean remove) -> {
                maker.ofCustomer(customer, new Topic(Kind.IDENTIFIER, identifier), valueOf(remove));
                maker.ofIdentifier(identifier, new Topic(Kind.HOLDER, customer), valueOf(remove));
            }
            case Event.Flagged flagged -> maker.flag(flagged);
            case Event.Numbered numbered -> {
                if (wanted.test(keys.shard(numbered.numbering().account()))) {
                    facts.add(Numberings.factOf(keys, saved.position(), numbered));
                }
            }
            case Event.HighRisk change -> {
                var fact = Countries.factOf(saved.position(), change);
                if (wanted.test(fact.shard())) {
                    facts.add(fact);
                }
            }
            // The writer or the ledger keeps these.
            case Event.Payment _,
                    Event.RulesChanged _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.Operated _,
                    Event.MemberChanged _,
                    Event.OutcomeTold _,
                    Event.Acted _,
                    Event.RetentionChanged _,
                    Event.Forgot _,
                    Event.Condition _,
                    Event.Traced _,
                    Event.ImportBegan _,
                    Event.ImportEnded _ -> {}
        }
    }

    public AccountState account(Name account, Span span) {
        long key = keys.key(account);
        var rows = new ArrayList<Event.Account>(1);
        FlagState[] flags = {FlagState.NEVER_SET, FlagState.NEVER_SET, FlagState.NEVER_SET};
        versions.scan(keys.shard(key), new Owner.Account(key), null, span, (topic, position, value) -> {
            if (topic.name().equals(account) && topic.kind() == Kind.ROW) {
                var details = DETAILS.decode(value);
                rows.add(new Event.Account(account, details.customer(), details.bank(), details.country()));
            } else if (topic.name().equals(account)) {
                int flag = topic.kind() == Kind.MULE ? 0 : topic.kind() == Kind.EXEMPT ? 1 : 2;
                flags[flag] = flags[flag].orNewer(new FlagState(isSet(value), position));
            }
            return true;
        });
        return new AccountState(rows, flags[0], flags[1], flags[2].set());
    }

    /** Where its mule flag was last removed, through a position. It is 0 if it never was. */
    public long lastClearing(Name account, long position) {
        long key = keys.key(account);
        var wanted = new Topic(Kind.MULE, account);
        long[] found = {0};
        versions.scan(keys.shard(key), new Owner.Account(key), wanted, new Span(0, position), (topic, at, value) -> {
            found[0] = topic.equals(wanted) && !isSet(value) ? at : 0;
            return topic.equals(wanted) && found[0] == 0;
        });
        return found[0];
    }

    public FlagState lastMuleChange(Name account, long position) {
        return lastChange(new Topic(Kind.MULE, account), position);
    }

    public FlagState lastExemptionChange(Name account, long position) {
        return lastChange(new Topic(Kind.EXEMPT, account), position);
    }

    /** It passes over the events that only repeated the flag's value. */
    private FlagState lastChange(Topic wanted, long position) {
        long key = keys.key(wanted.name());
        FlagState[] oldest = {FlagState.NEVER_SET};
        boolean[] wasEverSet = {false};
        versions.scan(keys.shard(key), new Owner.Account(key), wanted, new Span(0, position), (topic, at, value) -> {
            if (!topic.equals(wanted)) {
                return false;
            }
            wasEverSet[0] |= isSet(value);
            boolean isSame = oldest[0].since() == 0 || oldest[0].set() == isSet(value);
            oldest[0] = isSame ? new FlagState(isSet(value), at) : oldest[0];
            return isSame;
        });
        return wasEverSet[0] ? oldest[0] : FlagState.NEVER_SET;
    }

    public Event.@Nullable Account row(Name account, long position) {
        return account(account, Span.at(position)).row();
    }

    public boolean isExempt(Name account, long position) {
        return account(account, Span.at(position)).exempt().set();
    }

    /** The exempt accounts that have this key. Another account, which is not exempt, may have it too. */
    public List<Name> exemptAccounts(long key, long position) {
        return page(keys.shard(key), new Owner.Account(key), Kind.EXEMPT, null, Span.at(position), Integer.MAX_VALUE)
                .names();
    }

    /** Likewise. */
    public Names trustedAccounts(long key, long position) {
        return page(keys.shard(key), new Owner.Account(key), Kind.TRUSTED, null, Span.at(position), Integer.MAX_VALUE);
    }

    /** Every account that a row ever gave to the customer. Only its own row tells whether that still holds. */
    public Names accountsOf(Name customer, @Nullable Name from, long position) {
        return page(
                keys.shard(customer), new Owner.Customer(customer), Kind.ACCOUNT, from, Span.at(position), PAGE_NAMES);
    }

    public Names identifiersOf(Name customer, @Nullable Name from, Span span) {
        return page(keys.shard(customer), new Owner.Customer(customer), Kind.IDENTIFIER, from, span, PAGE_NAMES);
    }

    public Names holdersOf(Name identifier, @Nullable Name from, Span span, int limit) {
        return page(keys.shard(identifier), new Owner.Identifier(identifier), Kind.HOLDER, from, span, limit);
    }

    /** Every change of the shard's mule flags through a position, and its reports, each account's newest first. A page's last may be a repeat. */
    public EventPage muleFlags(int shard, byte[] from, long position, int limit) {
        return versions.page(shard, new Owner.Shard(), from, position, limit, (key, value) -> {
            var topic = Versions.topicOf(key);
            return switch (topic.kind()) {
                case MULE -> new Event.Flagged(topic.name(), Flag.MULE, !isSet(value));
                case REPORT -> Reports.eventIn(value);
                case ROW, EXEMPT, ACCOUNT, IDENTIFIER, HOLDER, SAMPLE, TRUSTED -> null;
            };
        });
    }

    /** The same for the rows and exemptions of all its accounts. A page looks at {@code limit} facts, wanted or not. */
    public EventPage rowsAndExemptions(int shard, byte[] from, long position, int limit, Predicate<Event> wanted) {
        return versions.page(
                shard,
                new Owner.Account(0),
                from,
                position,
                limit,
                (key, value) -> StoredEvents.of(key, value)
                        .map(Saved::event)
                        .filter(event ->
                                !(event instanceof Event.Flagged flagged && flagged.flag() != Flag.EXEMPT_ACCOUNT)
                                        && wanted.test(event))
                        .orElse(null));
    }

    public FlagState exemption(Name identifier, long position) {
        return stateOf(identifier, new Topic(Kind.EXEMPT, identifier), position);
    }

    public boolean isHeldBy(Name identifier, Name customer, long position) {
        return stateOf(identifier, new Topic(Kind.HOLDER, customer), position).set();
    }

    private FlagState stateOf(Name identifier, Topic wanted, long position) {
        FlagState[] state = {FlagState.NEVER_SET};
        var owner = new Owner.Identifier(identifier);
        versions.scan(keys.shard(identifier), owner, wanted, Span.at(position), (topic, since, value) -> {
            if (topic.equals(wanted)) {
                state[0] = new FlagState(isSet(value), since);
            }
            return false;
        });
        return state[0];
    }

    private Names page(int shard, Owner owner, Kind kind, @Nullable Name from, Span span, int limit) {
        var wasSet = new LinkedHashMap<Name, Boolean>();
        var next = new ArrayList<Name>(1);
        var first = new Topic(kind, from == null ? new Name(FactKey.NONE) : from);
        versions.scan(shard, owner, first, span, (topic, _, value) -> {
            if (topic.kind() != kind) {
                return false;
            } else if (wasSet.size() == limit && !wasSet.containsKey(topic.name())) {
                next.add(topic.name());
                return false;
            }
            wasSet.merge(topic.name(), isSet(value), Boolean::logicalOr);
            return true;
        });
        var names = wasSet.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey);
        return new Names(names.toList(), next.isEmpty() ? null : next.getFirst());
    }

    private static byte[] valueOf(boolean remove) {
        return remove ? REMOVED : SET;
    }

    private static boolean isSet(byte[] value) {
        return value.length == 0;
    }

    /** Makes the facts of the event at one position. */
    private record Maker(Keys keys, long position, IntPredicate wanted, List<Fact> facts) {
        void row(Event.Account row) {
            if (wanted.test(keys.shard(row.account()))) {
                var details = DETAILS.encode(new Details(row.customer(), row.bank(), row.country()));
                ofAccount(new Topic(Kind.ROW, row.account()), details);
            }
            if (row.customer() != null) {
                ofCustomer(row.customer(), new Topic(Kind.ACCOUNT, row.account()), SET);
            }
        }

        void flag(Event.Flagged flagged) {
            var subject = flagged.subject();
            var value = valueOf(flagged.remove());
            switch (flagged.flag()) {
                case TRUSTED -> ofAccount(new Topic(Kind.TRUSTED, subject), value);
                case MULE -> {
                    var topic = new Topic(Kind.MULE, subject);
                    ofAccount(topic, value);
                    add(keys.shard(subject), new Owner.Shard(), topic, value);
                }
                case EXEMPT_ACCOUNT -> ofAccount(new Topic(Kind.EXEMPT, subject), value);
                case EXEMPT_IDENTIFIER -> ofIdentifier(subject, new Topic(Kind.EXEMPT, subject), value);
            }
        }

        void ofAccount(Topic topic, byte[] value) {
            long key = keys.key(topic.name());
            add(keys.shard(key), new Owner.Account(key), topic, value);
        }

        void ofCustomer(Name customer, Topic topic, byte[] value) {
            add(keys.shard(customer), new Owner.Customer(customer), topic, value);
        }

        void ofIdentifier(Name identifier, Topic topic, byte[] value) {
            add(keys.shard(identifier), new Owner.Identifier(identifier), topic, value);
        }

        void add(int shard, Owner owner, Topic topic, byte[] value) {
            if (wanted.test(shard)) {
                facts.add(Versions.fact(shard, owner, topic, position, value));
            }
        }
    }
}
