/**
 * Copies the log to a shelf as it grows, with the imported rows that it cites, and reads such an archive back. An archive has
 * every entry from its first to its last, all of one history, or reading it fails with the cause. It touches the world
 * only through a {@link ringwatch.serve.shelf.Shelf}.
 */
@NullMarked
package ringwatch.serve.archive;

import org.jspecify.annotations.NullMarked;
