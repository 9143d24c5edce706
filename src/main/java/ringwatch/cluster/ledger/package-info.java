/**
 * What the log's entries say, and the small state that follows from them. Every node keeps the same ledger, so the log
 * alone settles each position, each row and each alert, whoever has died.
 *
 * <p>Each kind of proposal counts only if its condition holds:
 *
 * <ul>
 *   <li>A batch of events: it is the next in its node's sequence.
 *   <li>An imported chunk: it is the first with that file and number.
 *   <li>A batch of anything but live transfers: its <i>permit</i> holds: its token is in force, and it is at most 3 s old on the
 *       leader's clock (a chunk 10 s). Its <i>precondition</i> must hold too: since the position at which it was judged, nothing
 *       that it read has changed, and nothing that it writes has got another value.
 *   <li>A transfer without {@code time}, within a batch: three clocks agreed on its entry's time, and the last stamp is at most half
 *       a second ahead of it.
 *   <li>A chunk's handle, besides: its parcel was born above the last trim, none of its keepers is leaving, and its packer knew
 *       every mule.
 *   <li>A notice: it leaves no gap above the last one.
 *   <li>A verdict: the check is still owed. Unless its owner vouches that it was in time, the row is a timeout.
 *   <li>A partial verdict: the check is still owed, as it stays. The row is a timeout.
 *   <li>An alert in either: its reason has raised none for that transfer.
 *   <li>A timeout: the transfer has no row yet.
 *   <li>A placement: its version is the next.
 * </ul>
 */
@NullMarked
package ringwatch.cluster.ledger;

import org.jspecify.annotations.NullMarked;
