/** Makes sense of events as earlier releases saved them. It is frozen: nothing new is stored so. */
@NullMarked
package ringwatch.pipeline.legacy;

import org.jspecify.annotations.NullMarked;
