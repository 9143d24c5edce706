package ringwatch.serve.backup;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.write.CopyPace;
import ringwatch.serve.query.Read;

/**
 * Reads the pages that backups ask this node for: in order, a few at a time, and at the pace that live traffic leaves. So a command
 * may ask for many at once. Any thread may call, and the loop owns the state.
 */
public final class PageTurns {
    /** An unpacked page takes a few MiB of the heap. */
    static final int MOST_OPEN = 4;

    private static final long RETRY_NANOS = Nanos.millis(5);

    private record Wish(Supplier<CompletableFuture<Read<Part>>> reader, CompletableFuture<Read<Part>> page) {}

    private final Loop loop;
    private final CopyPace pace;

    /** Each has a lease on the API's memory, which bounds their number. */
    private final Queue<Wish> waiting = new ArrayDeque<>();

    private int open;
    private boolean isResting;

    public PageTurns(Loop loop, CopyPace pace) {
        this.loop = loop;
        this.pace = pace;
    }

    /** The reader's future must complete, and normally. */
    public CompletableFuture<Read<Part>> read(Supplier<CompletableFuture<Read<Part>>> reader) {
        var wish = new Wish(reader, new CompletableFuture<>());
        loop.execute(() -> {
            waiting.add(wish);
            startNext();
        });
        return wish.page;
    }

    private void startNext() {
        while (!isResting && open < MOST_OPEN && !waiting.isEmpty()) {
            if (pace.takeTurn(loop.nowNanos())) {
                start(waiting.remove());
            } else {
                isResting = true;
                loop.after(RETRY_NANOS, () -> {
                    isResting = false;
                    startNext();
                });
            }
        }
    }

    private void start(Wish wish) {
        open++;
        var _ = wish.reader.get().thenAccept(read -> {
            if (read instanceof Read.Found<Part>(var part)) {
                pace.onPage(part.bytes());
            }
            wish.page.complete(read);
            loop.execute(() -> {
                open--;
                startNext();
            });
        });
    }
}
