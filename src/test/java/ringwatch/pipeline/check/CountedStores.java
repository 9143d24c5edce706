package ringwatch.pipeline.check;

import java.util.List;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Facts;
import ringwatch.store.Selection;
import ringwatch.store.Table;

/** A node's stores, which count what is read from them. */
public final class CountedStores implements Edges, Facts {
    public long edgesRead;
    /** The most edges that one call gave. */
    public long longestRead;
    /** Each get and each iterator is one. */
    public long factReads;

    private final Edges edges;
    private final Facts facts;

    public CountedStores(Edges edges, Facts facts) {
        this.edges = edges;
        this.facts = facts;
    }

    @Override
    public Slice slice(Band band, int limit, long position) {
        var slice = edges.slice(band, limit, position);
        count(slice.edges().length / Slice.STRIDE);
        return slice;
    }

    @Override
    public List<Edge> select(Selection selection, long position) {
        var found = edges.select(selection, position);
        count(found.size());
        return found;
    }

    @Override
    public boolean scan(long account, Direction direction, long position, Edges.Visitor visitor) {
        long[] seen = {0};
        boolean whole = edges.scan(account, direction, position, (other, amount, time, ref) -> {
            seen[0]++;
            return visitor.visit(other, amount, time, ref);
        });
        count(seen[0]);
        return whole;
    }

    @Override
    public Pass open(long account, long position) {
        var pass = edges.open(account, position);
        return (most, visitor) -> {
            long[] seen = {0};
            boolean more = pass.advance(most, (other, amount, time, ref) -> {
                seen[0]++;
                return visitor.visit(other, amount, time, ref);
            });
            count(seen[0]);
            return more;
        };
    }

    @Override
    public long degree(long account, Direction direction) {
        return edges.degree(account, direction);
    }

    @Override
    public byte[] get(int shard, Table table, byte[] key) {
        factReads++;
        return facts.get(shard, table, key);
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Facts.Visitor visitor) {
        factReads++;
        facts.scan(shard, table, prefix, from, visitor);
    }

    private void count(long read) {
        edgesRead += read;
        longestRead = Math.max(longestRead, read);
    }
}
