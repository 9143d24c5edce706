package ringwatch.base.config;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The restores that led to a cluster, oldest first. */
public record Lineage(List<Fork> forks) {
    public static final Lineage NONE = new Lineage(List.of());

    private static final int MARK_CHARS = 8;

    /**
     * Where a backup ended. The cluster that was made from it gave the higher numbers to items of its own.
     *
     * @param mark the start of that cluster's id, which is random
     */
    public record Fork(String mark, long rows, long alerts, long positions) {}

    /** After a restore that noted nothing. Its backup counts as empty, so no cursor without a mark is good. */
    public Lineage precededBy(UUID unknown) {
        var before = NONE.continuedBy(unknown, 0, 0, 0);
        return new Lineage(Stream.concat(before.forks.stream(), forks.stream()).toList());
    }

    boolean refusesUnmarked() {
        return !forks.isEmpty() && forks.getFirst().positions == 0;
    }

    public Lineage continuedBy(UUID cluster, long rows, long alerts, long positions) {
        var fork = new Fork(cluster.toString().substring(0, MARK_CHARS), rows, alerts, positions);
        return new Lineage(Stream.concat(forks.stream(), Stream.of(fork)).toList());
    }
}
