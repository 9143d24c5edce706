package ringwatch.store.edges;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import ringwatch.base.wire.Codec;
import ringwatch.store.EdgeStore.Page;
import ringwatch.store.FileBytes;

/** A page is a small run in memory. Each has room for all of the shard that its copy holds, which tells a loader the layout. */
final class Pages {
    private static final Codec<Merge.Place> PLACE = Codec.of(Merge.Place.class);

    private Pages() {}

    static Page write(List<Source> sources, long maxRef, byte[] from, int maxEdges) {
        return write(new Merge(sources, placeOf(from), 0, maxRef), sources, maxEdges);
    }

    static Page writeList(Shard shard, Merge.Place first, long maxRef, byte[] from, int maxEdges) {
        return write(
                Merge.ofList(shard, from.length == 0 ? first : placeOf(from), 0, maxRef), shard.sources(), maxEdges);
    }

    private static Page write(Merge merge, List<Source> sources, int maxEdges) {
        var bytes = new ByteArrayOutputStream();
        var writer = new RunWriter(
                block -> bytes.writeBytes(block.toArray(ValueLayout.JAVA_BYTE)), Source.boundsOf(sources));
        boolean more = writer.copy(merge, Math.max(1, maxEdges));
        writer.finish();
        return new Page(bytes.toByteArray(), more ? PLACE.encode(merge.place()) : new byte[0]);
    }

    static Merge.Place placeOf(byte[] from) {
        return from.length == 0 ? Merge.Place.FIRST : PLACE.decode(from);
    }

    static Run read(Page page) {
        return Run.open("a page of edges", new FileBytes.InMemory(MemorySegment.ofArray(page.edges())));
    }
}
