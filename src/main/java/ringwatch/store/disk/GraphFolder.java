package ringwatch.store.disk;

import java.nio.file.Path;

/** Where a node's copies lie in its data folder. The checkpoint is among the edges. */
public record GraphFolder(Path root) {
    public static final String NAME = "graph";

    public Path edges() {
        return root.resolve("edges");
    }

    public Path facts() {
        return root.resolve("facts");
    }
}
