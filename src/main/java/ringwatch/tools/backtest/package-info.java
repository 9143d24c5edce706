/** The {@code backtest} command. It picks positions, has the nodes judge them in steps, and adds up what they found. */
@NullMarked
package ringwatch.tools.backtest;

import org.jspecify.annotations.NullMarked;
