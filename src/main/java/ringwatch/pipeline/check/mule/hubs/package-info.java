/** Keeps the edges of hubs, which have too many to scan for each check, on the nodes that hold them. */
@NullMarked
package ringwatch.pipeline.check.mule.hubs;

import org.jspecify.annotations.NullMarked;
