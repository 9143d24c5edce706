/** Copies a running cluster to a folder as of one entry of its log, and lays such a copy out as a new cluster's data. */
@NullMarked
package ringwatch.serve.backup;

import org.jspecify.annotations.NullMarked;
