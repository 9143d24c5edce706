/**
 * What every node keeps in memory about flags, countries and the surroundings of mules. It follows the notices, and loads
 * the past from the shards. Changes take the lock of {@link ringwatch.pipeline.check.mule.filter.Filters}, and readers take none.
 */
@NullMarked
package ringwatch.pipeline.check.mule.filter;

import org.jspecify.annotations.NullMarked;
