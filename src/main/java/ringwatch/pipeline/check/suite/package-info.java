/** Lists the checks, for live transfers and for backtests alike. */
@NullMarked
package ringwatch.pipeline.check.suite;

import org.jspecify.annotations.NullMarked;
