/**
 * The stages of a transfer: {@code ingest}, {@code order}, {@code write}, {@code announce}, {@code check} and {@code
 * sink}. Much later, {@code retention} forgets it. {@code node.Pipeline} calls the stages in their order.
 */
@NullMarked
package ringwatch.pipeline;

import org.jspecify.annotations.NullMarked;
