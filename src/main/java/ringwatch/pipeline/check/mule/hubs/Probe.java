package ringwatch.pipeline.check.mule.hubs;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.mule.filter.AccountTable;
import ringwatch.pipeline.check.mule.filter.MuleNeighbours;
import ringwatch.pipeline.check.mule.filter.WantedKeys;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * Asks for an account's transfers that may lead to a mule. Answers that are sure give them newest first.
 *
 * @param target if given, only transfers with this key at the far end are wanted. Otherwise, those with a neighbour of a mule
 * @param beforeRef only transfers with a lower {@link Ref} are wanted
 * @param spent in rising order, the keys at the far end that are not wanted after all
 * @param attempt how many answers came before, for this account
 * @param retry what the last answer said
 */
@WireId(510)
public record Probe(
        long account,
        @Nullable Long target,
        long forgottenThrough,
        long position,
        long beforeRef,
        long[] spent,
        int maxLeads,
        int attempt,
        Retry retry)
        implements Question<Probe.Leads> {

    /** How to ask again. */
    public enum Retry {
        /** Each question pays for a slice of the work. */
        AT_ONCE,
        /** The filter of the node that answered does not cover the position yet. */
        LATER,
        /** It takes a scan of a hub. */
        SLOWLY
    }

    /** {@code beforeRef} says where to go on: 0 if no lead is left, and unmoved if the node is unsure that it knows of all. */
    public record Leads(long[] refs, long beforeRef, Retry retry) {
        static final Leads NONE = new Leads(new long[0], 0, Retry.AT_ONCE);
    }

    /** As a target, this key also stands for those of all mules. A node that knows no format 5 takes it for itself alone. */
    public static final long ANY_MULE = Long.MIN_VALUE;

    public static final int ANY_MULE_FORMAT = 5;

    public static final int MOST_SPENT = 1024;
    public static final int LATER_LEADS = 256;

    private static final long[] NO_KEYS = {};
    static final int QUICK_ATTEMPTS = 16;
    private static final int LONGEST_PAUSE_MILLIS = 20;

    /** An answer may look at millions of keys. One that has many edges is judged again only after so many others. */
    private static final int MOST_JUDGED = 16_384;

    public static Probe first(long account, @Nullable Long target, Subject subject, int maxLeads) {
        long position = subject.position();
        return new Probe(
                account,
                target,
                subject.forgottenThrough(),
                position,
                Ref.of(position + 1, 0),
                NO_KEYS,
                maxLeads,
                0,
                Retry.AT_ONCE);
    }

    public Probe after(Leads leads, long[] spentKeys) {
        long[] sorted = target == null ? Arrays.stream(spentKeys).sorted().toArray() : NO_KEYS;
        return new Probe(
                account,
                target,
                forgottenThrough,
                position,
                leads.beforeRef,
                sorted,
                LATER_LEADS,
                attempt + 1,
                leads.retry);
    }

    /** The same, for the transfers in this range of positions. */
    public Probe between(long after, long through) {
        return new Probe(account, target, after, position, Ref.of(through + 1, 0), spent, maxLeads, attempt, retry);
    }

    @Override
    public Lane lane() {
        return retry == Retry.SLOWLY || (retry == Retry.AT_ONCE && attempt > QUICK_ATTEMPTS) ? Lane.SLOW : Lane.QUICK;
    }

    @Override
    public long delayNanos() {
        return retry == Retry.LATER ? Nanos.millis(Math.min((long) attempt * attempt, LONGEST_PAUSE_MILLIS)) : 0;
    }

    /** What its shard would answer, from the asker's own neighbours and a scan of all the account's edges at its position. */
    public Leads answerFrom(Consumer<Edges.Visitor> scan, MuleNeighbours neighbours) {
        var isLead = leadsTo(target == null ? neighbours : keysOf(target, neighbours.table()));
        var refs = new LongArrayList();
        scan.accept((other, _, _, ref) -> !wants(ref) || !isLead.test(other) || refs.add(ref));
        keepNewest(refs);
        return refs.isEmpty() ? Leads.NONE : answer(refs, true);
    }

    static WantedKeys keysOf(long target, AccountTable table) {
        return target == ANY_MULE ? new WantedKeys.Mules(table, target) : new WantedKeys.Only(target);
    }

    boolean wants(long ref) {
        return ref < beforeRef && !isForgotten(ref);
    }

    boolean isForgotten(long ref) {
        return Ref.position(ref) <= forgottenThrough;
    }

    /** For one answer. It remembers its verdicts, since one can take as long as the key's transfers with mules are many. */
    LongPredicate leadsTo(WantedKeys wanted) {
        return new LongPredicate() {
            private @Nullable Map<Long, Boolean> judged;

            @Override
            public boolean test(long key) {
                if (!wanted.everHas(key) || Arrays.binarySearch(spent, key) >= 0) {
                    return false;
                }
                judged = judged == null || judged.size() > MOST_JUDGED ? new HashMap<>() : judged;
                return judged.computeIfAbsent(key, _ -> wanted.has(key, forgottenThrough, position));
            }
        };
    }

    boolean isSettledBy(Leads leads) {
        return leads.beforeRef != beforeRef || (leads.refs.length > 0 && attempt == 0);
    }

    /** Leaves the newest {@code maxLeads}, newest first. */
    void keepNewest(LongArrayList refs) {
        refs.unstableSort(LongComparators.OPPOSITE_COMPARATOR);
        refs.size(Math.min(refs.size(), maxLeads));
    }

    /** From no more than {@code maxLeads} refs, newest first. */
    Leads answer(LongArrayList refs, boolean isSure) {
        long rest = refs.size() < maxLeads ? 0 : refs.getLong(refs.size() - 1);
        return new Leads(refs.toLongArray(), isSure ? rest : beforeRef, Retry.AT_ONCE);
    }

    Leads unanswered(Retry how) {
        return new Leads(new long[0], beforeRef, how);
    }
}
