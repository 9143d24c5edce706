/** Lets events in, gets them saved in order, and answers each sender with what the log made of them. */
@NullMarked
package ringwatch.pipeline.ingest;

import org.jspecify.annotations.NullMarked;
