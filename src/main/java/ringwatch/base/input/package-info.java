/**
 * The one place where text becomes events, so that JSON, CSV and XML agree on what is valid and on when two spellings
 * mean the same. Everything here is safe to share between threads.
 */
@NullMarked
package ringwatch.base.input;

import org.jspecify.annotations.NullMarked;
