package ringwatch.store.edges;

import java.util.List;
import ringwatch.base.wire.Codec;

/** The runs that hold all of a store's edges through a position. Those of one shard are listed oldest first. */
record Manifest(long position, int shards, long nextFileNumber, List<Entry> runs) {
    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    record Entry(int shard, String file, int fingerprint) {}

    static Manifest decode(byte[] bytes) {
        return Checksummed.open(CODEC, bytes, "the manifest of the edges");
    }

    byte[] encode() {
        return Checksummed.seal(CODEC, this);
    }

    List<String> files() {
        return runs.stream().map(Entry::file).toList();
    }
}
