package ringwatch.store.disk;

import java.nio.file.Path;

/** Where a node's copies lie in its data folder. The checkpoint is among the edges. */
public record GraphFolder(Path root) {
    public static final String NAME = "graph";

    /** An empty file in each store's folder, by which a running node knows the folder for its own. It is no part of the store, and never listed. */
    public static final String PULSE = "pulse";

    public Path edges() {
        return root.resolve("edges");
    }

    public Path facts() {
        return root.resolve("facts");
    }
}
