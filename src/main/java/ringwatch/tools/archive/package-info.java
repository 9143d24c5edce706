/** The {@code archive} command: it gives the archiver a thread, a way to the nodes, and a folder. */
@NullMarked
package ringwatch.tools.archive;

import org.jspecify.annotations.NullMarked;
