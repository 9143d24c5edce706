/** The {@code backtest} command. It picks positions, has the nodes judge them in steps, and adds up what they found. */
@NullMarked
package ringwatch.tuning;

import org.jspecify.annotations.NullMarked;
