package ringwatch.serve.shelf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object that its holder changes every second. Whoever sees it stand still takes it over, so no clocks are compared. A holder that
 * was only slow learns of that at its next change. Until then two write, which harms nothing, since no block is ever replaced.
 */
final class S3Lease implements Closeable {
    private static final Duration RENEWAL = Duration.ofSeconds(1);
    private static final Duration LAPSE = Duration.ofSeconds(5);
    private static final String FREE = "free ";

    private final Bucket bucket;
    private final String where;
    private final String holder = UUID.randomUUID() + " ";
    private final CountDownLatch closed = new CountDownLatch(1);
    private long changes;

    private record Seen(@Nullable String tag, String text) {}

    private S3Lease(Bucket bucket, String where) {
        this.bucket = bucket;
        this.where = where;
    }

    static S3Lease take(Bucket bucket, String where, Consumer<IOException> onLost) throws IOException {
        var lease = new S3Lease(bucket, where);
        var first = lease.look();
        long startNanos = System.nanoTime();
        while (!first.text.startsWith(FREE) && System.nanoTime() - startNanos < LAPSE.toNanos()) {
            LockSupport.parkNanos(RENEWAL.toNanos() / 2);
            var now = lease.look();
            if (!now.equals(first) && !now.text.startsWith(FREE)) {
                throw lease.taken();
            }
            first = now;
        }
        try {
            lease.write(first, lease.holder);
        } catch (FileAlreadyExistsException _) {
            throw lease.taken();
        }
        bucket.requireConditionalWrites(Shelf.LOCK);
        Thread.ofPlatform().name("lease").daemon().start(() -> lease.keep(onLost));
        return lease;
    }

    /** The next archiver then need not wait. */
    @Override
    public void close() {
        closed.countDown();
        try {
            var _ = change(FREE);
        } catch (IOException _) {
            // It lapses.
        }
    }

    private void keep(Consumer<IOException> onLost) {
        try {
            while (!closed.await(RENEWAL.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    if (!change(holder) && closed.getCount() > 0) {
                        onLost.accept(taken());
                        return;
                    }
                } catch (IOException _) {
                    // The archive's own writes report an outage, and the next look shows who won a race.
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** False if it is another's. It looks first, since a change that failed may have arrived all the same. */
    private synchronized boolean change(String text) throws IOException {
        var now = look();
        boolean isOwn = now.tag == null || now.text.startsWith(holder);
        if (isOwn) {
            write(now, text);
        }
        return isOwn;
    }

    private void write(Seen over, String text) throws IOException {
        var _ = bucket.putOver(over.tag, Shelf.LOCK, (text + holder + ++changes + "\n").getBytes(UTF_8));
    }

    private Seen look() throws IOException {
        try {
            var found = bucket.get(Shelf.LOCK, null);
            return new Seen(found.response().eTag(), found.asString(UTF_8));
        } catch (NoSuchFileException _) {
            return new Seen(null, FREE);
        }
    }

    private IOException taken() {
        return new IOException("Another archiver is writing to " + where);
    }
}
