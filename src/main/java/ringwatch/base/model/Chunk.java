package ringwatch.base.model;

/** One fixed part of an imported file. The log takes each only once, so an import can be run again. */
public record Chunk(String fileDigest, int number, @Since(4) String fileName) {
    /** The file's name only serves the feed of changes. */
    public Chunk(String fileDigest, int number) {
        this(fileDigest, number, "");
    }
}
