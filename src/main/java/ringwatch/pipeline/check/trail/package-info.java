/**
 * Finds rings and high-risk flows by following trails of legs away from the judged transfer.
 *
 * <p>The search is exact: it samples nothing and has no limit on degree. It runs on one node, reads the shards in
 * rounds of probes, and works on account keys; what it finds is confirmed by name. See docs/searches.md.
 *
 * <h2>What a node remembers</h2>
 *
 * <p>These memories change no decision, but they can change which ring an alert cites when there are several. Known legs can only
 * supply a ring, and never rule one out. Their files are safe to delete, and no backup holds them.
 *
 * <h2>Colliding keys</h2>
 *
 * <p>They never cause a false alert or decision. They can put {@code ring} into {@code weak_reasons} with no alert, if the row came
 * before the names. They hide a ring or chain only if two of its own accounts have the same key or, under {@code ring_skips_exempt},
 * one of them has the key of an exempt account. The chance is 2^-64 for each such pair, and senders cannot raise it, because the
 * hash is seeded with a secret of the cluster.
 */
@NullMarked
package ringwatch.pipeline.check.trail;

import org.jspecify.annotations.NullMarked;
