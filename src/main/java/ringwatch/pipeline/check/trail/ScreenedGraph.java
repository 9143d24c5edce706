package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Name;
import ringwatch.store.Edges;

/** The stored graph without the edges that lead to exempt accounts, so that no two trails meet at one. That doubles the rounds. */
record ScreenedGraph(KeyedGraph stored) implements Graph {
    @Override
    public long number(Name account) {
        return stored.number(account);
    }

    @Override
    public void list(List<Probe> probes, Consumer<List<Edges.Slice>> then) {
        stored.list(probes, slices -> {
            var ends = new LongLinkedOpenHashSet();
            for (var slice : slices) {
                for (int at = 0; at < slice.edges().length; at += STRIDE) {
                    ends.add(slice.edges()[at]);
                }
            }
            stored.reader()
                    .exemptAmong(
                            ends.toLongArray(),
                            exempt -> then.accept(slices.stream()
                                    .map(slice -> without(exempt, slice))
                                    .toList()));
        });
    }

    private static Edges.Slice without(LongSet ends, Edges.Slice slice) {
        var kept = new LongArrayList();
        for (int at = 0; at < slice.edges().length; at += STRIDE) {
            if (!ends.contains(slice.edges()[at])) {
                kept.addElements(kept.size(), slice.edges(), at, STRIDE);
            }
        }
        return new Edges.Slice(kept.toLongArray(), slice.cut(), slice.remaining());
    }
}
