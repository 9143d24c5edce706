/** Judges announced transfers. Every read names the transfer's position, so any node gives the same verdict at any time. */
@NullMarked
package ringwatch.pipeline.check;

import org.jspecify.annotations.NullMarked;
