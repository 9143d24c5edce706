/**
 * Checks a cluster's stored records against the promises. It only reads, and only through the public API.
 *
 * <p>On all records, it checks that each saved transfer has one row, each reason one alert within 5 s, and each case exactly its alerts,
 * and that all nodes show the same feeds. On a random sample, it checks rows against look-ups, the alerts' evidence, and the releases of
 * late checks. It judges the newest rows again: see {@code SecondJudgement}.
 *
 * <p>Its limits:
 *
 * <ul>
 *   <li>An alert's flags, links and countries are checked only by the backtest, and only as a reason that holds. Strength is not
 *       judged again.
 *   <li>An alert of a row that timed out is late only if other transfers were decided in time in each of six seconds running before
 *       it. Otherwise an outage may explain it, and it is only counted.
 *   <li>It does not judge rows again whose rules the feed of changes no longer shows, or that are older than the present spelling of
 *       accounts.
 *   <li>While transfers arrive, it checks the records that existed at its start, and of undecided transfers only their number.
 * </ul>
 */
@NullMarked
package ringwatch.tools.audit;

import org.jspecify.annotations.NullMarked;
