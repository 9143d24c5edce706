/** The adapters that put a node's storage on a real disk: a folder of files, and facts in RocksDB. */
@NullMarked
package ringwatch.store.disk;

import org.jspecify.annotations.NullMarked;
