/** Facts that only the data of earlier releases needs. It is frozen: nothing new is stored so. */
@NullMarked
package ringwatch.store.legacy;

import org.jspecify.annotations.NullMarked;
