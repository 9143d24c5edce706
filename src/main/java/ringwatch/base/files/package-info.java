/** What the file system needs to be told, so that a name survives a power cut, and how much room it has. */
@NullMarked
package ringwatch.base.files;

import org.jspecify.annotations.NullMarked;
