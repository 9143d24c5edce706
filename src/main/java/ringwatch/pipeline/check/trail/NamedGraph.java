package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.store.Edges;

/** The graph with a number of its own for every name. It reads each edge's transfer, so it serves only when keys collide. */
final class NamedGraph implements Graph {
    private final Keys keys;
    private final Reader reader;
    private final List<Name> names = new ArrayList<>();
    private final Map<Name, Integer> numbers = new HashMap<>();

    NamedGraph(Keys keys, Reader reader) {
        this.keys = keys;
        this.reader = reader;
    }

    @Override
    public long number(Name account) {
        return numbers.computeIfAbsent(account, _ -> {
            names.add(account);
            return names.size() - 1;
        });
    }

    @Override
    public void list(List<Probe> probes, Consumer<List<Edges.Slice>> then) {
        var wanted = probes.stream().map(this::byKey).toList();
        reader.list(wanted, false, slices -> {
            reader.transfers(refsIn(slices), transfers -> {
                var inOrder = transfers.iterator();
                var named = new ArrayList<Edges.Slice>();
                for (int i = 0; i < probes.size(); i++) {
                    named.add(byName(probes.get(i).trail(), slices.get(i), inOrder));
                }
                then.accept(named);
            });
        });
    }

    private Name nameOf(Trail trail) {
        return names.get((int) trail.account);
    }

    private Wanted byKey(Probe probe) {
        var trail = probe.trail();
        return new Wanted(trail.band(keys.key(nameOf(trail))), probe.limit());
    }

    private static long[] refsIn(List<Edges.Slice> slices) {
        return slices.stream()
                .map(Edges.Slice::edges)
                .flatMapToLong(
                        edges -> IntStream.range(0, edges.length / STRIDE).mapToLong(edge -> edges[edge * STRIDE + 3]))
                .toArray();
    }

    /** Leaves out the edges of other accounts with the same key. */
    private Edges.Slice byName(Trail trail, Edges.Slice slice, Iterator<Transfer> transfers) {
        boolean forward = trail.heading == Heading.FORWARD;
        var edges = new LongArrayList();
        for (int i = 0; i < slice.edges().length; i += STRIDE) {
            var transfer = transfers.next();
            if (nameOf(trail).equals(forward ? transfer.payer() : transfer.payee())) {
                edges.add(number(forward ? transfer.payee() : transfer.payer()));
                edges.addElements(edges.size(), slice.edges(), i + 1, STRIDE - 1);
            }
        }
        return new Edges.Slice(edges.toLongArray(), slice.cut(), slice.remaining());
    }
}
