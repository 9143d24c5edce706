/** What every command shares: how it fails, and how it finds a cluster and its nodes. It knows none of the commands. */
@NullMarked
package ringwatch.tools.command;

import org.jspecify.annotations.NullMarked;
