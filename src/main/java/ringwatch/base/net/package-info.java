/** What all of a node's ports have in common. */
@NullMarked
package ringwatch.base.net;

import org.jspecify.annotations.NullMarked;
