/**
 * Judges saved transfers again, under the rules in force and under others, and records nothing.
 *
 * <p>It runs the production checks, but on instances of its own and only on the background loops. So it shares no thread, lock
 * or cache with live decisions, on the node that is asked or on any other.
 */
@NullMarked
package ringwatch.serve.backtest;

import org.jspecify.annotations.NullMarked;
