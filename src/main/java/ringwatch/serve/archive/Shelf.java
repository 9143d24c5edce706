package ringwatch.serve.archive;

import java.io.IOException;
import java.util.List;

/** Where an archive's files lie. */
public interface Shelf {
    /** For people. */
    String where();

    /** The same by whichever name it is reached, and another for a copy. */
    String place() throws IOException;

    /** The place that the label's id belongs to, which a copy takes along. Empty if none was noted, as by 0.2.0. */
    String claimedPlace() throws IOException;

    /** In one durable step. */
    void claim(String place) throws IOException;

    /** Sorted. */
    List<String> list() throws IOException;

    byte[] read(String name) throws IOException;

    /** Cuts a file off at the offset, adds the bytes and forces it to disk. At offset 0 it may be new. A failure may leave any part of them. */
    void append(String name, long offset, byte[] bytes) throws IOException;

    /** In one durable step. */
    void replace(String name, byte[] bytes) throws IOException;

    void delete(String name) throws IOException;
}
