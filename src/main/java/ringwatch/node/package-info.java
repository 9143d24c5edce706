/**
 * Wires the parts into one node, on a real machine or a simulated one.
 *
 * <p>The core runs on these loops:
 *
 * <ul>
 *   <li>{@code front}: reading the log, the ledger, ingest, the choice of checks, and on the leader, ordering and announcing.
 *   <li>{@code write}: the stores.
 *   <li>{@code check-N}: checks that have a deadline, and their questions. There is one for every two cores, up to 16. In a cluster
 *       of nine nodes or more, a node with four cores or more has a further loop that only answers questions.
 *   <li>{@code check-sockets}: in such a cluster, answering small messages of questions straight from the socket, for a quarter of
 *       its time at most.
 *   <li>{@code disk-N}: checks' questions that need the disk.
 *   <li>{@code slow}: hard searches, in slices.
 *   <li>{@code query}: reads for people and exporters.
 *   <li>{@code background}: rebuilds, backups, backtests, cached lists, and what checks prepare for later.
 *   <li>{@code upkeep}: checkpoints, merges, erasing and scrubbing.
 *   <li>{@code fetch}: storing the facts of shards that are being rebuilt.
 *   <li>{@code serve}; {@code catch-up}: feeding the log to nodes without a seat; giving old entries to nodes that are far behind.
 *   <li>{@code parcels}; {@code keep}: packing parcels and moving their portions; their files, and an archiver's reads.
 *   <li>{@code memory}: reading what is resident, for the account of memory.
 *   <li>{@code recorder}: the record of bursts of timeouts.
 *   <li>{@code settings}: noticing a new admin token, and asking for time slices.
 * </ul>
 */
@NullMarked
package ringwatch.node;

import org.jspecify.annotations.NullMarked;
