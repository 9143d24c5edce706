package ringwatch.base.model;

/** One fixed part of an imported file. The log takes each only once, so an import can be run again. */
public record Chunk(String fileDigest, int number) {}
