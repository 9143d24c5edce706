/** What a node tells Prometheus. Nothing here steers the node, and the hot path pays a few additions for it. */
@NullMarked
package ringwatch.serve.metrics;

import org.jspecify.annotations.NullMarked;
