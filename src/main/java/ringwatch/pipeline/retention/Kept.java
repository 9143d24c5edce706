package ringwatch.pipeline.retention;

import org.jspecify.annotations.Nullable;
import org.rocksdb.Slice;
import ringwatch.base.model.Cutoff;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Erased;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.Ref;
import ringwatch.store.Table;

/** A node's stores without all that is forgotten, whether or not it is erased yet. Any thread may read. */
public final class Kept implements Facts {
    private final Facts facts;
    private final Cutoffs cutoffs;

    public Kept(Facts facts, Cutoffs cutoffs) {
        this.facts = facts;
        this.cutoffs = cutoffs;
    }

    /**
     * For a table whose keys end in a rising number, the highest that is forgotten. There is no default: a new table must
     * say how it forgets, here and in {@link Sweep}.
     */
    static long forgottenThrough(Table table, Cutoff cutoff) {
        return switch (table) {
            case SELF_PAYERS -> cutoff.edges();
            case TRANSFERS, ROWS, STRAY_IDS, ALIASES -> cutoff.records();
            case ROW_FEED, TIMEOUTS -> cutoff.rows();
            case ALERTS, WEAK_ALERTS, CASE_ALERTS, CASE_FEED -> cutoff.alerts();
            case IDS,
                    WORKLISTS,
                    TRANSFER_ALERTS,
                    TRANSFER_WEAK_ALERTS,
                    REFERENCE,
                    ACTIONS,
                    COUNTRIES,
                    CITATIONS,
                    OPENED_ALERTS,
                    CHANGES,
                    OUTCOMES,
                    OUTCOME_FEED,
                    RULES,
                    NUMBERINGS -> 0;
        };
    }

    @Override
    public Cutoff cutoff() {
        return cutoffs.latest();
    }

    @Override
    public Facts stored() {
        return facts;
    }

    /**
     * The key came from an edge, an id or a scan, so its fact is given even if it has been forgotten since. Throws
     * {@link Erased} if it is gone too.
     */
    @Override
    public byte @Nullable [] get(int shard, Table table, byte[] key) {
        var value = facts.get(shard, table, key);
        long forgotten = value == null ? forgottenThrough(table, cutoffs.latest()) : 0;
        if (forgotten > 0 && FactKey.number(key) <= forgotten) {
            throw new Erased();
        }
        return value;
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        long alerts = table == Table.WORKLISTS ? cutoffs.latest().alerts() : 0;
        facts.scan(
                shard,
                table,
                prefix,
                from,
                alerts == 0
                        ? visitor
                        : (key, value) -> Indexes.listsAlertThrough(key, alerts) || visitor.visit(key, value));
    }

    @Override
    public void scanNumbers(int shard, Table table, byte[] prefix, long after, long through, Visitor visitor) {
        facts.scanNumbers(
                shard, table, prefix, Math.max(after, forgottenThrough(table, cutoffs.latest())), through, visitor);
    }

    /** The edges for people to look at. A check does not use this, as it carries the cutoff of its own position. */
    public Edges of(Edges edges) {
        return new Edges() {
            @Override
            public Slice slice(Band band, int limit, long position) {
                return edges.slice(band.above(cutoffs.latest().edges()), limit, position);
            }

            @Override
            public boolean scan(long account, Direction direction, long position, Edges.Visitor visitor) {
                long forgotten = cutoffs.latest().edges();
                return edges.scan(
                        account,
                        direction,
                        position,
                        (other, amount, time, ref) ->
                                Ref.position(ref) <= forgotten || visitor.visit(other, amount, time, ref));
            }

            @Override
            public long degree(long account, Direction direction) {
                return edges.degree(account, direction);
            }
        };
    }
}
