package ringwatch.store.edges;

import java.util.BitSet;
import java.util.List;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;

/** Tells which shards' runs are still sound, in a store that is not open. It changes nothing. */
public final class RunSalvage {
    private final Disk disk;
    private final Manifest manifest;

    public RunSalvage(Disk disk, byte[] manifest) {
        this.disk = disk;
        this.manifest = Manifest.decode(manifest);
    }

    public static boolean isRun(String file) {
        return file.endsWith(RunFiles.SUFFIX);
    }

    /** Reads all of a shard's runs from the device, and gives their names. Throws {@link Damaged}. Any thread may call. */
    public List<String> verify(int shard) {
        return manifest.runs().stream()
                .filter(entry -> entry.shard() == shard)
                .map(this::verify)
                .toList();
    }

    public byte[] manifestOf(BitSet shards) {
        var kept = manifest.runs().stream().filter(entry -> shards.get(entry.shard()));
        return new Manifest(manifest.position(), manifest.shards(), manifest.nextFileNumber(), kept.toList()).encode();
    }

    private String verify(Manifest.Entry entry) {
        var file = disk.open(entry.file());
        try {
            var run = entry.require(Run.open(entry.file(), file));
            for (long offset = 0; offset < run.byteSize(); offset += RunScrub.STEP_BYTES) {
                RunScrub.verifyStep(disk, run, offset);
            }
            return entry.file();
        } finally {
            file.close();
        }
    }
}
