/** The real world under a node: threads, sockets, folders and the process. The simulator replaces all of this. */
@NullMarked
package ringwatch.machine;

import org.jspecify.annotations.NullMarked;
