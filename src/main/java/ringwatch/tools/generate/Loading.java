package ringwatch.tools.generate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static ringwatch.tools.dataset.ChunkLoader.CHUNK_EVENTS;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.dataset.ChunkLoader;
import ringwatch.tools.dataset.SavedChunks;

/** Loads one part of a workload straight into a cluster. Run again, it sends only what is missing. */
public final class Loading {
    /** Part of the name under which a cluster remembers its chunks. It must rise when any generated row changes. */
    private static final int WORKLOAD_VERSION = 1;

    private static final long PROGRESS_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MOST_PAUSES = 150;

    /** More than live traffic brings. */
    private static final long LEAST_ROWS_PER_PAUSE = 250_000;

    private final Meridian meridian;
    private final Part part;
    private final Share share;
    private final int chunks;
    private final PrintWriter progress;
    private final long startNanos = System.nanoTime();
    private long shownNanos = startNanos;
    private int loadedChunks;
    private long rows;

    private Loading(Meridian meridian, Part part, Share share, PrintWriter progress) {
        this.meridian = meridian;
        this.part = part;
        this.share = share;
        this.chunks = (int) Math.ceilDiv(Math.ceilDiv(meridian.size(part), CHUNK_EVENTS) - share.piece(0), share.of());
        this.progress = progress;
    }

    /** Returns once the share is saved. */
    public static void load(RingwatchClient client, Meridian meridian, Part part, Share share, PrintWriter progress) {
        // All shares are one file to the cluster, which would else hold the rows of each against those of the others.
        var name = "meridian %d %d %s %s %s in chunks of %d"
                .formatted(WORKLOAD_VERSION, meridian.seed(), meridian.scale(), part, Share.WHOLE, CHUNK_EVENTS);
        var loading = new Loading(meridian, part, share, progress);
        var digest = HexFormat.of().formatHex(Digests.sha256().digest(name.getBytes(UTF_8)));
        var loader = new ChunkLoader(client, digest);
        loader.loadOnly(share.piece(0), share.of());
        if (meridian.size(part) > 0 && meridian.event(part, 0).isReferenceData()) {
            loader.loadReferenceData(loading.chunks, loading::chunk, loading::onLoaded);
        } else {
            loader.load(loading.chunks, loading::chunk, loading::onLoaded);
        }
        loading.show("done");
        if (part == Part.IDENTIFIERS && share.of() > 1) {
            loading.awaitOtherShares(client, digest);
        }
    }

    /** Once there is a mule, every node has to unpack every row of reference data. So the flags wait while other shares are still sending. */
    private void awaitOtherShares(RingwatchClient client, String digest) {
        long all = Math.ceilDiv(meridian.size(part), CHUNK_EVENTS);
        long before = 0;
        for (int pauses = 0;
                pauses < MOST_PAUSES
                        && SavedChunks.ask(client, digest).numbers().size() < all;
                pauses++) {
            long position = ChunkLoader.position(client);
            if (position - before < LEAST_ROWS_PER_PAUSE) {
                return;
            }
            before = position;
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    private List<Event> chunk(int number) {
        return rowsOf(number).mapToObj(index -> meridian.event(part, index)).toList();
    }

    private LongStream rowsOf(int chunk) {
        long first = share.piece(chunk) * CHUNK_EVENTS;
        return LongStream.range(first, Math.min(first + CHUNK_EVENTS, meridian.size(part)));
    }

    private void onLoaded(ChunkLoader.Loaded chunk) {
        if (!chunk.conflicts().isEmpty()) {
            throw new Failure("The cluster holds another transfer under the id of "
                    + chunk(loadedChunks).get(chunk.conflicts().getFirst()));
        }
        rows += rowsOf(loadedChunks++).count();
        if (System.nanoTime() - shownNanos > PROGRESS_EVERY_NANOS) {
            show(Math.min(99, 100 * loadedChunks / chunks) + "%");
        }
    }

    private void show(String state) {
        shownNanos = System.nanoTime();
        progress.printf(
                Locale.ROOT,
                "  %-11s %,13d rows  %4s  %6.1f s%n",
                part.label(),
                rows,
                state,
                (shownNanos - startNanos) / 1e9);
    }
}
