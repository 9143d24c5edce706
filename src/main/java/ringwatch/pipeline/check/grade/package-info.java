/**
 * What the searches for strong rings, chains and paths have in common: how one runs beside its check's ordinary search, when an
 * account is busy, and whether a transfer is undone. See docs/searches.md.
 */
@NullMarked
package ringwatch.pipeline.check.grade;

import org.jspecify.annotations.NullMarked;
