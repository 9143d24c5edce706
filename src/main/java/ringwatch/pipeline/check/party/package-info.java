/**
 * The checks that look only at one party of a transfer: whether its payer is a mule, and whether reports of fraud stand against its payee.
 * Each node's account table answers for an ordinary transfer. Where it cannot, the party's shard is asked, so neither check waits for it to load.
 */
@NullMarked
package ringwatch.pipeline.check.party;

import org.jspecify.annotations.NullMarked;
