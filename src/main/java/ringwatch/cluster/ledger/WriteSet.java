package ringwatch.cluster.ledger;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.ReasonRules;
import ringwatch.base.model.Rules;

/**
 * What a batch sets, in threes: the hash of a thing, such as one flag of one account, that of its new value, and how many events
 * follow in the batch. Two batches contradict each other if they give one thing different values. Checkpoints store the hashes, so they are part of the format.
 */
final class WriteSet {
    static final int WIDTH = 3;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** The value of what only tells that its subject was acted on. It contradicts nothing. */
    private static final long TOUCHED = 0;

    /** No write has this value, so it contradicts all. */
    private static final long READ = 1;

    private static final List<Flag> FLAGS = List.of(Flag.values());
    private static final long[] ALL_RULES = new WriteSet().allRules();

    private enum Kind {
        ACCOUNT,
        IDENTIFIER,
        FLAG,
        COUNTRY,
        RULE,
        RETENTION,
        STATE,
        ACTED_ON,
        ACTIONS,
        ANY_CASE,
        ANY_CONFIRMATION,
        NUMBERING,
        OUTCOMES,
        PROVIDER,
        HOLDERS,
        ANY_TEXT_RULE,
        REMARKS
    }

    /** Of accounts, identifiers and outcomes, which come by the million. */
    private final LongArrayList rows = new LongArrayList();

    final LongArrayList others = new LongArrayList();

    private final HashStream64 hash = HASHER.hashStream();
    private int eventsAfter;
    private boolean isReading;

    /** Imported rows, each of which makes one write once that is asked for. */
    private @Nullable Events unhashed;

    private @Nullable Events columns;

    private WriteSet() {}

    static WriteSet of(Events events) {
        var writes = new WriteSet();
        if (events instanceof ReferenceRows) {
            writes.unhashed = events;
        } else if (!events.isHistory()) {
            writes.addAll(events);
        }
        return writes;
    }

    /** With the further things that actions write since format 4, and requests since format 6. */
    static WriteSet of(Events events, Precondition precondition, int format) {
        var writes = of(events);
        writes.columns = writes.unhashed;
        if (events instanceof Events.Plain(var plain)) {
            boolean resolves = false;
            long flagged = 0;
            for (var event : plain) {
                if (event instanceof Event.Acted(var action)) {
                    thingsOf(action).forEach(writes::put);
                    if (LogRule.REMARKS_ARE_WRITTEN.holdsIn(format)) {
                        remarksOf(action).forEach(writes::put);
                    }
                    resolves |= action.verb().resolvesTransfer();
                } else if (event instanceof Event.Requested(var request)
                        && LogRule.REQUESTS_WRITE_THEIR_SUBJECT.holdsIn(format)) {
                    request.subject().ifPresent(writes::put);
                } else if (event instanceof Event.Flagged row
                        && !row.loosens()
                        && LogRule.REMARKS_ARE_WRITTEN.holdsIn(format)) {
                    flagged |= Thing.Remarks.on(row.subject()).buckets();
                }
            }
            writes.put(new Thing.Remarks(flagged));
            for (var read : precondition.reads()) {
                if (resolves && read instanceof Thing.CaseState(var id)) {
                    writes.put(new Thing.CaseWork(id));
                } else if (read instanceof Thing.Holders) {
                    writes.put(read);
                }
            }
        }
        return writes;
    }

    /** With what it read, only to be compared with others: a read conflicts with every write of its thing. */
    static WriteSet claimsOf(Events events, List<Thing> reads) {
        var claims = of(events);
        var _ = claims.rows();
        for (var read : reads) {
            if (read instanceof Thing.Row(var row)) {
                claims.add(row);
            }
        }
        claims.isReading = true;
        reads.forEach(claims::put);
        if (events instanceof Events.Plain(var plain) && reads.contains(new Thing.Removed())) {
            plain.stream().filter(Event::isRemoval).forEach(claims::add);
        }
        return claims;
    }

    /** Tells the chunks of one file from all others. It is never 0. */
    static long sourceOf(Chunk chunk) {
        return HASHER.hashCharsToLong(chunk.fileDigest()) | 1;
    }

    /** The last value of each thing, but for those that contradict nothing. */
    static Long2LongOpenHashMap lastValues(LongArrayList writes) {
        var values = new Long2LongOpenHashMap(writes.size() / WIDTH);
        for (int i = 0; i < writes.size(); i += WIDTH) {
            if (writes.getLong(i + 1) != TOUCHED) {
                values.put(writes.getLong(i), writes.getLong(i + 1));
            }
        }
        return values;
    }

    /** The batch, if it is of format 4 or later and all of one kind of {@link ReferenceRows}. */
    @Nullable
    Events columns() {
        return columns;
    }

    int rowCount() {
        return unhashed == null ? rows.size() / WIDTH : unhashed.size();
    }

    LongArrayList rows() {
        if (unhashed != null) {
            addAll(unhashed);
            unhashed = null;
        }
        return rows;
    }

    /** Once nothing more is added. */
    long[] rowWrites() {
        return allOf(rows());
    }

    long[] otherWrites() {
        return allOf(others);
    }

    private static long[] allOf(LongArrayList writes) {
        writes.trim();
        return writes.elements();
    }

