/** A small asynchronous client that spreads calls over the nodes and retries only what is safe to send twice. */
@NullMarked
package ringwatch.client;

import org.jspecify.annotations.NullMarked;
