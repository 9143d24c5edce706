/**
 * Tells whether a payee is a mule, or one or two steps from one.
 *
 * <p>{@link ringwatch.check.mule.MuleSearch} walks from the payee with exact reads at the transfer's position. A {@link
 * ringwatch.check.mule.Filter} in each node's memory tells it which steps cannot lead to a mule. The filter may
 * say yes wrongly, and says no only for positions that it covers. docs/mules.md explains the whole.
 */
@NullMarked
package ringwatch.check.mule;

import org.jspecify.annotations.NullMarked;
