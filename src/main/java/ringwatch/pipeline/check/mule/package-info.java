/**
 * Tells whether a payee is a mule, or one or two steps from one. {@code filter} is what each node keeps in memory, {@code
 * search} walks from a payee and confirms what it finds, and {@code hubs} keeps the edges of busy payees. docs/searches.md
 * explains the whole.
 *
 * <h2>Hubs and wide identifiers</h2>
 *
 * <p>A <i>hub</i> is an account with very many edges, and a <i>wide</i> identifier has over 512 holders. Most are read only when a
 * check or a flag needs them. A node reads ahead the 16 largest hubs of each of its shards, if they have over 65,536 edges, are
 * neither exempt nor mules, and fit. It does so before it is ready, and in the background of checks as hubs grow or its shards
 * change.
 *
 * <ul>
 *   <li>A payee with over 2,048 edges: the scan ends at the first edge to a neighbour. If there is none among those, the shard's
 *       node keeps the hub's edges by their far end, and follows new ones. A node keeps up to 6 million edges, as far as the heap's
 *       account has room: beside a small filter, over 2 million on the least heap and all from 800 MiB on. Past that, each check
 *       scans the hub in the slow lane.
 *   <li>A mule with over 20,000 edges, or fewer in a backtest: each copy of its shard makes one pass over them, in slices. Every
 *       node fetches the resulting <i>sketch</i>, a Bloom filter of 4 bytes an edge for two million edges, 7 for 20,000 and 11 for
 *       700. Each check then lists its payee's links, unless the hub's surroundings have been read, which they are for
 *       up to 500,000 edges in all.
 *   <li>An account that is no way to a mule, such as an exempt provider, has many transfers with the payee: the search skips them
 *       all at once. If a sketch matches the account, each node first reads the flagged hub's transfers with that key, once, since
 *       two accounts may share a key.
 *   <li>A mule holds a wide identifier: every node loads the accounts of all holders, as it does for any identifier.
 *   <li>A payee holds a wide identifier, and its links have to be listed: the node loads that identifier's holders once, and tests
 *       them in memory.
 * </ul>
 */
@NullMarked
package ringwatch.pipeline.check.mule;

import org.jspecify.annotations.NullMarked;