    private void addAll(Events events) {
        for (int i = 0; i < events.size(); i++) {
            eventsAfter = events.size() - 1 - i;
            add(events.get(i));
            if (events instanceof Events.Plain(var plain) && plain.get(i) instanceof Event.Condition condition) {
                addResolution(condition, plain.subList(i + 1, plain.size()));
            }
        }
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
            case Event.Numbered row -> {
                var thing = thing(Kind.NUMBERING, row.numbering().account());
                for (var qualifier : row.numbering().qualifiers()) {
                    thing.putInt(qualifier.kind().ordinal()).putString(qualifier.value());
                }
                put(rows, thing.getAsLong(), value(row.isRemoval()));
            }
            case Event.RulesChanged(var rules, var fields) -> {
                fields.forEach(field -> put(rule(field), value(rules.get(field))));
                rules.texts().forEach(text -> put(rule(text.name()), text.digest()));
                if (!rules.texts().isEmpty()) {
                    // The ledger does not know their names, so a read of all rules cannot claim each.
                    touch(others, thing(Kind.ANY_TEXT_RULE));
                }
                rules.reasonRules().settings().forEach(setting -> put(rule(setting.name()), setting.digest()));
            }
            case Event.RetentionChanged(var retention) ->
                put(
                        thing(Kind.RETENTION).getAsLong(),
                        HASHER.hashStream()
                                .putLongs(retention.values().toArray())
                                .getAsLong());
            case Event.ProviderChanged(var provider) ->
                put(thing(Kind.PROVIDER).getAsLong(), SignIns.digestOf(provider));
            case Event.Acted(var action) -> add(action);
            case Event.OutcomeTold(var outcome) -> put(new Thing.Outcomes(outcome.transferPosition()));
            case Event.Requested(var request)
            when request.change().event() instanceof Event.OutcomeTold told -> add(told);
            // None of these can be undone.
            case Event.Payment _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.Operated _,
                    Event.MemberChanged _,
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

    /** In format 3, a release or rejection named its cases in a condition. One that failed is no longer there. */
    private void addResolution(Event.Condition condition, List<Event> following) {
        if (!following.isEmpty()
                && following.getFirst() instanceof Event.Acted(var action)
                && action.verb().resolvesTransfer()) {
            condition.unchanged().forEach(name -> put(thing(Kind.ACTED_ON, name).getAsLong(), TOUCHED));
        }
    }

    private static List<Thing> thingsOf(Action action) {
        var things = new ArrayList<Thing>(List.of(new Thing.Actions(action.target(), action.subject())));
        if (action.target() == Action.Target.CASE && action.verb() != Action.Verb.NOTE) {
            things.add(new Thing.AnyCase());
        }
        if (action.verb() == Action.Verb.CONFIRM) {
            things.add(new Thing.AnyConfirmation());
        }
        if (action.report() != null) {
            things.add(new Thing.Actions(
                    Action.Target.CASE, Name.of(action.report().caseId())));
        }
        if (action.opened() != null) {
            action.opened().cited().forEach(id -> things.add(new Thing.Actions(Action.Target.TRANSFER, id)));
        }
        return things;
    }

    /** A report is said of its payee too. */
    private static List<Thing> remarksOf(Action action) {
        if (action.target() == Action.Target.CASE || action.verb().resolvesTransfer()) {
            return List.of();
        }
        var own = Thing.Remarks.on(action.subject());
        var report = action.report();
        return report == null
                ? List.of(own)
                : List.of(
                        own,
                        Thing.Remarks.on(report.payee()),
                        new Thing.Actions(Action.Target.ACCOUNT, report.payee()));
    }

    private void put(Thing thing) {
        switch (thing) {
            case Thing.Flags(var account) -> FLAGS.forEach(flag -> put(flag(account, flag), TOUCHED));
            case Thing.CaseState(var id) -> touch(others, thing(Kind.STATE, id));
            case Thing.CaseWork(var id) -> touch(others, thing(Kind.ACTED_ON, id));
            case Thing.Actions(var target, var subject) ->
                touch(others, thing(Kind.ACTIONS, subject).putInt(target.ordinal()));
            case Thing.Holders holders -> touch(rows, thing(Kind.HOLDERS, holders.identifier()));
            case Thing.Remarks(long buckets) -> {
                for (long left = buckets; left != 0; left &= left - 1) {
                    touch(others, thing(Kind.REMARKS).putInt(Long.numberOfTrailingZeros(left)));
                }
            }
            case Thing.AnyCase _ -> touch(others, thing(Kind.ANY_CASE));
            case Thing.AnyConfirmation _ -> touch(others, thing(Kind.ANY_CONFIRMATION));
            case Thing.AllRules _ -> {
                for (long rule : ALL_RULES) {
                    put(rule, TOUCHED);
                }
                touch(others, thing(Kind.ANY_TEXT_RULE));
            }
            case Thing.Outcomes(long position) ->
                touch(rows, thing(Kind.OUTCOMES).putLong(position));
            // None has a hash of its own.
            case Thing.TransferRecord _, Thing.Removed _, Thing.Unlinked _, Thing.Alerts _, Thing.Row _ -> {}
        }
    }

    private long[] allRules() {
        return LongStream.concat(
                        Rules.Field.ALL.stream().mapToLong(this::rule),
                        ReasonRules.settingNames().mapToLong(this::rule))
                .toArray();
    }

    private void touch(LongArrayList writes, HashStream64 thing) {
        put(writes, thing.getAsLong(), TOUCHED);
    }

    private void put(long thing, long value) {
        put(others, thing, value);
    }

    private void put(LongArrayList writes, long thing, long value) {
        writes.add(thing);
        writes.add(isReading ? READ : value);
        writes.add(eventsAfter);
    }

    private long rule(Rules.Field field) {
        return thing(Kind.RULE).putInt(field.ordinal()).getAsLong();
    }

    private long rule(String name) {
        return thing(Kind.RULE).putString(name).getAsLong();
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
