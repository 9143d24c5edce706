package ringwatch.serve.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;

/**
 * One page of a shard: some of its edges, or some of its facts.
 *
 * @param erasedSince it lacks nothing that the cutoff set at this position keeps
 * @param next null after the last
 */
public record Part(
        EdgeStore.@Nullable Page edges,
        List<FactStore.Fact> facts,
        long erasedSince,
        @Nullable Cursor next) {
    public static final Sealed<Part> SEALED = new Sealed<>(Part.class, Manifest.FORMAT);

    int bytes() {
        return edges != null
                ? edges.edges().length
                : facts.stream()
                        .mapToInt(fact -> fact.key().length + fact.value().length)
                        .sum();
    }
}
