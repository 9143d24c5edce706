/** The real world under a node: threads, sockets, folders and the process. The simulator replaces all of this. */
@NullMarked
package ringwatch.node.machine;

import org.jspecify.annotations.NullMarked;
