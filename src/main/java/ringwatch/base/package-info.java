/** What all other packages build on: values, their bytes and their text, time, settings and credentials. */
@NullMarked
package ringwatch.base;

import org.jspecify.annotations.NullMarked;
