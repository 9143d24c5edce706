package ringwatch.store.sequences;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Damaged;

/** A folder of files that grow. A read that the disk fails, or that passes a file's end, throws {@link Damaged}. */
public interface SegmentDisk {
    /** One thread at a time writes, and any may read or force. */
    interface File {
        /** Until it is forced, a crash may leave any part of it. */
        void write(long offset, byte[] bytes);

        /** Forces what was written, and the file's name, to disk. */
        void force();

        /** As {@link #force}, after the last write. Cuts off what an earlier start left beyond the length. */
        void finish(long length);

        byte[] read(long offset, int length);

        /** Null if it would have to wait for the device. */
        byte @Nullable [] readIfCached(long offset, int length);

        /** Past every cache, if the device allows it. */
        byte[] readUncached(long offset, int length);

        /** Reads throw from now on. */
        void close();
    }

    File create(String name);

    /** Changes nothing. Throws {@link Damaged} if it is missing. */
    File open(String name);

    /** Sorted, and with files of other kinds. */
    List<String> list();

    void delete(String name);
}
