/**
 * Tells whether a payee is a mule, or one or two steps from one. {@code filter} is what each node keeps in memory, {@code
 * search} walks from a payee and confirms what it finds, and {@code hubs} keeps the edges of busy payees. docs/mules.md
 * explains the whole.
 */
@NullMarked
package ringwatch.pipeline.check.mule;

import org.jspecify.annotations.NullMarked;
