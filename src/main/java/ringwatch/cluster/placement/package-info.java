/** Keeps three copies of each shard and five seats as nodes come and go, and trims the log behind them. */
@NullMarked
package ringwatch.cluster.placement;

import org.jspecify.annotations.NullMarked;
