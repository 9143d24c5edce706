package ringwatch.store;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.wire.Sealed;

/** A small file that nothing saved rests on. It may be old or missing, so a failed write stops nothing. */
public record Memo<T>(Disk disk, Executor diskLoop, String name, Sealed<T> sealed) {
    private static final Logger LOG = LoggerFactory.getLogger(Memo.class);

    public Optional<T> read() {
        return disk.read(name).flatMap(sealed::open);
    }

    /** From any thread. The value is taken on the disk's loop, so the last write has the newest. */
    public void write(Supplier<T> value) {
        diskLoop.execute(() -> {
            try {
                disk.replace(name, sealed.seal(value.get()));
            } catch (UncheckedIOException e) {
                LOG.warn("Cannot write {}, so this node forgets that when it stops: {}", name, e.toString());
            }
        });
    }
}
