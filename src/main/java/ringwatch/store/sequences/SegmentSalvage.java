package ringwatch.store.sequences;

import java.util.List;
import ringwatch.store.Damaged;

/** Tells whether a shard's segments are still sound, in a store that is not open. It changes nothing. */
public final class SegmentSalvage {
    private SegmentSalvage() {}

    /** Reads all that the shard's note names from the device, and gives the files' names. Throws {@link Damaged}. */
    public static List<String> verify(SegmentDisk disk, int shard, byte[] note) {
        var sizes = SplitFactStore.Sizes.USUAL;
        var files = new ShardFiles(shard, sizes, _ -> {
            throw new IllegalStateException("Nothing is written here");
        });
        files.load(disk, note);
        var scrub = new SegmentScrub(List.of(files.contents), sizes.stepBytes());
        while (scrub.step().isPresent()) {
            // Each step throws if it finds damage.
        }
        return files.contents.segments().stream().map(Segment::name).toList();
    }
}
