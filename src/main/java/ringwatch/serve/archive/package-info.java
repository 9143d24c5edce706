/**
 * Copies the log to a folder as it grows, with the imported rows that it cites, and reads such an archive back. An archive has
 * every entry from its first to its last, all of one history, or reading it fails with the cause. Only {@link
 * ringwatch.serve.archive.FolderShelf} touches the world.
 */
@NullMarked
package ringwatch.serve.archive;

import org.jspecify.annotations.NullMarked;
