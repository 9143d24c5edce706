/** The leader's work: ordering proposals, announcing what the writers hold, ending deadlines, and keeping three copies of each shard. */
@NullMarked
package ringwatch.announce;

import org.jspecify.annotations.NullMarked;
