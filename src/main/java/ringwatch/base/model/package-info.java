/** The words that every other package speaks: events, decisions and alerts, as immutable values. */
@NullMarked
package ringwatch.base.model;

import org.jspecify.annotations.NullMarked;
