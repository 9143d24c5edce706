package ringwatch.pipeline.check.trail;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import ringwatch.base.model.Saved;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.reference.ReferenceData;
import ringwatch.tools.generate.Part;

/** The reference data of {@code meridian} in a real store, kept in a folder between runs, beside the transfers of its graph. */
final class MeridianFacts implements Facts, AutoCloseable {
    private static final int BATCH = 10_000;

    private final MeridianGraph graph;
    private final FactFolder store;

    MeridianFacts(MeridianGraph graph, Path folder) {
        this.graph = graph;
        this.store = FactFolder.open(folder, 512L << 20);
        if (store.readLabel().isEmpty()) {
            long before = 0;
            for (var part : List.of(Part.HIGH_RISK, Part.ACCOUNTS, Part.IDENTIFIERS, Part.FLAGS)) {
                load(part, before);
                before += graph.meridian.size(part);
            }
            store.label(FactKey.NONE);
            store.flush();
        }
    }

    @Override
    public byte[] get(int shard, Table table, byte[] key) {
        return table == Table.TRANSFERS ? graph.get(shard, table, key) : store.get(shard, table, key);
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        store.scan(shard, table, prefix, from, visitor);
    }

    @Override
    public void close() {
        store.close();
    }

    /** Its rows share their positions with the first transfers of history, which no check notices. */
    private void load(Part part, long positionBefore) {
        long size = graph.meridian.size(part);
        LongStream.range(0, Math.ceilDiv(size, BATCH)).parallel().forEach(batch -> {
            var facts = new ArrayList<FactStore.Fact>();
            for (long row = batch * BATCH; row < Math.min(size, (batch + 1) * BATCH); row++) {
                var saved = new Saved(positionBefore + row + 1, graph.meridian.event(part, row));
                ReferenceData.addFacts(graph.keys, saved, _ -> true, facts);
            }
            store.write(facts);
        });
    }
}
