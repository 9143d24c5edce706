package ringwatch.base.model;

/**
 * One node of the cluster. Ids are small numbers from 0 and are never reused.
 *
 * @param port serves HTTP; the next two carry messages between nodes, and the log
 * @param holdsGraph false for a node that only keeps the log
 */
public record Member(int id, String host, int port, boolean holdsGraph) {
    public int meshPort() {
        return port + 1;
    }

    public int logPort() {
        return port + 2;
    }
}
