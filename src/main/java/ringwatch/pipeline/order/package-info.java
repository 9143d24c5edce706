/** On the leader: folds all proposals into the log's entries, and times out what its owner has left undecided. */
@NullMarked
package ringwatch.pipeline.order;

import org.jspecify.annotations.NullMarked;
