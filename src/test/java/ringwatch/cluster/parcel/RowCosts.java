package ringwatch.cluster.parcel;

import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/** What a row costs on its way from the loader to the writers of 33 nodes, in one thread. Arguments: a seed, and how many chunks to time. */
public final class RowCosts {
    private static final int ROWS = 2000;
    private static final int NODES = 33;
    private static final int SHARDS = 240;
    private static final Codec<ImportChunk> CHUNK = Codec.of(ImportChunk.class);
    private static final Codec<Events.Portion> SHARE = Codec.of(Events.Portion.class);

    private final Keys keys = new Keys(1, SHARDS);
    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private final Map<String, Long> bytes = new LinkedHashMap<>();

    private RowCosts() {}

    public static void main(String[] args) {
        var meridian = new Meridian(Long.parseLong(args[0]), 1);
        int chunks = Integer.parseInt(args[1]);
        for (var part : List.of(Part.HISTORY, Part.ACCOUNTS, Part.IDENTIFIERS)) {
            new RowCosts().run(meridian, part, chunks);
            var costs = new RowCosts();
            costs.run(meridian, part, chunks);
            System.out.println(part);
            costs.nanos.forEach((step, all) -> System.out.printf("  %-28s %6d ns%n", step, all / chunks / ROWS));
            costs.bytes.forEach((step, all) -> System.out.printf("  %-28s %6d bytes%n", step, all / chunks / ROWS));
        }
    }

    private void run(Meridian meridian, Part part, int chunks) {
        for (int i = 0; i < chunks; i++) {
            long first = meridian.size(part) / 2 + (long) i * ROWS;
            var rows = time(
                    "loader: generate",
                    () -> LongStream.range(first, first + ROWS)
                            .mapToObj(row -> meridian.event(part, row))
                            .toList());
            var body = time("loader: encode", () -> CHUNK.encode(new ImportChunk(rows)));
            bytes.merge("from the loader", (long) body.length, Long::sum);
            var taken = time("node: decode and check", () -> ImportChunk.decodeChecked(body));
            if (time("node: pack in columns", () -> Events.packed(taken.events())) instanceof Events.History history) {
                route(history);
            }
        }
    }

    private void route(Events.History history) {
        var sealed = time("node: seal", () -> ParcelFiles.seal(new Parcel(1, 1, 1, List.of()), List.of(history)));
        bytes.merge("in a parcel", (long) sealed.length, Long::sum);
        var sorted = time("node: hash", () -> new SortedChunk(history, keys));
        for (int node = 0; node < NODES; node++) {
            var wanted = new byte[Keys.MAX_SHARDS];
            for (int shard = node / 3; shard < SHARDS; shard += NODES / 3) {
                wanted[shard] = 1;
            }
            var portion = time("node: cut all portions", () -> SHARE.encode(sorted.portionOf(wanted)));
            bytes.merge("in all portions", (long) portion.length, Long::sum);
            time("writers: decode and hash", () -> SHARE.decode(portion).rows().keys(keys));
        }
    }

    private <T> T time(String step, Supplier<T> work) {
        var threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        var result = work.get();
        nanos.merge(step, threads.getCurrentThreadCpuTime() - before, Long::sum);
        return result;
    }
}
