/**
 * How earlier releases read and named the files that they imported. They stored no dialect, so what they saved can be told only
 * by guessing as they did. None of this may change, and nothing here decides how a file is read today.
 */
@NullMarked
package ringwatch.tools.legacy;

import org.jspecify.annotations.NullMarked;
