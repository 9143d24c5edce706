package ringwatch.store.disk;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Uncached;
import ringwatch.store.FileBytes;

/**
 * A file that does not fit in memory. It is not mapped: a page fault would block whichever thread met it, and a bad sector
 * would raise an error some time later that names no file.
 *
 * @param direct null on a file system that cannot read past the page cache
 */
record OnDisk(StoredFile file, @Nullable DirectFile direct, Function<IOException, RuntimeException> failure)
        implements FileBytes {
    @Override
    public long size() {
        return file.size();
    }

    @Override
    public MemorySegment read(long offset, int length) {
        DutyCycle.breathe();
        try {
            if (direct != null) {
                return Uncached.read(file, offset, length);
            }
            var bytes = new byte[length];
            file.read(offset, length, ByteBuffer.wrap(bytes));
            return MemorySegment.ofArray(bytes);
        } catch (IOException e) {
            throw failure.apply(e);
        }
    }

    /** After any failure the ordinary read meets it again, and names it. */
    @Override
    public Supplier<MemorySegment> begin(long offset, int length, Runnable onRequest) {
        if (direct == null) {
            return FileBytes.super.begin(offset, length, onRequest);
        }
        var begun = ReadQueue.begin(direct, offset, length, onRequest);
        return () -> {
            var bytes = begun.await();
            return bytes == null ? read(offset, length) : MemorySegment.ofArray(bytes);
        };
    }

    @Override
    public void close() {
        if (direct != null) {
            direct.close();
        }
        try {
            file.close();
        } catch (IOException e) {
            throw failure.apply(e);
        }
    }
}
