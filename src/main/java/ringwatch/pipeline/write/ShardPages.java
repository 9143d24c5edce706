package ringwatch.pipeline.write;

import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/** Hands out a shard in pages. It keeps no state, so whoever is copying can go on at any other copy. */
public final class ShardPages {
    private static final int FIRST_PAGE_BYTES = 1 << 10;

    /** Where a page ends. Copies need not agree on it. */
    public record Size(int edges, int factBytes) {
        public static final Size USUAL = new Size(32_768, 500 << 10);
    }

    /** Asks for the next of a shard's edges at or below a position. */
    @WireId(215)
    public record EdgesFrom(long position, byte[] from) implements Question.Background<EdgePage> {}

    /** It lacks nothing that the cutoff set at position {@code erasedSince} keeps. */
    public record EdgePage(EdgeStore.Page edges, long erasedSince) {}

    /** Asks for the next facts of a table. */
    @WireId(216)
    public record FactsFrom(Table table, byte[] from) implements Question.Background<FactPage> {}

    /**
     * As whole as an {@link EdgePage}.
     *
     * @param next where the next page starts, or empty if this is the table's last
     */
    public record FactPage(SortedFacts facts, byte[] next, long erasedSince) {
        public boolean isLast() {
            return next.length == 0;
        }
    }

    private final EdgeStore edges;
    private final Facts facts;
    private final Cutoffs cutoffs;
    private final Size size;

    public ShardPages(GraphWriter.Stores stores, Size size) {
        this.size = size;
        this.edges = stores.edges();
        this.facts = stores.facts();
        this.cutoffs = stores.cutoffs();
    }

    public void serve(Answers answers) {
        answers.serve(
                EdgesFrom.class,
                EdgePage.class,
                (shard, ask) ->
                        new EdgePage(edges.page(shard, ask.position, ask.from, size.edges), cutoffs.erasedSince()));
        answers.serve(FactsFrom.class, FactPage.class, this::factPage);
    }

    public FactPage factPage(int shard, FactsFrom ask) {
        var page = new SortedFacts.Builder(FIRST_PAGE_BYTES);
        facts.scan(shard, ask.table, FactKey.NONE, ask.from, (key, value) -> {
            page.add(key, value);
            return page.bytes() < size.factBytes;
        });
        var next = page.bytes() < size.factBytes ? FactKey.NONE : FactKey.after(page.lastKey());
        return new FactPage(page.build(shard, ask.table), next, cutoffs.erasedSince());
    }
}
