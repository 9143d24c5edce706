/** The command line: one class for each command, and the processes of a cluster on this machine. */
@NullMarked
package ringwatch.tools.cli;

import org.jspecify.annotations.NullMarked;
