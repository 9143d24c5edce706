/** Keeps three copies of each shard and the log's seats as nodes come and go, and trims the log behind them. */
@NullMarked
package ringwatch.cluster.placement;

import org.jspecify.annotations.NullMarked;
