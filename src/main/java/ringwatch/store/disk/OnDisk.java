package ringwatch.store.disk;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.Function;
import ringwatch.base.files.StoredFile;
import ringwatch.store.FileBytes;

/**
 * A file that does not fit in memory. It is not mapped: a bad sector under a mapping raises an error some time later, in whatever
 * the thread does then, and names no file.
 */
record OnDisk(StoredFile file, Function<IOException, RuntimeException> failure) implements FileBytes {
    @Override
    public long size() {
        return file.size();
    }

    @Override
    public MemorySegment read(long offset, int length) {
        var bytes = new byte[length];
        try {
            file.read(offset, length, ByteBuffer.wrap(bytes));
        } catch (IOException e) {
            throw failure.apply(e);
        }
        return MemorySegment.ofArray(bytes);
    }
}
