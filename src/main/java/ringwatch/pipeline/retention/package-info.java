/**
 * Forgetting, on one node's stores. The ledger decides what is forgotten, and at which position. Readers cease to see it
 * at once. It is erased later, when no owed check and no replay can need it, so copies may differ in what they still hold
 * of it, and no answer depends on that.
 */
@NullMarked
package ringwatch.pipeline.retention;

import org.jspecify.annotations.NullMarked;
