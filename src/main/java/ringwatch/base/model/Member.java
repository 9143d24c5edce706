package ringwatch.base.model;

import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster. Ids are small numbers from 0 and are never reused.
 *
 * @param port serves HTTP; the next two carry messages between nodes, and the log
 * @param holdsGraph false for a node that only keeps the log
 * @param site what the node may be lost with, such as a data centre. Null until the operator names it
 * @param mirrorOf the node whose shards it holds further copies of, or null
 */
public record Member(
        int id,
        String host,
        int port,
        boolean holdsGraph,
        @Since(4) @Nullable String site,
        @Since(4) @Nullable Integer mirrorOf) {
    public Member(int id, String host, int port, boolean holdsGraph, @Nullable String site) {
        this(id, host, port, holdsGraph, site, null);
    }

    public Member(int id, String host, int port, boolean holdsGraph) {
        this(id, host, port, holdsGraph, null);
    }

    public Member in(@Nullable String otherSite) {
        return new Member(id, host, port, holdsGraph, otherSite, mirrorOf);
    }

    public int meshPort() {
        return port + 1;
    }

    public int logPort() {
        return port + 2;
    }
}
