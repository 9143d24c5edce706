/** Where the files of backups and archives lie, and how they are encrypted. It knows nothing of what they hold. */
@NullMarked
package ringwatch.serve.shelf;

import org.jspecify.annotations.NullMarked;
