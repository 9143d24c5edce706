package ringwatch.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import ringwatch.cli.Failure;
import ringwatch.client.RingwatchClient;
import ringwatch.dataset.ChunkLoader;
import ringwatch.model.Digests;

/** Loads one part of a workload straight into a cluster. Run again, it sends only what is missing. */
public final class Loading {
    /** Part of the name under which a cluster remembers its chunks. It must rise when any generated row changes. */
    private static final int WORKLOAD_VERSION = 1;

    private static final long PROGRESS_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

    private final Part part;
    private final long expectedRows;
    private final PrintWriter progress;
    private final long startNanos = System.nanoTime();
    private long shownNanos = startNanos;
    private long rows;

    private Loading(Part part, long expectedRows, PrintWriter progress) {
        this.part = part;
        this.expectedRows = expectedRows;
        this.progress = progress;
    }

    /** Returns once the share is saved. */
    public static void load(RingwatchClient client, Meridian meridian, Part part, Share share, PrintWriter progress) {
        var name =
                "meridian %d %d %s %s %s".formatted(WORKLOAD_VERSION, meridian.seed(), meridian.scale(), part, share);
        var loading = new Loading(part, Math.ceilDiv(meridian.size(part), share.of()), progress);
        var blocks = Blocks.ofRows(meridian.size(part), index -> meridian.event(part, index));
        new ChunkLoader(client, HexFormat.of().formatHex(Digests.sha256().digest(name.getBytes(UTF_8))))
                .load(blocks.rows(share), loading::onLoaded);
        loading.show("done");
    }

    private void onLoaded(ChunkLoader.Loaded chunk) {
        if (!chunk.conflicts().isEmpty()) {
            throw new Failure("The cluster holds another transfer under the id of "
                    + chunk.events().get(chunk.conflicts().getFirst()));
        }
        rows += chunk.events().size();
        if (System.nanoTime() - shownNanos > PROGRESS_EVERY_NANOS) {
            show(Math.min(99, 100 * rows / expectedRows) + "%");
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
