package ringwatch.serve.archive;

import java.io.IOException;
import java.util.List;

/** Where an archive's files lie. */
public interface Shelf {
    /** For people. */
    String where();

    /** What tells an archive from others that began as the same files. */
    enum Mark {
        /** The same by whichever name the files are reached, and another for a copy of them. */
        PLACE,
        /** Another for a clone of their whole volume, which keeps the place. But also another after each start of the machine. */
        MOUNT
    }

    String present(Mark mark) throws IOException;

    /** The one that the label's id belongs to, which a copy takes along. Empty if an earlier release noted none. */
    String claimed(Mark mark) throws IOException;

    /** Notes the present one, in one durable step. */
    void claim(Mark mark) throws IOException;

    default boolean isClaimed(Mark mark) throws IOException {
        return claimed(mark).equals(present(mark));
    }

    /** Sorted. */
    List<String> list() throws IOException;

    byte[] read(String name) throws IOException;

    /** Cuts a file off at the offset, adds the bytes and forces it to disk. At offset 0 it may be new. A failure may leave any part of them. */
    void append(String name, long offset, byte[] bytes) throws IOException;

    /** In one durable step. */
    void replace(String name, byte[] bytes) throws IOException;

    void delete(String name) throws IOException;
}
