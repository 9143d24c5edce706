/**
 * Finds rings and high-risk flows by following trails of legs away from the judged transfer.
 *
 * <p>The search is exact: it samples nothing and has no limit on degree. It runs on one node, reads the shards in
 * rounds of probes, and works on account keys; what it finds is confirmed by name. See docs/search.md.
 */
@NullMarked
package ringwatch.pipeline.check.trail;

import org.jspecify.annotations.NullMarked;
