/**
 * Ringwatch checks each transfer for rings, high-risk flows and mules. One replicated log orders everything, and all
 * else is a repeatable function of that log. Each package may use those that follow it:
 *
 * <p>{@code tools} (commands), {@code node} (wiring), {@code serve} (the API and its reads), {@code pipeline} (a
 * transfer's stages), {@code cluster} (the log and messages), {@code store} (a node's data), {@code client} and {@code
 * base}. Start reading at {@code node.Pipeline}.
 */
@NullMarked
package ringwatch;

import org.jspecify.annotations.NullMarked;
