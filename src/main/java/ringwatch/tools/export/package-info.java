/**
 * Copies decisions, alerts and cases into PostgreSQL or Kafka, from outside the nodes and through the HTTP API alone.
 * An exporter keeps nothing itself: each transaction holds results together with the bookmark that follows them, and
 * commits only if the target's bookmark is still the one that they followed. So each result is written exactly once.
 * The bridge takes transfers from Kafka in the same way, with its group's offsets as the bookmark.
 */
@NullMarked
package ringwatch.tools.export;

import org.jspecify.annotations.NullMarked;
