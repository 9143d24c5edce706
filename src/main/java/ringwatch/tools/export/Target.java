package ringwatch.tools.export;

import java.util.List;

/** Where results go. Its methods throw {@link Setback} for what may pass, and {@code Failure} for what a person must mend. */
interface Target {
    List<Feed> feeds();

    /** Connects, and creates the tables or topics if this is the first time. */
    Session open();

    /** Of no more use once a method has thrown. */
    interface Session extends AutoCloseable {
        /** What the target held when the session began. */
        Bookmark bookmark();

        /** What it could not make sure of when the session began. */
        default List<String> doubts() {
            return List.of();
        }

        /** Writes the pages and the bookmark, all or nothing. Fails if anyone else has written since the session began. */
        void write(List<Page> pages, Bookmark after);

        /** For when there is nothing to write. Fails if the target has lost what this session wrote. */
        void checkBookmark();

        @Override
        void close();
    }
}
