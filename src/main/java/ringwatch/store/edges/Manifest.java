package ringwatch.store.edges;

import java.util.List;
import ringwatch.base.wire.Codec;
import ringwatch.store.Damaged;

/** The runs that hold all of a store's edges through a position. Those of one shard are listed oldest first. */
record Manifest(long position, int shards, long nextFileNumber, List<Entry> runs) {
    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    record Entry(int shard, String file, int fingerprint) {
        Run require(Run found) {
            if (found.fingerprint() != fingerprint) {
                throw new Damaged(file + " is not the run that the manifest names");
            }
            return found;
        }
    }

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
