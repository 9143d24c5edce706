/**
 * Edges in immutable sorted runs, one stack of them for each shard, under a recent part in memory.
 *
 * <p>Every edge is in exactly one place of the {@code Shard} that a reader sees. Readers take no lock, and get no byte
 * of a file whose checksum was not verified. Nothing here starts a thread, reads a clock or opens a file by itself.
 */
@NullMarked
package ringwatch.store.edges;

import org.jspecify.annotations.NullMarked;
