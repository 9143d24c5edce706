package ringwatch.store;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A folder of files that are written once. A failed write or sync throws, and so stops the node. */
public interface Disk {
    /** Begins the names of the files that stand in for a part of the log. Like that, they outlast the stores beside them. */
    String PARCEL_PREFIX = "parcel-";

    /** A file being written. Until it is finished, a crash may leave any part of it. */
    interface NewFile {
        void append(MemorySegment bytes);

        /** Forces the file and its name to disk. */
        void finish();
    }

    NewFile create(String name);

    /** Runs work that writes files. For as long as {@code hasTime} holds, it may be made to rest between blocks. */
    default void unhurried(BooleanSupplier hasTime, Runnable work) {
        work.run();
    }

    /** A private copy of a finished file while there is memory for it. Otherwise each read goes to the file, which may rot. */
    FileBytes load(String name);

    /** A finished file that takes no memory, not even in the page cache if the device allows that. */
    FileBytes open(String name);

    /** What loaded files and the blocks of {@link #memory} should stay within. It may change at any moment. */
    default long memoryBytes() {
        return Long.MAX_VALUE;
    }

    /** For what is kept of the files that are not loaded, and for cached lists. Each call gives one for a thread of its own. */
    default Memory memory() {
        return Memory.HEAP;
    }

    /** Applies a function that reads much to each item, perhaps on several threads at once. The results keep the order. */
    default <T, R> List<R> readEach(List<T> items, Function<T, R> read) {
        return items.stream().map(read).toList();
    }

    /** Part of a finished file, past every cache if the device allows it. */
    default MemorySegment readUncached(String name, long offset, int length) {
        return load(name).read(offset, length);
    }

    /** Throws {@link Damaged} if a file that was loaded or opened has been deleted since, or replaced by one of another size. */
    default void requireInPlace(String name) {}

    /** Replaces a small file in one durable step. */
    void replace(String name, byte[] bytes);

    /** A file that the disk cannot read has no bytes, and so fails its checksum. */
    Optional<byte[]> read(String name);

    /** The names of all files, sorted. */
    List<String> list();

    void delete(String name);

    long freeBytes();
}
